package dispatch

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule"
)

func TestACacheHearsEachSelectionOnceUntilItMustForgetThem(t *testing.T) {
	c, known := &cache{defined: map[uint64]bool{}}, map[uint64]bool{}
	for i := range 3 * maxDefined {
		s := api.NewSelection("Events", []string{string(rune('a' + i/2%(maxDefined+9)))})
		c.stage(&api.File{}, schedule.Stage{Selections: []schedule.Columns{{ID: s.ID(), Tree: s.GetTree(), Names: s.GetColumns()}}})
		if c.next.GetForgetSelections() {
			clear(known)
		}
		for _, defined := range c.next.GetSelections() {
			if known[defined.ID()] {
				t.Fatalf("order %d defines %v again", i, defined)
			}
			known[defined.ID()] = true
		}
		if !known[c.next.GetStage()[0].GetSelections()[0]] || len(known) > maxDefined {
			t.Fatalf("order %d is %v, and the cache knows %d selections", i, c.next, len(known))
		}
		c.next = nil
	}
}
