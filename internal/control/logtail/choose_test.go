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
	o.lost("0", o.judge("0", &api.TailStanding{Committed: &api.TailPoint{Group: 3}}, 1, 0))
	if problems, _ := s.Problems(); !s.Unkept() || len(problems) == 0 {
		t.Error("it goes on, and the check passes")
	}
}

func TestARestoreThatForgetsGivesWayToAGroupThatHasWorkedSince(t *testing.T) {
	const made, asked, skew = 1000, 5000, 700_000
	s := &Succession{Stores: []string{"heard"}}
	s.date(map[string]*api.TailStanding{"heard": {LedMs: skew + made - 1}}, made)
	if !s.overtaken("unheard", &api.TailStanding{Last: &api.TailPoint{Index: 1}}, asked) {
		t.Error("it takes the log of a store that keeps no time")
	}
	for _, name := range []string{"heard", "unheard"} {
		for led, want := range map[int64]bool{0: false, skew + made - 1: false, skew + made + 1: true} {
			if s.overtaken(name, &api.TailStanding{LedMs: led, NowMs: skew + asked}, asked) != want {
				t.Errorf("with the %s store last led at %d, overtaken is %t", name, led, !want)
			}
		}
	}
}
