package packs

import (
	"cmp"
	"errors"
	"io"

	"example.org/tess/internal/data/parcel"
)

// MoveTo closes a store after Leave, and gives the one that has taken its place the objects that it lacks. They may have no other
// copy, and nothing leads to this folder any more. It goes on past an object that fails, and removes nothing.
func (s *Store) MoveTo(to *Store) error {
	defer s.dir.Close()
	var failure error
	err := s.eachPack(0, func(string) error { return nil }, func(id uint64) error {
		failure = cmp.Or(failure, s.copyPack(id, to))
		return nil
	})
	return errors.Join(failure, err)
}

func (s *Store) copyPack(id uint64, to *Store) (failure error) {
	pack, err := s.dir.Open(packName(id))
	if err != nil {
		return err
	}
	defer pack.Close()
	err = scan(&notingReader{file: pack}, id, func(o Object) error {
		if _, err := to.Find(o.ID); !errors.Is(err, ErrNotFound) {
			return err
		}
		r := io.NewSectionReader(pack, o.offset, o.Size)
		m, err := parcel.ReadManifest(r, o.Hash)
		if err == nil {
			err = to.Put(o.Key, m, r, Beside)
		}
		if !rotten(err) && !errors.Is(err, ErrDeleted) { // a deleted object leaves a hole
			failure = cmp.Or(failure, err)
		}
		return nil
	})
	return errors.Join(failure, err)
}

func (s *Store) inPlace() error {
	defer s.health.begin()()
	return s.dir.InPlace()
}
