package packs

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
)

// deleted reports whether a tombstone covers key: its own, or that of a prefix ending in "/".
func deleted(index pebble.Reader, key string) (bool, error) {
	name := []byte("t" + key)
	for end := 2; end <= len(name); end++ {
		if end < len(name) && name[end-1] != '/' {
			continue
		}
		_, closer, err := index.Get(name[:end])
		if err == nil {
			return true, closer.Close()
		}
		if !errors.Is(err, pebble.ErrNotFound) {
			return false, err
		}
	}
	return false, nil
}

// LastTombstone returns the number of the last tombstone applied. It goes back
// together with the index, so tombstones are never skipped.
func (s *Store) LastTombstone() uint64 {
	s.life.RLock()
	defer s.life.RUnlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state.LastTombstone
}

// ApplyTombstones applies the tombstones that follow number after, up to number last. Each
// is a key, or a prefix ending in "/". Their objects are deleted and refused from now on.
func (s *Store) ApplyTombstones(tombstones []string, after, last uint64) error {
	for _, t := range tombstones {
		if err := s.applyTombstone(t); err != nil {
			return err
		}
	}
	return s.update(func(*change) ([]Object, error) {
		if s.state.LastTombstone == after { // or else the index was rebuilt meanwhile
			s.state.LastTombstone = last
		}
		return nil, nil
	})
}

// applyTombstone keeps only the widest: that of a task replaces those of all its jobs and attempts.
func (s *Store) applyTombstone(t string) error {
	if prefix, ok := strings.CutPrefix(t, api.Revival); ok {
		return s.inSlices(within([]byte("t"+prefix)), func(c *change, key, _ []byte) ([]Object, error) {
			s.lifted = true
			return nil, c.Delete(key, nil)
		})
	} else if t == "" {
		return nil
	}
	err := s.update(func(c *change) ([]Object, error) {
		if covered, err := deleted(c, t); covered || err != nil {
			return nil, err
		}
		return nil, c.Set([]byte("t"+t), nil, nil)
	})
	objects := keyPrefix(t)
	if err == nil && strings.HasSuffix(t, "/") {
		narrower := within([]byte("t" + t))
		narrower.LowerBound, objects = append(narrower.LowerBound, 0), objects[:len(objects)-1]
		err = s.inSlices(narrower, func(c *change, key, _ []byte) ([]Object, error) { return nil, c.Delete(key, nil) })
	}
	if err != nil {
		return err
	}
	return s.inSlices(within(objects), func(c *change, key, value []byte) ([]Object, error) {
		o, err := decode(key, value)
		c.remove(o)
		return []Object{o}, err
	})
}

// inSlices is update for each of some keys of the index. Uploads get a turn between slices.
func (s *Store) inSlices(bounds *pebble.IterOptions, edit func(c *change, key, value []byte) ([]Object, error)) (err error) {
	const slice = 1024
	for more := true; more && err == nil; {
		err = s.update(func(c *change) (gone []Object, _ error) {
			it, err := s.index.NewIter(bounds)
			if err != nil {
				return nil, err
			}
			more = it.First()
			for i := 0; more && i < slice && err == nil; i, more = i+1, it.Next() {
				var some []Object
				some, err = edit(c, it.Key(), it.Value())
				gone = append(gone, some...)
			}
			if more {
				bounds = &pebble.IterOptions{LowerBound: slices.Clone(it.Key()), UpperBound: bounds.UpperBound}
			}
			return gone, errors.Join(err, it.Close())
		})
	}
	return err
}

// keepLifts makes lifted tombstones stay lifted, which must come before anything is stored under them.
// After a crash an index that had them still would take the new objects for deleted ones. It needs s.mu.
func (s *Store) keepLifts() error {
	if !s.lifted {
		return nil
	}
	err := s.index.Flush()
	s.lifted = err != nil
	return err
}

// Shed deletes good copies that no tombstone covers. Their names stay usable.
//
// The index is flushed before their bytes are freed. A tombstone is applied again after a crash, but nothing would tell this store that it lists copies whose bytes are gone.
func (s *Store) Shed(ids []ID) error {
	s.freeing.Lock()
	defer s.freeing.Unlock()
	err := s.update(func(c *change) (gone []Object, _ error) {
		for _, id := range ids {
			o, err := find(c, id)
			if err == nil {
				c.remove(o)
				gone = append(gone, o)
			} else if !errors.Is(err, ErrNotFound) {
				return nil, err
			}
		}
		return gone, nil
	})
	if err == nil {
		err = s.enter()
	}
	if err != nil {
		return err
	}
	defer s.life.RUnlock()
	return s.index.Flush()
}

// drop forgets a bad copy, so that another store's can replace it. Its bytes
// stay, since they may be all that is left of the object, and Recover may find them whole.
func (s *Store) drop(o Object, why error) error {
	s.dropping.Lock()
	defer s.dropping.Unlock()
	return s.update(func(c *change) ([]Object, error) {
		now, err := find(c, o.ID)
		if errors.Is(err, ErrNotFound) {
			return nil, nil
		}
		if err == nil && now == o {
			s.cfg.Log.Warn("dropped a bad copy", "key", o.Key, "pack", s.packPath(o.pack), "error", why)
			c.remove(o)
			if o.pack == s.state.Settled {
				s.closePack() // it may have been cut short or deleted under us
			}
			s.losses.Add(1) // before another Check can find it gone; Dropped waits for this change
			return c.setAside(o)
		}
		return nil, err
	})
}

// Dropped returns the objects of which a bad copy was found, and that have not been forgotten.
func (s *Store) Dropped() ([]ID, error) {
	s.dropping.Lock()
	defer s.dropping.Unlock()
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.life.RUnlock()
	objects, err := list(s.index, within([]byte{'d'}), math.MaxInt)
	ids := make([]ID, len(objects))
	for i, o := range objects {
		ids[i] = o.ID
	}
	return ids, err
}

// Forget takes an object out of Dropped, and frees the bad copy's bytes.
func (s *Store) Forget(id ID) error {
	defer s.rotten.Delete(id)
	return s.update(func(c *change) ([]Object, error) { return c.forget(id) })
}

// setAside records a bad copy in place of any earlier one, which it returns to be freed.
func (c *change) setAside(o Object) ([]Object, error) {
	earlier, err := c.forget(o.ID)
	c.note(droppedKey(o.ID), o)
	_ = c.Set(packKey(o), nil, nil)
	return slices.DeleteFunc(earlier, func(e Object) bool { return e == o }), err
}

// forget returns the bad copy of an object, if there is one to be freed.
func (c *change) forget(id ID) ([]Object, error) {
	bad, err := get(c, droppedKey(id))
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	_ = c.Delete(droppedKey(id), nil)
	// A read that failed once may have succeeded at a later start.
	if live, err := find(c, id); live == bad || err != nil && !errors.Is(err, ErrNotFound) {
		return nil, err
	}
	_ = c.Delete(packKey(bad), nil)
	return []Object{bad}, nil
}

// update applies a change. The bytes of the objects that it returns are freed later.
func (s *Store) update(edit func(*change) ([]Object, error)) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.life.RUnlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.begin()
	gone, err := edit(c)
	if err != nil {
		return errors.Join(err, c.Close())
	}
	for _, o := range gone {
		_ = c.Set(garbageKey(o), binary.BigEndian.AppendUint64(nil, uint64(o.Size)), nil)
	}
	if len(gone) > 0 {
		s.startFreeing()
	}
	return s.apply(c)
}
