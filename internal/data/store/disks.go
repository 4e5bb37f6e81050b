package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/platform/dirlock"
	"example.org/tess/internal/platform/node"
)

const objectsFolder = "objects"

func (s *server) open(ctx context.Context) (err error) {
	if err := errors.Join(os.RemoveAll(s.spoolDir()), os.Mkdir(s.spoolDir(), 0o700)); err != nil {
		return err
	}
	s.own, err = packs.Open(packs.Config{
		Dir: filepath.Join(s.Dir, objectsFolder), Capacity: s.cfg.Capacity, Log: s.Log, Sync: s.cfg.Sync, Spare: s.tail.Headroom,
		Fatal: func(err error) {
			s.Log.Error("stopping", "error", s.Restart(ctx, err))
			os.Exit(1) // the index cannot be closed
		},
	})
	if s.disk = s.own; err != nil || len(s.cfg.Disks) == 0 {
		return err
	}
	var further []packs.Config
	for _, d := range s.cfg.Disks {
		further = append(further, packs.Config{Dir: filepath.Join(d.Dir, objectsFolder), Capacity: d.Size, Log: s.Log, Sync: s.cfg.Sync})
	}
	s.disk, err = packs.OpenSet(s.own, further, s.claim, max(s.Directory().Lease(), hungAfter*s.patience()))
	return err
}

// claim locks a further disk. Another grid's objects have the same names as this one's, whose tombstones would delete them.
func (s *server) claim(dir string) (io.Closer, error) {
	lock, err := dirlock.Dir(dir)
	if err == nil {
		if err = s.MarkAsOwn(dir); err != nil {
			err = errors.Join(err, lock.Close())
		}
	}
	if errors.Is(err, dirlock.ErrHeld) || errors.Is(err, node.ErrOtherGrid) {
		err = fmt.Errorf("%w %s: %w", packs.ErrWrongDisk, dir, err)
	}
	return lock, err
}

func (s *server) diskProblems() []string {
	if set, ok := s.disk.(*packs.Set); ok {
		return set.Problems()
	}
	return nil
}
