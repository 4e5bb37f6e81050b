package logtail

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
)

func rosterOf(nodes ...*api.Node) *Roster {
	r := new(Roster)
	for _, n := range nodes {
		r.Seats = append(r.Seats, &Seat{Name: n.Name, Address: n.Address})
	}
	return r
}

func firstReigns() []*Reign { return []*Reign{{Term: 1, Index: 1}, {Term: 2, Index: 3}} }

// running returns the standing of a store that has run since the last leader vouched for it.
func (o *office) running() *api.TailStanding {
	return &api.TailStanding{Leader: o.self.At(1, 0), Committed: o.self.At(1, 2), Current: true}
}

// enrolled returns an office with these stores on its roster.
func enrolled(small bool, nodes ...*api.Node) *office {
	o := newOffice(&api.TailPoint{Group: 1, Term: 2}, &Ledger{Required: true, Roster: rosterOf(nodes...), Reigns: firstReigns()}, small)
	o.list(nodes, 1)
	return o
}

// following returns an office with a store at each of the sites, all of them claimed.
func following(sites ...string) *office {
	var nodes []*api.Node
	for i, site := range sites {
		nodes = append(nodes, &api.Node{Name: fmt.Sprint(i), Site: site})
	}
	o := enrolled(false, nodes...)
	for _, n := range nodes {
		o.claimed(n.Name, false)
	}
	return o
}

func (o *office) expectKeepers(t *testing.T, want string) {
	t.Helper()
	var got []byte
	for name := range o.stores {
		if o.keeps(name) {
			got = append(got, name...)
		}
	}
	if slices.Sort(got); string(got) != want {
		t.Errorf("the keepers are %s, not %s", got, want)
	}
}

func TestThreeStoresAtThreeSitesKeepTheLogAndTheQuickestTwoDecide(t *testing.T) {
	o := following("a", "a", "b", "b", "c", "c")
	o.expectKeepers(t, "024")
	for _, step := range []struct {
		store      string
		held, told uint64
	}{{"0", 9, 0}, {"4", 1, 1}, {"2", 7, 7}, {"2", 12, 9}} {
		if o.acked(step.store, &api.TailAck{Held: step.held}); o.advance() != step.told {
			t.Errorf("after %+v it tells up to %d", step, o.held)
		}
	}
	o.lost("2", errors.New("no answer"))
	o.expectKeepers(t, "034")
	o.acked("3", &api.TailAck{Held: 12})
	o.claimed("2", true)
	o.expectKeepers(t, "034")
}

func TestTheLogLeavesStoresThatAreShortAndOtherwiseStopsGrowing(t *testing.T) {
	o := following("a", "b", "c", "d")
	for i, cramped := range []bool{false, false, true} {
		if o.acked(fmt.Sprint(i), &api.TailAck{Held: 5, Short: true}); o.cramped() != cramped {
			t.Errorf("with %d stores short, cramped is %t", i+1, !cramped)
		}
	}
	if !o.keeps("3") {
		t.Error("the store that has room is not used")
	}
}

// A store that was sent the new group's state would outrank one on which the old group has gone on.
func TestARestoredGroupSendsNothingUntilEveryStoreIsClaimed(t *testing.T) {
	o := following("a", "b")
	o.ledger = &Ledger{Required: true, Succession: &Succession{Stores: []string{"0", "1", "2"}}}
	o.list([]*api.Node{{Name: "0"}, {Name: "1"}, {Name: "2"}}, 1)
	if o.expectKeepers(t, ""); o.maySucceed() {
		t.Error("it goes on without a store")
	}
	if o.claimed("2", false); !o.maySucceed() {
		t.Error("it waits with all claimed")
	}
}

// Two stores that have missed an entry must not outvote the two that were told of it.
func TestASmallGroupNeedsAllStoresButOne(t *testing.T) {
	o := enrolled(true, &api.Node{Name: "0"}, &api.Node{Name: "1"}, &api.Node{Name: "2"}, &api.Node{Name: "3"})
	for _, name := range []string{"0", "1", "2"} {
		if o.mayClaim() || o.inOffice() {
			t.Errorf("it goes on before it has heard store %s", name)
		}
		if err := o.judge(name, o.running(), 3, 0); err != nil {
			t.Fatal(err)
		}
		o.claimed(name, false)
	}
	o.expectKeepers(t, "012")
}

func TestRegionalStoresKeepTheLogOnlyWhileCentralOnesAreAway(t *testing.T) {
	o := following("a", "b", "c", "d")
	o.store("3").node.Region = "r"
	o.lost("0", errors.New("no answer"))
	for _, name := range []string{"1", "2", "3"} {
		o.acked(name, &api.TailAck{Held: 1})
	}
	o.expectKeepers(t, "123")
	o.claimed("0", false)
	o.acked("0", &api.TailAck{Held: 1})
	o.expectKeepers(t, "012")
}

func TestASmallGroupDoesWithoutARegionSinceItNeverCountsOnThatAlone(t *testing.T) {
	testDoesWithout(t, "b", "r")
}

func TestASmallGroupDoesWithoutTwoRegions(t *testing.T) {
	testDoesWithout(t, "b", "other")
	testDoesWithout(t, "a", "other")
}

func testDoesWithout(t *testing.T, site, region string) {
	nodes := []*api.Node{{Name: "0", Site: "a"}, {Name: "1", Site: site}, {Name: "2", Site: "c", Region: "r"}, {Name: "3", Site: "d", Region: region}}
	o := enrolled(true, nodes...)
	turn := func(held uint64, up, down string) {
		for i := range up {
			o.lost(down[i:i+1], errors.New("no answer"))
			check(o.judge(up[i:i+1], o.running(), 3, 0))
			o.claimed(up[i:i+1], false)
			o.acked(up[i:i+1], &api.TailAck{Held: held})
		}
	}
	if turn(5, "01", "23"); o.stalled() != nil || !o.mayClaim() || !o.inOffice() || o.advance() != 5 {
		t.Errorf("with the centre up it tells up to %d: %v", o.held, o.stalled())
	}
	if turn(9, "23", "01"); o.stalled() == nil || o.advance() != 5 {
		t.Errorf("it tells up to %d, of which an old disk would not hear at the centre", o.held)
	}
}

// Release 0.8 may have gone on with the region alone. The disk may be from before that, as the centre's are.
func TestASmallGroupDoesWithoutARegionOnlyOnceItHasARoster(t *testing.T) {
	for _, upgraded := range []bool{false, true} {
		o := enrolled(true, &api.Node{Name: "0", Site: "a"}, &api.Node{Name: "1", Site: "b"}, &api.Node{Name: "2", Region: "r"}, &api.Node{Name: "3", Region: "r"})
		if !upgraded {
			o.take(&Ledger{Required: true, Reigns: firstReigns()})
		}
		check(o.judge("0", o.running(), 9, 0))
		if check(o.judge("1", o.running(), 9, 0)); o.mayClaim() != upgraded {
			t.Errorf("with a roster: %t, it goes on: %t", upgraded, !upgraded)
		}
	}
}

func TestOneStoreOrOneSiteOfThreeConfirmsNothing(t *testing.T) {
	for sites, want := range map[string]uint64{"a": 0, "aabc": 0, "aab": 9, "abc": 9} {
		o := following(strings.Split(sites, "")...)
		o.acked("0", &api.TailAck{Held: 9})
		if o.acked("1", &api.TailAck{Held: 9}); o.advance() != want {
			t.Errorf("with stores at %s, the first two confirm up to %d", sites, o.held)
		}
	}
}

func TestADamagedCopyIsMendedThoughThreeOthersKeepTheLog(t *testing.T) {
	o := following("a", "b", "c", "d")
	for _, name := range []string{"0", "1", "2"} {
		o.acked(name, &api.TailAck{Held: 9})
	}
	check(o.judge("3", &api.TailStanding{Damaged: true}, 9, 0))
	o.acked("3", &api.TailAck{Held: 8})
	o.expectKeepers(t, "0123")
	o.acked("3", &api.TailAck{Held: 9})
	o.expectKeepers(t, "012")
}

// The live leader would be shut out of that store, and has no third.
func TestADrillClaimsNoEmptyStoreWhileTheOtherObjects(t *testing.T) {
	o := newOffice(&api.TailPoint{Epoch: 9, Group: 1, Term: 2}, &Ledger{Required: true, Succession: &Succession{MadeMs: 1000}}, true)
	o.list([]*api.Node{{Name: "empty"}, {Name: "other"}}, 1)
	check(o.judge("empty", &api.TailStanding{NowMs: 5000}, 3, 5000))
	o.lost("other", o.judge("other", &api.TailStanding{NowMs: 5000, LedMs: 4999}, 3, 5000))
	if o.mayClaim() {
		t.Error("it claims the empty store")
	}
	if check(o.judge("other", &api.TailStanding{NowMs: 5000, LedMs: 999}, 3, 5000)); !o.mayClaim() {
		t.Error("it waits though the grid had stopped before the restore")
	}
}
