package packs

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2"
)

// A disk may take seconds to free a large file, so a deletion only changes the index. It notes the object's bytes there as garbage,
// and one goroutine frees that, without s.mu. A note outlasts a crash together with its deletion, and no garbage is ever listed again.

func garbageKey(o Object) []byte { return append([]byte{'g'}, packKey(o)[1:]...) }

// startFreeing needs s.mu.
func (s *Store) startFreeing() {
	if s.freed != nil {
		return
	}
	s.freed = make(chan struct{})
	go func() {
		for from := []byte{'g'}; from != nil; {
			from = s.freeSome(from)
		}
	}()
}

// freeSome frees some of the garbage of one pack, and returns the key from which to go on, or nil.
func (s *Store) freeSome(from []byte) (next []byte) {
	s.freeing.Lock()
	defer s.freeing.Unlock()
	err := s.enter()
	if err == nil {
		defer s.life.RUnlock()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var garbage []Object
	var whole bool
	if err == nil {
		garbage, whole, err = s.takeGarbage(from)
	}
	switch {
	case err == nil && len(garbage) == 0 && len(from) > 1: // more may have come behind it
		return []byte{'g'}
	case err != nil || len(garbage) == 0: // the next deletion or start tries again
		close(s.freed)
		s.freed = nil
		return nil
	}
	s.mu.Unlock()
	if err := ignore(s.free(garbage, whole), fs.ErrNotExist); err != nil {
		s.cfg.Log.Warn("cannot free the space of deleted objects", "pack", s.packPath(garbage[0].pack), "error", err)
	}
	s.mu.Lock()
	c := s.begin()
	for _, o := range garbage {
		_ = c.Delete(garbageKey(o), nil)
	}
	_ = s.apply(c) // or else they are freed again
	return append(garbageKey(garbage[len(garbage)-1]), 0)
}

// takeGarbage needs s.mu. whole says that the pack has no object or bad copy in it, and will get none.
func (s *Store) takeGarbage(from []byte) (garbage []Object, whole bool, _ error) {
	const most = 256
	it, err := s.index.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: []byte{'g' + 1}})
	if err != nil {
		return nil, false, err
	}
	for ok := it.First(); ok && len(garbage) < most; ok = it.Next() {
		o := Object{pack: binary.BigEndian.Uint64(it.Key()[1:]), offset: int64(binary.BigEndian.Uint64(it.Key()[9:])), Size: int64(binary.BigEndian.Uint64(it.Value()))}
		if len(garbage) > 0 && o.pack != garbage[0].pack {
			break
		}
		garbage = append(garbage, o)
	}
	if len(garbage) == 0 {
		return nil, false, it.Close()
	}
	id := garbage[0].pack
	objects := within(packPrefix(id))
	it.SetBounds(objects.LowerBound, objects.UpperBound)
	live := it.First()
	pinned, err := has(s.index, unscannedKey(id))
	if err := errors.Join(err, it.Close()); err != nil {
		return nil, false, err
	}
	if whole = !live && !pinned; whole && id == s.state.Settled {
		s.closePack()
	}
	return garbage, whole, nil
}

// free removes a whole pack, and otherwise frees the blocks under the garbage. No live byte ever moves.
func (s *Store) free(garbage []Object, whole bool) error {
	name := packName(garbage[0].pack)
	if whole {
		return s.remove(name)
	}
	pack, err := s.dir.OpenFile(name, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer pack.Close()
	for _, o := range garbage {
		if err := punch(pack, o.offset, o.Size); err != nil {
			return err
		}
	}
	return nil
}
