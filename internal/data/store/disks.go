package store

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/platform/dirlock"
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
	s.disk, err = packs.OpenSet(s.own, further, (&roster{Node: s.Node, makes: s.cfg.MakeDisks}).claim, max(s.Directory().Lease(), hungAfter*s.patience()))
	return err
}

// close takes the objects of the store's folder along, if the next start will find another there.
func (s *server) close() (err error) {
	defer func() { err = errors.Join(err, s.disk.Close()) }()
	if !s.Supplanted() {
		return nil
	}
	lock, err := dirlock.Dir(s.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := s.own.Leave(); err != nil {
		s.Log.Warn("cannot close the index", "error", err)
	}
	next, err := packs.Open(s.own.Config())
	if err != nil {
		return err
	}
	return errors.Join(s.own.MoveTo(next), next.Close())
}
