package logtail

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"unicode"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/control/replica/core"
)

// spell makes the answers of stores 0, 1 and so on: c is current, r has restarted, e is empty, and - is silent.
func (o *office) spell(answers string) map[string]*api.TailStanding {
	heard := map[string]*api.TailStanding{}
	for i, answer := range answers {
		name := fmt.Sprint(i)
		switch o.lost(name, errBroken); answer {
		case 'e':
			heard[name] = new(api.TailStanding)
		case 'c', 'r':
			heard[name] = &api.TailStanding{Leader: o.self.At(1, 0), Committed: o.self.At(1, uint64(i)), Current: answer == 'c'}
		}
	}
	return heard
}

func fourStoresAtThreeSites() []*api.Node {
	return []*api.Node{{Name: "0", Site: "a"}, {Name: "1", Site: "a"}, {Name: "2", Site: "b"}, {Name: "3", Site: "c"}}
}

func proofs() map[string]bool {
	return map[string]bool{
		"cccc": true, "rrrr": true, "rrre": true, "eerr": true, "--cc": true, "ccc-": true, "-rcc": true,
		"--cr": false, "rcc-": false, "--ce": false, "cc--": false, "-cc-": false, "rree": false, "----": false,
	}
}

// hasTwins reports whether the first two of fourStoresAtThreeSites may have confirmed an entry by themselves, and gone back.
func hasTwins(answers string) bool { return !strings.Contains(answers[:2], "c") && answers[2:] != "cc" }

func TestTheStoresTestifyUnlessASilentOneAndAnOldOneCouldHideAnEntry(t *testing.T) {
	for answers, want := range proofs() {
		o := newOffice(&api.TailPoint{Group: 1, Term: 1, Index: 9}, &Ledger{Roster: rosterOf(fourStoresAtThreeSites()...)}, false)
		o.list(fourStoresAtThreeSites(), 0)
		got, err := o.testimony(o.spell(answers))
		if twins := want && hasTwins(answers); twins != errors.Is(err, errTwins) {
			t.Errorf("the answers %s give %v", answers, err)
		} else if twins {
			continue
		}
		if (err == nil) != want || want && (got.Term != 1 || got.Committed.Index != uint64(strings.LastIndexAny(answers, "cr"))) {
			t.Errorf("the answers %s give %v, %v", answers, got, err)
		}
	}
}

// inNewEra returns the office of a leader that was elected on the stores' word, and has entries of term 1 up to index 4.
func inNewEra(t *testing.T) *office {
	const term = 1 << 40
	if core.Era(term) == 0 {
		t.Fatal("that is no new era")
	}
	nodes := fourStoresAtThreeSites()
	o := newOffice(&api.TailPoint{Group: 1, Term: term}, &Ledger{Roster: rosterOf(nodes...), Reigns: []*Reign{{Term: 1, Index: 1}, {Term: term, Index: 5}}}, false)
	o.list(nodes, 6)
	return o
}

// claimAll judges the stores, and claims them if the office allows that.
func (o *office) claimAll(heard map[string]*api.TailStanding) {
	for name, standing := range heard {
		check(o.judge(name, standing, 6, 0))
	}
	for name := range heard {
		if o.mayClaim() {
			o.claimed(name, false)
		}
	}
}

func TestALeaderInDoubtNeedsTheSameProofOrAnOperatorsWord(t *testing.T) {
	for answers, want := range proofs() {
		o := inNewEra(t)
		heard, twins := o.spell(answers), hasTwins(answers)
		want = want && !twins // bug 8782
		if o.claimAll(heard); o.inOffice() != want {
			t.Errorf("after the answers %s, it is in office: %t", answers, !want)
		}
		if want || len(heard) < 2 {
			continue
		}
		for i, answer := range answers {
			if name := fmt.Sprint(i); twins && i < 2 {
				if o.awaitsVouching(o.store(name)) != (answer == 'r') { // bug 8921
					t.Errorf("of the answers %s, the operator is told wrongly whether store %s stays in use", answers, name)
				}
				check(o.declareLost(name))
				if answer == 'r' && o.store(name).declaredLost {
					t.Errorf("of the answers %s, store %s loses its seat", answers, name)
				}
			} else if answer == 'r' && o.declareLost(name) == nil {
				t.Errorf("of the answers %s, store %s may be declared lost", answers, name)
			} else if err := o.awaitsProof(); err != nil && strings.Contains(err.Error(), name+": ") {
				check(o.declareLost(name))
			}
		}
		if o.claimAll(heard); !o.inOffice() {
			t.Errorf("after the answers %s and the declarations that it asked for: %v", answers, o.stalled())
		}
	}
}

// Bug 8920. No store of release 0.9 is ever current.
func TestALeaderBelievesTwinsWhileAMatchmakerThatTestifiesForThemMayLead(t *testing.T) {
	for answers, want := range proofs() {
		o := inNewEra(t)
		o.mixed = true
		if o.claimAll(o.spell(answers)); o.inOffice() != want {
			t.Errorf("after the answers %s, it is in office: %t", answers, !want)
		}
	}
}

func TestRemovingOneSilentStoreDoesNotSpeakForAnother(t *testing.T) {
	o, nodes := inNewEra(t), fourStoresAtThreeSites()
	for left, want := range []bool{false, true} {
		o.list(nodes[:3-left], 7)
		if o.claimAll(o.spell("cc--"[:3-left])); o.inOffice() != want {
			t.Errorf("with %d of two removed, it is in office: %t", left+1, !want)
		}
	}
}

func TestAStoreThatJoinsLaterRaisesNoDoubt(t *testing.T) {
	o := inNewEra(t)
	o.claimAll(o.spell("rcrr"))
	if o.list(append(fourStoresAtThreeSites(), &api.Node{Name: "silent"}), 7); !o.inOffice() {
		t.Error("the leader waits for it")
	}
}

func TestAMemberTestifiesOnlyForWhatItsOwnLogNames(t *testing.T) {
	nodes := fourStoresAtThreeSites()
	for _, n := range nodes {
		n.Role, n.Site = api.Role_ROLE_STORE, n.Name
	}
	applied := setting{&api.Directory{Epoch: 1, Nodes: nodes[:3]}, &Ledger{Roster: rosterOf(nodes[:3]...)}}
	joining, err := (&registry.State{Directory: &api.Directory{Epoch: 2, Nodes: nodes}}).Command()
	check(err)
	for what, c := range map[string]struct {
		unapplied    []replica.Command
		last, seen   uint64
		answers, why string
	}{
		"with all that there is":         {nil, 2, 1, "rrr-", ""},
		"behind the stores":              {nil, 1, 1, "ccc-", errLacksEntries.Error()},
		"behind a cache":                 {nil, 2, 2, "ccc-", "cache"},
		"with a store in its last entry": {[]replica.Command{joining}, 3, 2, "rrrr", ""},
		"with that store silent":         {[]replica.Command{joining}, 3, 2, "rrr-", "3: "},
	} {
		o, answers := enrolled(false, nodes...), map[seat]answer{}
		heard := o.spell(c.answers)
		for _, n := range nodes {
			if answers[seatOf(n)] = (answer{standing: heard[n.Name]}); heard[n.Name] == nil {
				answers[seatOf(n)] = answer{err: errBroken}
			}
		}
		settings, err := applied.through(c.unapplied)
		check(err)
		_, err = testify(settings, o.self.At(1, c.last), answers, bystanders{"cache": {Directory: &api.Directory{Epoch: c.seen}}})
		if (err == nil) != (c.why == "") || err != nil && !strings.Contains(err.Error(), c.why) {
			t.Errorf("a member %s says %v", what, err)
		}
	}
}

func TestAStoreYieldsWhatAnEraBeganWithoutOnlyOnProof(t *testing.T) {
	for others, want := range map[string]error{"ccc-": nil, "ccr-": errOtherHistory} {
		o := inNewEra(t)
		o.claimAll(o.spell(others))
		if err := o.judge("3", &api.TailStanding{Leader: o.self.At(1, 0), Committed: o.self.At(1, 8)}, 6, 0); !errors.Is(err, want) {
			t.Errorf("beside the answers %s, it is judged so: %v", others, err)
		}
	}
	o := following("a", "b", "c")
	if err := o.judge("2", &api.TailStanding{Committed: o.self.At(1, 8)}, 9, 0); !errors.Is(err, errOtherHistory) {
		t.Errorf("with no new era, it is judged so: %v", err)
	}
}

func TestALeaderStaysReplacedWhileTheStoreThatSaidSoIsSilent(t *testing.T) {
	s := &Service{office: following("a", "b", "c")}
	s.office.lost("0", s.office.judge("0", &api.TailStanding{Committed: &api.TailPoint{Epoch: 1}}, 9, 0))
	if s.office.lost("0", errBroken); !errors.Is(s.Replaced(), ErrReplaced) {
		t.Errorf("it says %v", s.Replaced())
	}
	if check(s.office.judge("0", new(api.TailStanding), 9, 0)); s.Replaced() != nil {
		t.Errorf("once that store's log is deleted, it says %v", s.Replaced())
	}
}

// Two stores of one site can confirm an entry by themselves while the others are at one site, or in regions, as they may have come to be.
func TestRestartedStoresOfOneSiteDoNotTestifyIfTheyMayCountAsTwoCopies(t *testing.T) {
	for _, c := range []struct {
		sites, answers string // a capital is a site in a region
		testify        bool
	}{
		{"aab", "rrr", false}, {"aab", "rrc", false}, {"aab", "erc", false}, {"aaBC", "rrcc", false},
		{"aab", "rcr", true}, {"aab", "cc-", true}, {"aaBC", "crrr", true}, {"aabc", "rrcc", true}, {"aabc", "--cc", true}, {"aaa", "rcc", true}, {"abc", "rrr", true},
		{"aabc", "rrrr", false}, {"aabc", "rrcr", false}, {"aabCD", "rrrcc", false}, {"aaa", "rrr", false}, // bug 8551
	} {
		var nodes []*api.Node
		for i, site := range c.sites {
			nodes = append(nodes, &api.Node{Name: fmt.Sprint(i), Site: string(site)})
			if unicode.IsUpper(site) {
				nodes[i].Region = string(site)
			}
		}
		o := newOffice(&api.TailPoint{Group: 1, Term: 1, Index: 9}, &Ledger{Roster: rosterOf(nodes...)}, false)
		o.list(nodes, 0)
		if _, err := o.testimony(o.spell(c.answers)); (err == nil) != c.testify {
			t.Errorf("at the sites %s, the answers %s give %v", c.sites, c.answers, err)
		}
	}
}
