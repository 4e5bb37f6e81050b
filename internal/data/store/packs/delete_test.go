package packs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"

	"example.org/tess/api"
)

// kill drops what the index has not written out, as the end of a process does, and opens the store again.
func kill(t *testing.T, s *Store) *Store {
	s.life.Lock()
	s.closePack()
	check(t, s.index.Close())
	s.index = nil
	s.life.Unlock()
	return open(t, s.cfg)
}

func TestWhatCameUnderALiftedTombstoneSurvivesAKill(t *testing.T) {
	s := open(t, Config{Dir: t.TempDir()})
	fill(t, s, "task/2/", 1) // the pack is open, so nothing else writes the index out
	removed := fill(t, s, "task/1/old/", 10)
	check(t, errors.Join(s.ApplyTombstones([]string{"task/1/"}, 0, 1), s.index.Flush()))
	check(t, s.ApplyTombstones([]string{api.Revival + "task/1/"}, 1, 2))
	revived := fill(t, s, "task/1/new/", 10)

	s = kill(t, s)
	if countWhole(s, revived) != 10 || countWhole(s, removed) != 0 {
		t.Fatalf("%d of 10 new objects are left, and %d removed ones are back", countWhole(s, revived), countWhole(s, removed))
	}
}

func TestAShedCopyIsNotListedAfterAKillAndCanComeBack(t *testing.T) {
	s := open(t, Config{Dir: t.TempDir()})
	ids := fill(t, s, "task/1/", 20)
	check(t, s.Close())
	s = open(t, s.cfg)
	check(t, s.Shed(ids[:10]))

	s = kill(t, s)
	for _, id := range ids[:10] {
		if _, err := s.Find(id); !errors.Is(err, ErrNotFound) {
			t.Errorf("%s is listed, though its bytes are gone: %v", id.Key, err)
		}
	}
	fill(t, s, "task/1/", 10)
	if n := countWhole(kill(t, s), ids); n != 20 {
		t.Errorf("%d of 20 objects are whole", n)
	}
}

// awaitFreed returns once no garbage is left.
func awaitFreed(s *Store) {
	s.mu.Lock()
	freed := s.freed
	s.mu.Unlock()
	if freed != nil {
		<-freed
	}
}

// Bug 7009.
func TestUploadsGoOnWhileADiskFreesAPack(t *testing.T) {
	s := open(t, Config{Dir: t.TempDir()})
	removed := fill(t, s, "task/1/", 30)
	awaitFreed(s)
	removing, goOn := make(chan bool, 30), make(chan bool)
	s.remove = func(name string) error {
		removing <- true
		<-goOn
		return s.dir.Remove(name)
	}
	check(t, s.ApplyTombstones([]string{"task/1/"}, 0, 1))
	<-removing
	added := fill(t, s, "task/2/", 10)
	check(t, s.ApplyTombstones([]string{"task/3/"}, 1, 2))
	close(goOn)
	awaitFreed(s)
	if countWhole(s, added) != 10 || countWhole(s, removed) != 0 || len(removing) < 2 {
		t.Errorf("%d of 10 new objects are whole, %d removed ones are left, and %d packs went", countWhole(s, added), countWhole(s, removed), len(removing)+1)
	}
}

func TestGarbageIsFreedAfterARestartAndNeverListedAgain(t *testing.T) {
	s := open(t, Config{Dir: t.TempDir()})
	ids := fill(t, s, "task/1/", 20)
	large, err := s.Find(ids[9])
	check(t, err)
	awaitFreed(s)
	s.freed = make(chan struct{}) // so that this process frees nothing
	check(t, s.Shed(ids[:10]))
	check(t, s.Close())

	s = open(t, s.cfg)
	awaitFreed(s)
	if _, err := os.Stat(s.packPath(large.pack)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the pack of a deleted object is left: %v", err)
	}
	if u, _ := s.Usage(); u.Objects != 10 || countWhole(s, ids[10:]) != 10 {
		t.Errorf("%d objects are listed, and %d of the 10 that stay are whole", u.Objects, countWhole(s, ids[10:]))
	}
}

func TestATombstoneAndItsLiftingSpanSlices(t *testing.T) {
	s := open(t, Config{Dir: t.TempDir()})
	var narrow []string
	for i := range 2500 {
		narrow = append(narrow, fmt.Sprintf("task/1/%d/", i))
	}
	for _, last := range [][]string{{api.Revival + "task/1/"}, {"task/1/", api.Revival + "task/1/"}} {
		check(t, s.ApplyTombstones(append(narrow, last...), 0, 0))
		if left, err := s.index.NewIter(within([]byte{'t'})); err != nil || left.First() || left.Close() != nil {
			t.Fatalf("a tombstone is left after %q: %v", last, err)
		}
	}
}
