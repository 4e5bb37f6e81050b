package packs

import (
	"errors"
	"testing"

	"example.org/tess/api"
)

// kill drops what the index has not written out, as the end of a process does, and opens the store again.
func kill(t *testing.T, s *Store) *Store {
	s.closePack()
	check(t, s.index.Close())
	s.index = nil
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
