package logtail

import (
	"fmt"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica/core"
)

func storesAt(addresses ...string) (nodes []*api.Node) {
	for i, address := range addresses {
		nodes = append(nodes, &api.Node{Name: string(rune('0' + i)), Address: address})
	}
	return nodes
}

// hear has some stores answer, and take the log up to an index if they are sent it.
func (o *office) hear(index uint64, standing *api.TailStanding, names ...string) {
	for _, name := range names {
		check(o.judge(name, standing, index, 0))
		if o.claimed(name, false); o.keeps(name) {
			o.acked(name, &api.TailAck{Held: index})
		}
	}
	if c := o.enrol(); c != nil {
		o.take(o.ledger.after(c))
	}
}

func TestAnEmptyFolderAtANewAddressDoesNotCountByItsName(t *testing.T) {
	for _, moved := range []bool{false, true} {
		o, standing := enrolled(false, storesAt("a", "b", "c")...), new(api.TailStanding)
		if moved {
			standing.Base = o.self.At(1, 1)
		}
		o.list(storesAt("x", "y", "c"), 5)
		o.hear(7, standing, "0", "1", "2")
		if o.hear(8, standing, "0", "1", "2"); (o.advance() == 8) != moved {
			t.Errorf("with the old folders: %t, it confirms up to %d", moved, o.held)
		}
		if moved {
			continue
		}
		check(o.declareLost("0"))
		check(o.declareLost("1"))
		for index := range uint64(3) {
			o.hear(9+index, standing, "0", "1", "2")
		}
		if o.advance() != 11 {
			t.Errorf("after the declarations it confirms up to %d: %v", o.held, o.stalled())
		}
	}
}

func TestTheFirstLeaderOfAnEraSendsNothingUntilItHasClaimedAllStoresButOne(t *testing.T) {
	const term = 1 << 40
	for last, want := range map[uint64]bool{3: false, term: true} {
		nodes := storesAt("a", "b", "c", "d")
		o := newOffice(&api.TailPoint{Group: 1, Term: term + 1}, &Ledger{Roster: rosterOf(nodes...), Reigns: []*Reign{{Term: last, Index: 1}, {Term: term + 1, Index: 5}}}, false)
		o.list(nodes, 5)
		if o.hear(6, &api.TailStanding{Committed: o.self.At(last, 2), Current: true}, "0", "1"); o.inOffice() != want {
			t.Errorf("after a leader of era %d, two stores of four will do: %t", core.Era(last), !want)
		}
		if o.hear(6, &api.TailStanding{Committed: o.self.At(last, 2), Current: true}, "2"); !o.inOffice() {
			t.Error("it waits for the last store")
		}
	}
}

func TestAStoreThatIsCatchingUpFailsTheCheck(t *testing.T) {
	o := enrolled(false, storesAt("a", "b", "c")...)
	o.hear(9, new(api.TailStanding), "0", "1", "2")
	check(o.judge("2", new(api.TailStanding), 20, 0))
	for held, want := range map[uint64]bool{19: true, 20: false} {
		o.acked("2", &api.TailAck{Held: held})
		if _, behind := (&Service{office: o}).Problems(); (behind != "") != want {
			t.Errorf("with %d entries of 20 it says %q", held, behind)
		}
	}
}

// Bug 8411.
func TestALostStoreIsNotAwaitedAgainUntilItHasReturned(t *testing.T) {
	nodes := storesAt("a:1", "b:1", "c:1")
	o := enrolled(true, nodes...)
	o.marksLost = true
	servesAfterAPowerCut := func() bool {
		next := newOffice(o.self, o.ledger, true)
		next.list(nodes, 9)
		next.claimAll(next.spell("rr-"))
		return next.inOffice()
	}
	step := func(index uint64, names ...string) {
		o.hear(index, o.running(), names...)
		o.list(nodes, index+1)
	}
	if o.lost("2", errBroken); servesAfterAPowerCut() {
		t.Error("it does without a silent store")
	}
	check(o.declareLost("2"))
	if step(5, "0", "1"); !servesAfterAPowerCut() {
		t.Error("it waits for a store that was declared lost")
	}
	if step(6, "0", "1", "2"); servesAfterAPowerCut() {
		t.Error("it does without a store that has returned")
	}
	if step(6, "2"); o.seated(o.store("2")) {
		t.Error("the store counts before the others know of its return")
	}
	if step(7, "0", "1"); !o.seated(o.store("2")) {
		t.Error("the store never counts again")
	}
}

// Bug 8780. Two stores of one site may be all that knew of the store's return, and have gone back with the matchmaker.
func TestAMarkOfLossIsNotBelievedBesideRestartedTwinsOfAnotherSite(t *testing.T) {
	for _, c := range []struct {
		sites, answers string // the last store is marked
		serves         bool
	}{
		{"aab", "rr-", false}, {"aabc", "rrc-", false},
		{"aab", "rc-", true}, {"aab", "rrr", true}, {"aaa", "rr-", true}, {"aaba", "rrr-", true}, {"abc", "rr-", true},
	} {
		var nodes []*api.Node
		for i, site := range c.sites {
			nodes = append(nodes, &api.Node{Name: fmt.Sprint(i), Site: string(site)})
		}
		lost := nodes[len(nodes)-1].Name
		old := enrolled(true, nodes...)
		old.ledger.Roster = old.ledger.Roster.without([]string{lost}, true)
		o := newOffice(old.self, old.ledger, true)
		o.list(nodes, 9)
		if o.claimAll(o.spell(c.answers)); o.inOffice() != c.serves {
			t.Errorf("with stores at %s that answer %s, it serves: %t", c.sites, c.answers, !c.serves)
		}
		if !c.serves {
			check(o.declareLost(lost))
			if o.claimAll(o.spell(c.answers)); !o.inOffice() {
				t.Errorf("with stores at %s, the operator's word does not help: %v", c.sites, o.stalled())
			}
		}
	}
}

// Bug 8550.
func TestTheLogIsSentToASecondSiteForANewMatchmaker(t *testing.T) {
	nodes := storesAt("a:1", "a:2", "a:3", "b:1")
	o := enrolled(true, nodes...)
	o.hear(4, o.running(), "0", "1", "2", "3")
	if o.hear(5, o.running(), "0", "1", "2", "3"); o.advance() != 5 || o.spread() != 0 {
		t.Fatalf("the first machine's stores have confirmed %d entries, and spread %d", o.held, o.spread())
	}
	o.spreadTo(5)
	if o.hear(5, o.running(), "3"); o.spread() != 5 {
		t.Errorf("%d entries are at two sites", o.spread())
	}
	o.lost("3", errBroken)
	check(o.declareLost("3"))
	if o.hear(9, o.running(), "0", "1"); o.spread() < 9 {
		t.Error("it waits for a site that has been declared lost")
	}
}
