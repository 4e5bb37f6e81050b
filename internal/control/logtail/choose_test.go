package logtail

import (
	"errors"
	"testing"

	"example.org/tess/api"
)

func TestARestoreHalfwayThroughAnUpgradeRequiresTheLogOnlyIfTwoStoresCanKeepIt(t *testing.T) {
	upgraded := &api.TailStanding{Last: &api.TailPoint{Term: 2, Index: 9}}
	for second, want := range map[*api.TailStanding]bool{nil: false, upgraded: true} {
		heard := map[string]*api.TailStanding{"0": upgraded, "1": second, "2": nil}
		if got := (source{at: upgraded.Last}).successor(heard, 0).Required; got != want {
			t.Errorf("with a second store that stands as %v, required is %t", second, got)
		}
	}
}

func TestAGroupThatKnowsOfNoLogStopsWhenAStoreHoldsOneAgainstIt(t *testing.T) {
	o := newOffice(&api.TailPoint{Group: 1, Term: 2}, new(Ledger), false)
	o.list([]*api.Node{{Name: "0"}, {Name: "1"}})
	s := &Service{office: o}
	if o.lost("1", errors.New("no answer")); s.Unkept() {
		t.Error("it stops for a store that is only down")
	}
	o.lost("0", o.judge("0", &api.TailStanding{Committed: &api.TailPoint{Group: 3}}, 1))
	if problems, _ := s.Problems(); !s.Unkept() || len(problems) == 0 {
		t.Error("it goes on, and the check passes")
	}
}
