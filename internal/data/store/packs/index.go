package packs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/pebbleio"
)

// The index's keys:
//
//	'o' key 0 hash     where an object lies
//	'd' key 0 hash     where a bad copy lies, until a good one is known
//	'p' pack offset    that a pack holds a live object or a bad copy there
//	'g' pack offset    garbage: the size of a deleted object whose bytes are still there
//	'u' pack           that a part of a pack could not be read, so it may hold more
//	't' key            a tombstone
//	's'                the state, written with every change
//	'z'                a seal
const indexVersion = 1

type state struct {
	Version        uint64
	Settled        uint64 // every pack before this one is wholly in the index
	NextPack       uint64
	LastTombstone  uint64 // the number of the last tombstone applied
	Objects, Bytes int64
}

type place struct {
	Pack         uint64
	Offset, Size int64
}

func keyPrefix(key string) []byte { return append([]byte("o"+key), 0) }
func objectKey(id ID) []byte      { return append(keyPrefix(id.Key), id.Hash[:]...) }
func droppedKey(id ID) []byte     { return append([]byte{'d'}, objectKey(id)[1:]...) }
func packPrefix(id uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'p'}, id) }
func packKey(o Object) []byte {
	return binary.BigEndian.AppendUint64(packPrefix(o.pack), uint64(o.offset))
}

// within bounds an iterator to the keys that start with prefix, itself a letter at first.
func within(prefix []byte) *pebble.IterOptions {
	end := append([]byte(nil), prefix...)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return &pebble.IterOptions{LowerBound: prefix, UpperBound: end}
}

func decode(key, value []byte) (Object, error) {
	var o Object
	var p place
	if _, err := binary.Decode(value, binary.BigEndian, &p); err != nil {
		return o, err
	}
	hashAt := len(key) - len(o.Hash)
	return Object{ID{Key: string(key[1 : hashAt-1]), Hash: parcel.Hash(key[hashAt:])}, p.Size, p.Pack, p.Offset}, nil
}

func find(index pebble.Reader, id ID) (Object, error) { return get(index, objectKey(id)) }

func get(index pebble.Reader, key []byte) (Object, error) {
	value, closer, err := index.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return Object{}, ErrNotFound
	}
	if err != nil {
		return Object{}, err
	}
	defer closer.Close()
	return decode(key, value)
}

func list(index pebble.Reader, bounds *pebble.IterOptions, limit int) ([]Object, error) {
	it, err := index.NewIter(bounds)
	if err != nil {
		return nil, err
	}
	var objects []Object
	for it.First(); it.Valid() && len(objects) < limit && err == nil; it.Next() {
		var o Object
		o, err = decode(it.Key(), it.Value())
		objects = append(objects, o)
	}
	return objects, errors.Join(err, it.Close())
}

// Find looks an object up.
func (s *Store) Find(id ID) (Object, error) {
	if err := s.enter(); err != nil {
		return Object{}, err
	}
	defer s.life.RUnlock()
	return find(s.index, id)
}

// Named returns the objects under a key: one or none, unless stores were given different ones.
func (s *Store) Named(key string) ([]Object, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.life.RUnlock()
	return named(s.index, key)
}

func named(index pebble.Reader, key string) ([]Object, error) {
	const plenty = 16 // each store accepts one object a key from clients
	return list(index, within(keyPrefix(key)), plenty)
}

// Deleted reports whether a tombstone covers the key.
func (s *Store) Deleted(key string) (bool, error) {
	if err := s.enter(); err != nil {
		return false, err
	}
	defer s.life.RUnlock()
	return deleted(s.index, key)
}

// List returns up to limit objects that follow after, in order. The zero ID is before all.
func (s *Store) List(after ID, limit int) ([]Object, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.life.RUnlock()
	bounds := within([]byte{'o'})
	bounds.LowerBound = append(objectKey(after), 0)
	return list(s.index, bounds, limit)
}

// change is a set of updates to the index that a crash keeps or loses whole.
// It needs s.mu. Writes to an indexed batch cannot fail.
type change struct {
	*pebble.Batch
	objects, bytes int64
}

func (s *Store) begin() *change { return &change{Batch: s.index.NewIndexedBatch()} }

func (c *change) note(key []byte, o Object) {
	value, _ := binary.Append(nil, binary.BigEndian, place{o.pack, o.offset, o.Size})
	_ = c.Set(key, value, nil)
}

func (c *change) add(o Object) {
	c.note(objectKey(o.ID), o)
	_ = c.Set(packKey(o), nil, nil)
	c.objects, c.bytes = c.objects+1, c.bytes+o.Size
}

func (c *change) remove(o Object) {
	_ = c.Delete(objectKey(o.ID), nil)
	_ = c.Delete(packKey(o), nil)
	c.objects, c.bytes = c.objects-1, c.bytes-o.Size
}

func (s *Store) apply(c *change) error {
	s.state.Objects += c.objects
	s.state.Bytes += c.bytes
	s.objects.Store(s.state.Objects)
	s.bytes.Store(s.state.Bytes)
	s.removed.Add(max(0, -c.bytes))
	value, _ := binary.Append(nil, binary.BigEndian, s.state)
	_ = c.Set([]byte{'s'}, value, nil)
	return errors.Join(c.Commit(pebble.NoSync), c.Close())
}

// rebuild makes a new index from the packs alone.
func (s *Store) rebuild(why error) error {
	s.cfg.Log.Warn("rebuilding the index from the packs", "because", why)
	s.closePack()
	if s.index != nil {
		_ = s.index.Close() // it is about to be deleted
		s.index = nil
	}
	if err := s.dir.RemoveAll("index"); err != nil {
		return err
	}
	s.damaged.Store(false)
	defer s.losses.Add(1)
	defer s.rebuilds.Add(1)
	return s.load()
}

// load opens the index and adds what the packs have and it lacks.
func (s *Store) load() error {
	opts := &pebble.Options{
		DisableWAL:         true,
		FormatMajorVersion: pebble.FormatValueSeparation,
		MemTableSize:       8 << 20,
		CacheSize:          64 << 20,
		Logger:             pebbleio.Logger{To: s.cfg.Log, Fatal: s.cfg.Fatal},
		FS:                 pebbleio.Strict(pebbleio.Through(s.dir), s.cfg.Fatal),
		EventListener: &pebble.EventListener{
			DataCorruption:  func(pebble.DataCorruptionInfo) { s.damaged.Store(true) },
			BackgroundError: pebbleio.Retry(s.cfg.Log),
		},
	}
	opts.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	index, err := pebbleio.Open(s.path("index"), opts)
	if err != nil {
		return err
	}
	s.index = index
	if err = s.readState(); err == nil {
		err = s.replay()
	}
	if err != nil {
		s.index = nil
		return errors.Join(err, index.Close())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.startFreeing()
	return nil
}

func (s *Store) readState() error {
	s.state = state{Version: indexVersion}
	value, closer, err := s.index.Get([]byte{'s'})
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	defer closer.Close()
	if _, err := binary.Decode(value, binary.BigEndian, &s.state); err != nil || s.state.Version != indexVersion {
		return fmt.Errorf("the index is not of format version %d", indexVersion)
	}
	return nil
}

// eachPack goes through the packs from one on, in order. It calls enter before those of each folder.
func (s *Store) eachPack(from uint64, enter func(dir string) error, visit func(id uint64) error) error {
	folders, err := s.numbered("packs", from/packsPerFolder)
	if err != nil {
		return err
	}
	for _, folder := range folders {
		dir := filepath.Dir(packName(folder * packsPerFolder))
		packs, err := s.numbered(dir, from)
		if err := errors.Join(err, enter(dir)); err != nil {
			return err
		}
		for _, id := range packs {
			if err := visit(id); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) replay() error {
	err := s.eachPack(s.state.Settled, s.syncFolder, func(id uint64) error {
		s.state.NextPack = max(s.state.NextPack, id+1)
		_, err := s.replayPack(id)
		return err
	})
	if err != nil {
		return err
	}
	s.state.Settled = s.state.NextPack
	c := s.begin()
	dropped, err := list(c, within([]byte{'d'}), math.MaxInt)
	for _, o := range dropped { // the first release did not mark their packs
		_ = c.Set(packKey(o), nil, nil)
	}
	return errors.Join(err, s.syncFolder("packs"), s.apply(c))
}

// numbered lists, in order, the names in dir that are hexadecimal numbers of at least from.
func (s *Store) numbered(dir string, from uint64) ([]uint64, error) {
	entries, err := s.dir.ReadDir(dir)
	var numbers []uint64
	for _, e := range entries {
		if n, err := strconv.ParseUint(e.Name(), 16, 64); err == nil && n >= from {
			numbers = append(numbers, n)
		}
	}
	return numbers, err
}

// replayPack indexes what a pack has and the index lacks, and returns by how many the objects have grown. It reads without s.mu.
// No bytes may be freed meanwhile.
func (s *Store) replayPack(id uint64) (added int64, _ error) {
	pack, err := s.dir.Open(packName(id))
	if err != nil {
		return 0, err
	}
	defer pack.Close()
	// A process that was killed may have left bytes that no fsync covered, and
	// whatever is in the index earns a receipt.
	if err := s.cfg.Sync(pack); err != nil {
		return 0, err
	}
	reader := &notingReader{file: pack}
	err = scan(reader, id, func(o Object) error {
		if lacks, err := lacks(s.index, o); !lacks || err != nil {
			return err
		}
		grown, err := s.adopt(o, parcel.Verify(io.NewSectionReader(pack, o.offset, o.Size), o.Hash))
		added += grown
		return err
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.begin()
	if reader.failed {
		_ = c.Set(unscannedKey(id), nil, nil)
	} else if err == nil {
		_ = c.Delete(unscannedKey(id), nil)
	}
	return added, errors.Join(err, s.apply(c))
}

// lacks reports whether an object that has been found in a pack is neither listed there nor deleted.
func lacks(index pebble.Reader, o Object) (bool, error) {
	if old, err := find(index, o.ID); old == o || ignore(err, ErrNotFound) != nil {
		return false, err
	}
	dead, err := deleted(index, o.Key)
	garbage, garbageErr := has(index, garbageKey(o))
	return !dead && !garbage, errors.Join(err, garbageErr)
}

func has(index pebble.Reader, key []byte) (bool, error) {
	_, closer, err := index.Get(key)
	if err != nil {
		return false, ignore(err, pebble.ErrNotFound)
	}
	return true, closer.Close()
}

// adopt lists an object that has been found in a pack, or sets it aside if its reading has failed.
func (s *Store) adopt(o Object, failure error) (added int64, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if lacks, err := lacks(s.index, o); !lacks || err != nil {
		return 0, err
	}
	c := s.begin()
	old, err := find(c, o.ID)
	switch {
	case failure != nil:
		if rotten(failure) {
			s.rotten.Store(o.ID, true)
		}
		_, err = c.setAside(o) // packs are not freed here, since later ones may hold what is not indexed yet
	case err == nil:
		c.remove(old)
		c.add(o)
	case errors.Is(err, ErrNotFound):
		c.add(o)
		err = nil
	}
	return c.objects, errors.Join(err, s.apply(c))
}
