package store

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/waittest"
)

// A crash can keep the deletion of an object's bytes and lose that of its entry in the index, with the tombstone.
// Here the bytes of two objects are gone, no other store is up, and only one of the two has a tombstone.
func TestAnObjectThatWasDeletedBeforeACrashIsNotReportedLost(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{}, "s0", "s1")
	stored := g.putMany(1, 2)
	deleted, lost := stored[0].Object, stored[1].Object
	for _, s := range g.stores {
		s.stop()
	}
	g.logTombstone(deleted)

	s := &server{racer: storeclient.NewRacer(nil, nil), Node: g.stores[0].Node, peers: g.raw, client: g.client}
	dir := filepath.Join(s.Dir, "objects")
	check(t, os.RemoveAll(filepath.Join(dir, "packs")))
	var err error
	s.disk, err = packs.Open(packs.Config{Dir: dir, Log: s.Log})
	check(t, err)
	defer s.disk.Close()
	for _, o := range stored {
		err := s.disk.Check(packs.ID{Key: o.Object, Hash: parcel.HashFrom(o.ManifestHash)}, func(r io.Reader) io.Reader { return r })
		if !errors.Is(err, packs.ErrNotFound) {
			t.Fatalf("scrubbing %s: %v", o.Object, err)
		}
	}
	problems := func() string {
		check(t, s.findLost(t.Context()))
		return strings.Join(s.status().GetProblems(), "")
	}
	if got := problems(); got != "" {
		t.Errorf("before it has read the tombstones, the store says: %s", got)
	}

	ctx, cancel := context.WithCancel(t.Context())
	var following sync.WaitGroup
	defer following.Wait()
	defer cancel()
	following.Go(func() { _ = s.followTombstones(ctx) })
	var got string
	waittest.Until(t, "the true loss is reported", func() bool { got = problems(); return got != "" })
	if strings.Contains(got, deleted) || !strings.Contains(got, lost) {
		t.Errorf("%s was deleted and %s lost, and the store says: %s", deleted, lost, got)
	}
}
