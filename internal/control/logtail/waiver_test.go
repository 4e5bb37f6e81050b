package logtail

import (
	"slices"
	"testing"

	"example.org/tess/api"
)

func TestASmallGroupGoesOnWithARegionAfterLosingTheCentreStoreByStore(t *testing.T) {
	o, committed := smallGroup(), uint64(3)
	turnTo := func(o *office, names ...string) {
		for _, name := range names {
			check(o.judge(name, new(api.TailStanding), committed, 0))
			o.claimed(name, false)
		}
	}
	expect := func(when string, anywhere bool, up ...string) {
		t.Helper()
		for range 2 {
			if c := o.waive(committed, 0); c != nil {
				o.ledger = o.ledger.after(c)
			}
			committed++
			for _, name := range up {
				o.acked(name, &api.TailAck{Held: committed})
			}
			o.advance()
		}
		if o.stalled() != nil || o.held != committed || o.ledger.GetAnywhere() != anywhere {
			t.Errorf("%s it tells %d entries of %d, with the ledger %v: %v", when, o.held, committed, o.ledger, o.stalled())
		}
	}
	turnTo(o, "0", "1", "2", "3")
	expect("with all up", false, "0", "1", "2")
	o.lost("0", errBroken)
	expect("with one central store", true, "1", "2", "3")
	o.lost("1", errBroken)
	expect("with the region alone", true, "2", "3")

	restarted := smallGroup()
	restarted.ledger = o.ledger
	if turnTo(restarted, "0", "1"); restarted.inOffice() || restarted.waive(committed, 0) != nil {
		t.Error("a disk of that time starts without the region")
	}
	turnTo(o, "0", "1")
	o.lost("2", errBroken)
	o.lost("3", errBroken)
	expect("with the centre alone", false, "0", "1")
}

func TestNoWaiverIsGivenInHasteOrWhileARegionIsSilent(t *testing.T) {
	for silent, want := range map[string]int{"0": 10, "045": -1} {
		o := smallGroup()
		o.list([]*api.Node{{Name: "0", Site: "a"}, {Name: "1", Site: "b"}, {Name: "2", Region: "r"}, {Name: "3", Region: "r"}, {Name: "4", Region: "s"}, {Name: "5", Region: "s"}})
		for name := range o.stores {
			o.claimed(name, false)
		}
		for _, name := range silent {
			o.lost(string(name), errBroken)
		}
		if got := slices.IndexFunc(make([]bool, 20), func(bool) bool { return o.waive(3, 10) != nil }); got != want {
			t.Errorf("with the stores %s silent, the waiver comes at call %d", silent, got)
		}
	}
}

func TestSeedsWithZones(t *testing.T) {
	testSeeds(t, func(w *world) { w.zones = true }, "zones are waived")
}

func TestSeedsWithZonesAndPauses(t *testing.T) {
	testSeeds(t, func(w *world) { w.zones, w.pauses, w.pairs = true, true, true },
		"zones are waived", "a new leader reads the last state that was told", "a small group does without two stores after an election")
}
