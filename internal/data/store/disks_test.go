package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/disks"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/waittest"
)

// rack is a grid of two stores, the first of which has been given three disks after some outputs.
type rack struct {
	*grid
	many, other *testStore
	all         []*api.Stored
	fault       atomic.Pointer[func() error] // of the syncs of the first disk
	syncs       atomic.Int64                 // of objects on it
}

func newRack(t *testing.T) *rack {
	r, specs := new(rack), []disks.Spec{{Dir: waittest.QuietDir(t)}, {Dir: waittest.QuietDir(t)}, {Dir: waittest.QuietDir(t)}}
	r.grid = newGrid(t, Config{MakeDisks: true, Sync: func(f *os.File) error {
		if !strings.HasPrefix(f.Name(), specs[0].Dir) {
			return nil
		}
		if filepath.Base(f.Name()) != "probe" {
			r.syncs.Add(1)
		}
		if fault := r.fault.Load(); fault != nil {
			return (*fault)()
		}
		return nil
	}}, "s0", "s1")
	r.many, r.other, r.all = r.stores[0], r.stores[1], r.putMany(1, 10)
	r.many.stop()
	r.many.disks = specs
	r.start(r.many)
	r.all = append(r.all, r.putMany(2, 50)...)
	return r
}

func (r *rack) awaitProblem(want bool) {
	r.t.Helper()
	waittest.Until(r.t, "the store's word on its disk", func() bool {
		status := r.standingOf(r.many)
		return status != nil && strings.Contains(strings.Join(status.GetProblems(), ""), r.many.disks[0].Dir) == want
	})
}

func TestABadDiskLosesOnlyItsOwnShare(t *testing.T) {
	t.Parallel()
	for _, harm := range []string{"fails", "hangs", "is gone at the start"} {
		t.Run(harm, func(t *testing.T) {
			t.Parallel()
			r := newRack(t)
			switch dir := r.many.disks[0].Dir; harm {
			case "fails":
				r.fault.Store(new(func() error { return syscall.EIO }))
				r.awaitProblem(true)
				check(t, os.Rename(filepath.Join(dir, objectsFolder, "packs"), filepath.Join(dir, "lost")))
			case "hangs":
				r.fault.Store(new(func() error { <-t.Context().Done(); return nil }))
			default:
				r.many.stop()
				check(t, errors.Join(os.RemoveAll(dir), os.WriteFile(dir, nil, 0o600)))
				r.start(r.many)
			}
			r.awaitProblem(true)
			r.awaitSites(2, r.all)
			if repaired := int(total(t, "repairs", r.other)); repaired == 0 || repaired > 35 {
				t.Errorf("%d of %d objects were copied again", repaired, len(r.all))
			}
			r.all = append(r.all, r.putMany(3, 20)...)
			r.logTombstone("task/1/")
			r.awaitCopies(0, r.all[:10])
			r.other.stop()
			r.mustRead(r.all[10:])
		})
	}
}

func TestADiskThatReturnsCatchesUpAndCountsOnce(t *testing.T) {
	t.Parallel()
	r := newRack(t)
	r.fault.Store(new(func() error { return syscall.EIO }))
	r.awaitProblem(true)
	waittest.Until(t, "the repair", r.surveyed)
	r.fault.Store(nil)
	r.awaitProblem(false)
	r.wipe(r.other)
	waittest.Until(t, "each object to count as one copy", func() bool { return int(r.standingOf(r.many).GetSingleCopies()) == len(r.all) })

	r.fault.Store(new(func() error { return syscall.EIO }))
	r.awaitProblem(true)
	r.logTombstone("task/")
	waittest.Until(t, "the deletion", func() bool { return r.standingOf(r.many).GetUsedBytes() == 0 })
	r.fault.Store(nil)
	r.awaitProblem(false)
	r.logTombstone("upload/") // which ends the store's wait for news
	r.awaitCopies(0, r.all)
}

func TestASlowDiskGetsNoNewObjects(t *testing.T) {
	t.Parallel()
	r := newRack(t)
	var probes atomic.Int32
	r.fault.Store(new(func() error { probes.Add(1); time.Sleep(3 * time.Second); return nil }))
	waittest.Until(t, "a whole probe", func() bool { return probes.Load() > 1 })
	before := r.syncs.Load()
	r.mustRead(slices.Concat(r.all, r.putMany(3, 20)))
	if n := r.syncs.Load() - before; n > 0 {
		t.Errorf("%d syncs waited for it", n)
	}
	r.other.stop()
	r.client.GiveUpAfter = 5 * time.Second
	for _, stored := range r.all {
		if _, err := r.put(stored.Object, parceltest.Files{"other": nil}.Parcel(t)); !errors.Is(err, storeclient.ErrRefused) {
			t.Fatalf("writing %s again: %v", stored.Object, err)
		}
	}
}

func TestADiskOfAnotherGridOrOneGivenTwiceIsRefused(t *testing.T) {
	t.Parallel()
	r, g, fresh := newRack(t), newGrid(t, Config{}), disks.Spec{Dir: t.TempDir()}
	r.many.stop()
	for name, specs := range map[string][]disks.Spec{"foreign": r.many.disks, "twice": {fresh, fresh}} {
		n := g.Join(&api.Node{Name: name, Role: api.Role_ROLE_STORE}, "")
		if err := Run(t.Context(), n, Config{Disks: specs, MakeDisks: true}); !errors.Is(err, packs.ErrWrongDisk) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
