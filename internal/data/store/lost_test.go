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

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/data/tail"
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

	s := &server{racer: storeclient.NewRacer(nil, nil), Node: g.stores[0].Node, tail: new(tail.Server), peers: g.raw, client: g.client}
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

// The copy here only could not be read for a while. Two other stores list theirs, which are rotten.
func TestADroppedCopyIsKeptUntilTwoOthersHaveBeenRead(t *testing.T) {
	t.Parallel()
	g := newGridOn(t, &api.Settings{LeaseS: 3600, Copies: 3}, anyAddress, patient(Config{ScrubRate: 1}), "s0", "s1", "s2")
	const object = "task/1/0/1/"
	files := parceltest.Files{"result": parceltest.Noise(object, 2*scrubBurst)} // more than the scrub will ever get through
	stored, err := g.put(object, files.Parcel(t))
	check(t, err)
	g.awaitCopies(3, []*api.Stored{stored})
	g.stores[0].stop()
	for _, other := range g.stores[1:] {
		parceltest.Flip(t, other.Dir, files["result"])
	}
	s, id := &server{Node: g.stores[0].Node, client: g.client}, packs.ID{Key: object, Hash: parcel.HashFrom(stored.ManifestHash)}
	s.caughtUp.Store(true)
	s.disk, err = packs.Open(packs.Config{Dir: filepath.Join(s.Dir, objectsFolder), Log: s.Log})
	check(t, err)
	defer s.disk.Close()
	dir := filepath.Join(s.Dir, objectsFolder, "packs")
	check(t, errors.Join(os.Rename(dir, dir+".away"), s.verify(t.Context(), id), os.Rename(dir+".away", dir), s.findLost(t.Context())))
	check(t, s.disk.Check(id, unpaced))
}
