package store

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/api"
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

// The store's note is made to say that the disk's path was a mount point. So what is there now, empty or old, is from under it.
func TestNothingIsWrittenWhereADiskIsNotMounted(t *testing.T) {
	t.Parallel()
	r := newRack(t)
	dir, disk := r.many.disks[0].Dir, filepath.Join(waittest.QuietDir(t), "disk")
	r.many.stop()
	note := (&roster{Node: r.many.Node}).path(dir)
	mounted, err := json.Marshal(place{dir})
	check(t, errors.Join(err, os.WriteFile(note, mounted, 0o600), os.Rename(dir, disk), os.Mkdir(dir, 0o700)))
	r.start(r.many)
	r.awaitProblem(true)
	r.all = append(r.all, r.putMany(3, 20)...)
	check(t, os.Remove(dir)) // so it is empty
	check(t, os.Rename(disk, dir))
	r.many.stop()
	before := r.syncs.Load()
	r.start(r.many)
	r.awaitProblem(true)
	if r.all = append(r.all, r.putMany(4, 20)...); r.syncs.Load() > before {
		t.Error("it has written to an old folder")
	}
	check(t, os.Remove(note))
	r.awaitProblem(false)
	r.other.stop()
	r.mustRead(r.all)
}

// Every store is started as at boot, with its usual command, and finds an empty folder. One has indeed been given a new disk.
func TestNoStoreIsMadeByStartingItInAnEmptyFolder(t *testing.T) {
	t.Parallel()
	g := newGrid(t, patient(Config{}), "s0", "s1")
	all, aside := g.putMany(1, 30), waittest.QuietDir(t)
	boot := func(s *testStore) error {
		n, err := node.Start(t.Context(), api.Role_ROLE_STORE, node.Options{Dir: s.Dir, Join: g.Invitation(&api.Node{Name: s.Name, Role: api.Role_ROLE_STORE}), Listen: s.Address})
		if err == nil {
			n.Close()
		}
		return err
	}
	for _, s := range g.stores {
		s.stop()
		check(t, os.Rename(s.Dir, filepath.Join(aside, s.Name)))
		for range 2 {
			if err := boot(s); err == nil || !strings.Contains(err.Error(), "tess store init "+s.Dir) {
				t.Fatalf("%s in an empty folder: %v", s.Name, err)
			}
		}
	}
	mounted, replaced := g.stores[0], g.stores[1]
	check(t, errors.Join(os.RemoveAll(mounted.Dir), os.Rename(filepath.Join(aside, mounted.Name), mounted.Dir), folder.Mark(replaced.Dir)))
	for _, s := range g.stores {
		check(t, boot(s))
		g.start(s)
	}
	g.awaitSites(2, all)
	if folder.Marked(replaced.Dir) {
		t.Error("the mark is not spent")
	}
}

func TestAStoreWhoseIdentityIsDamagedJoinsAgainByItself(t *testing.T) {
	t.Parallel()
	g := newGrid(t, patient(Config{}), "s0", "s1")
	s := g.stores[0]
	s.stop()
	check(t, os.WriteFile(filepath.Join(s.Dir, "identity"), []byte("rotten"), 0o600))
	n, err := node.Start(t.Context(), api.Role_ROLE_STORE, node.Options{Dir: s.Dir, Join: g.Invitation(&api.Node{Name: s.Name, Role: api.Role_ROLE_STORE}), Listen: s.Address})
	check(t, err)
	defer n.Close()
	if n.Founded() {
		t.Error("it would take empty disks for new ones")
	}
}

func TestAnEmptyDiskIsUsedOnlyOnceItIsMarked(t *testing.T) {
	t.Parallel()
	r := newRack(t)
	dir := r.many.disks[0].Dir
	r.many.stop()
	check(t, errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)))
	r.cfg.MakeDisks = false
	r.start(r.many)
	r.awaitProblem(true)
	r.all = append(r.all, r.putMany(3, 20)...)
	check(t, os.Remove(dir)) // so it is empty
	check(t, folder.Mark(dir))
	r.awaitProblem(false)
	r.awaitSites(2, r.all)
	if folder.Marked(dir) {
		t.Error("the mark is not spent")
	}
}
