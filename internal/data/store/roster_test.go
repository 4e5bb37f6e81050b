package store

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/folder"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/waittest"
)

// A disk is away while the store starts, comes late, goes while the store runs, and returns. The other store is then lost.
func TestADiskThatComesAndGoesKeepsEveryObject(t *testing.T) {
	t.Parallel()
	r := newRack(t)
	dir, aside := r.many.disks[0].Dir, waittest.QuietDir(t)
	disk, under := filepath.Join(aside, "disk"), filepath.Join(aside, "under")
	r.many.stop()
	check(t, os.Rename(dir, disk))
	r.start(r.many)
	r.all = append(r.all, r.putMany(3, 50)...)
	r.wipe(r.other)

	check(t, os.Rename(dir, under))
	r.awaitProblem(true)
	for range 2 {
		check(t, os.Rename(disk, dir))
		r.awaitProblem(false)
		r.awaitCopies(1, r.all)
		check(t, os.Rename(dir, disk))
		r.awaitProblem(true)
	}
	r.many.stop()
	check(t, os.Rename(disk, dir))
	r.start(r.many)
	r.mustRead(r.all)
}

func TestNothingIsWrittenWhereADiskIsNotMounted(t *testing.T) {
	t.Parallel()
	r := newRack(t)
	dir, disk := r.many.disks[0].Dir, filepath.Join(waittest.QuietDir(t), "disk")
	r.many.stop()
	mounted, err := json.Marshal(place{diskID(dir), dir})
	check(t, errors.Join(err, os.WriteFile((&roster{Node: r.many.Node}).path(dir), mounted, 0o600), os.Rename(dir, disk), os.Mkdir(dir, 0o700)))
	r.start(r.many)
	r.awaitProblem(true)
	r.all = append(r.all, r.putMany(3, 20)...)
	check(t, os.Remove(dir)) // so it is empty
	check(t, os.Rename(disk, dir))
	r.awaitProblem(false)
	r.other.stop()
	r.mustRead(r.all)
}

func TestOutputsOutliveTwoStoresFoldersComingLateAcrossARestart(t *testing.T) {
	t.Parallel()
	g := newGrid(t, patient(Config{}), "s0", "s1", "s2")
	g.mustRead(putWhileTwoFoldersAreLate(t, g))
}

func TestOutputsOutliveAllStoresFoldersComingLate(t *testing.T) {
	t.Parallel()
	g := newGrid(t, patient(Config{}), "s0", "s1")
	n := len(g.holders(putWhileTwoFoldersAreLate(t, g)[0]))
	bugtest.Shows(t, n == 0, "4061: both copies are hidden under mounts that no fstab lists, and that the matchmakers have never seen", n)
}

func putWhileTwoFoldersAreLate(t *testing.T, g *grid) []*api.Stored {
	late, aside := g.stores[:2], waittest.QuietDir(t)
	for _, s := range late {
		s.stop()
		check(t, os.Rename(s.Dir, filepath.Join(aside, s.Name)))
		g.start(s)
	}
	g.Settle(late[0].Node, late[1].Node)
	all := g.putMany(1, 30)
	for _, s := range late {
		s.stop()
		check(t, errors.Join(os.Rename(s.Dir, filepath.Join(aside, s.Name+".hidden")), os.Rename(filepath.Join(aside, s.Name), s.Dir)))
	}
	for _, s := range late {
		g.start(s)
	}
	return all
}

func TestAStoreThatFindsADiskEmptyCountsAsEmptied(t *testing.T) {
	t.Parallel()
	r := newRack(t)
	emptied := func() int64 { return r.Directory().Node(r.many.Name).GetEmptiedMs() }
	r.many.stop()
	before := emptied()
	check(t, os.Rename(r.many.disks[0].Dir, filepath.Join(waittest.QuietDir(t), "disk")))
	r.start(r.many)
	waittest.Until(t, "the directory says so", func() bool { return emptied() > before })
}

func TestNoStoreWritesUnderAMountPointThatItHasNeverSeenMounted(t *testing.T) {
	point, table := t.TempDir(), filepath.Join(t.TempDir(), "fstab")
	t.Setenv("LIBMOUNT_FSTAB", table)
	check(t, os.WriteFile(table, []byte("LABEL=tess "+point+" xfs nofail"), 0o600))
	ended, end := context.WithCancel(t.Context())
	end()
	_, _ = node.Start(ended, api.Role_ROLE_STORE, node.Options{Dir: point + "/own", Log: slog.New(slog.DiscardHandler)})
	if _, err := (&roster{Node: newGrid(t, Config{}, "s0").stores[0].Node}).claim(point + "/disk"); !errors.Is(err, folder.ErrUnmounted) {
		t.Errorf("a further disk: %v", err)
	}
	check(t, os.Remove(point)) // so it is empty
}
