package packs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"

	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/pebbleio"
)

// rotten reports whether err, from reading a copy, shows that its bytes are wrong or gone.
func rotten(err error) bool {
	return errors.Is(err, parcel.ErrCorrupt) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist)
}

// judge drops a copy whose reading has failed with err, unless the fault lies with the reader, the process or the whole disk.
func (s *Store) judge(o Object, err error) error {
	if !rotten(err) && (!errors.As(err, new(*fs.PathError)) || pebbleio.Shortage(err)) {
		return err
	}
	if !errors.Is(err, parcel.ErrCorrupt) {
		if sick := s.Probe(); sick != nil {
			return sick
		}
	}
	if !rotten(err) {
		s.rotten.Delete(o.ID)
		return errors.Join(fmt.Errorf("%w: %w", ErrUnreadable, err), s.drop(o, err))
	}
	s.rotten.Store(o.ID, true)
	return errors.Join(ErrNotFound, s.drop(o, err))
}

// Absence says why the store gives no object under a key: ErrUnreadable if it may yet, and otherwise ErrNotFound.
func (s *Store) Absence(key string) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.life.RUnlock()
	dropped, err := list(s.index, within(append([]byte{'d'}, keyPrefix(key)[1:]...)), math.MaxInt)
	if err != nil {
		return err
	}
	for _, o := range dropped {
		if _, known := s.rotten.Load(o.ID); !known {
			return ErrUnreadable
		}
	}
	return ErrNotFound
}

// Recover reads a dropped copy again, through wrap, and takes it back if it is whole.
func (s *Store) Recover(id ID, wrap func(io.Reader) io.Reader) (recovered bool, err error) {
	if err := s.enter(); err != nil {
		return false, err
	}
	o, err := get(s.index, droppedKey(id))
	s.life.RUnlock()
	if errors.Is(err, ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := s.verify(o, wrap); err != nil {
		if rotten(err) {
			s.rotten.Store(id, true)
		}
		return false, nil
	}
	err = s.update(func(c *change) ([]Object, error) {
		now, err := get(c, droppedKey(id))
		if now != o {
			return nil, ignore(err, ErrNotFound)
		}
		if _, err := find(c, id); !errors.Is(err, ErrNotFound) {
			return nil, err
		}
		if dead, err := deleted(c, id.Key); dead || err != nil {
			return nil, err
		}
		s.cfg.Log.Info("a dropped copy is whole after all", "key", o.Key)
		s.rotten.Delete(id)
		_ = c.Delete(droppedKey(id), nil)
		c.add(o)
		recovered = true
		return nil, nil
	})
	return recovered && err == nil, err
}

func ignore(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}

func unscannedKey(pack uint64) []byte { return binary.BigEndian.AppendUint64([]byte{'u'}, pack) }

// Rescan goes through the packs again of which a part could not be read when they were indexed.
func (s *Store) Rescan() error {
	s.freeing.Lock()
	defer s.freeing.Unlock()
	if err := s.enter(); err != nil {
		return err
	}
	defer s.life.RUnlock()
	it, err := s.index.NewIter(within([]byte{'u'}))
	if err != nil {
		return err
	}
	for ok := it.First(); ok; ok = it.Next() {
		added, failure := s.replayPack(binary.BigEndian.Uint64(it.Key()[1:]))
		if err = errors.Join(err, ignore(failure, os.ErrNotExist)); added > 0 { // so that the stores count their copies afresh
			s.rebuilds.Add(1)
			s.losses.Add(1)
		}
	}
	return errors.Join(err, it.Close())
}
