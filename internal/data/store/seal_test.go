package store

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/disks"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/waittest"
)

// newCalmGrid has a grace that no restart outlasts.
func newCalmGrid(t *testing.T, sites ...string) *grid {
	g := newGridOn(t, &api.Settings{LeaseS: 3600}, anyAddress, Config{MakeDisks: true}, sites...)
	waittest.Until(t, "the first surveys", g.surveyed)
	return g
}

func TestARestartInGoodOrderAsksAboutNoObject(t *testing.T) {
	t.Parallel()
	g := newCalmGrid(t, "s0", "s1", "s2")
	g.stores[0].disks = []disks.Spec{{Dir: waittest.QuietDir(t)}, {Dir: waittest.QuietDir(t)}}
	g.stores[0].stop()
	g.start(g.stores[0])
	waittest.Until(t, "the surveys for the new disks", g.surveyed)
	g.putMany(1, 50)
	for _, restarted := range [][]*testStore{g.stores[:1], g.stores[1:2], g.stores[:1], g.stores} {
		for _, s := range restarted {
			s.stop()
		}
		for _, s := range restarted {
			g.start(s)
		}
		before := g.questions()
		waittest.Until(t, "the stores to know each other", g.surveyed)
		if asked := g.questions() - before; asked > 0 || total(t, "repair_questions", restarted[0]) > 0 {
			t.Fatalf("after %d stores restarted, %.0f questions were asked", len(restarted), asked)
		}
	}
}

func TestASealedDiskThatIsOldOrIncompleteIsMadeWhole(t *testing.T) {
	t.Parallel()
	putBack := func(dir, old string) error { return errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(old))) }
	for name, harm := range map[string]func(s *testStore, old []string) error{
		"all are old": func(s *testStore, old []string) error {
			return errors.Join(putBack(s.Dir, old[0]), putBack(s.disks[0].Dir, old[1]), putBack(s.disks[1].Dir, old[2]))
		},
		"one is old":       func(s *testStore, old []string) error { return putBack(s.disks[0].Dir, old[1]) },
		"one is left out":  func(s *testStore, _ []string) error { s.disks = s.disks[1:]; return nil },
		"all are left out": func(s *testStore, _ []string) error { s.disks = nil; return nil },
		"one is emptied": func(s *testStore, _ []string) error {
			return os.RemoveAll(filepath.Join(s.disks[1].Dir, objectsFolder))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newCalmGrid(t, "s0", "s1")
			s, old := g.stores[0], []string{waittest.QuietDir(t), waittest.QuietDir(t), waittest.QuietDir(t)}
			s.stop()
			s.disks = []disks.Spec{{Dir: waittest.QuietDir(t)}, {Dir: waittest.QuietDir(t)}}
			g.start(s)
			waittest.Until(t, "the surveys", g.surveyed)
			s.stop()
			check(t, errors.Join(putBack(old[0], s.Dir), putBack(old[1], s.disks[0].Dir), putBack(old[2], s.disks[1].Dir)))
			g.start(s)
			waittest.Until(t, "the stores to know each other", g.surveyed)
			all := g.putMany(1, 30)
			s.stop()
			check(t, harm(s, old))
			g.start(s)
			g.awaitSites(2, all)
		})
	}
}

// A store runs for less than the time between two greetings, and then returns with the disk that it had before.
func TestWhatAnUnseenGenerationTookIsMadeAgain(t *testing.T) {
	t.Parallel()
	g := newCalmGrid(t, "s0", "s1")
	s, old := g.stores[0], waittest.QuietDir(t)
	s.stop()
	check(t, os.CopyFS(old, os.DirFS(s.Dir)))
	for task := range 4 { // so that no greeting's timing hides the fault
		g.start(s)
		all := g.putMany(task+1, 4)
		g.wipe(s)
		check(t, os.CopyFS(s.Dir, os.DirFS(old)))
		g.start(s)
		g.awaitSites(2, all)
		waittest.Until(t, "the stores to know each other", g.surveyed)
		s.stop()
		check(t, errors.Join(os.RemoveAll(old), os.CopyFS(old, os.DirFS(s.Dir))))
	}
}

func TestWhatLackedACopyAtAStopGetsItAfterwards(t *testing.T) {
	t.Parallel()
	g := newCalmGrid(t, "s0", "s1")
	const object = "task/1/0/1/"
	p, first := output(object).Parcel(t), g.stores[0]
	g.stores[1].stop()
	_, err := g.raw.Fetch(t.Context(), liveness.Request{Method: http.MethodPut, Address: first.Address, Body: p.Open(), Size: p.Size,
		Path: storeclient.ObjectPath + storeclient.Query(object, p.Hash), Token: g.capability(&api.Claims{WriteObject: object})}, time.Minute)
	if err == nil {
		t.Fatal("one store has given receipts")
	}
	first.stop()
	g.start(first)
	g.start(g.stores[1])
	g.awaitSites(2, []*api.Stored{{Object: object, ManifestHash: p.Hash[:]}})
}
