package logtail

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
)

func TestAnElectionIsNoStartForASmallGroup(t *testing.T) {
	const run = 77
	last := smallGroup(&Reign{Term: 3, Run: run, Index: 1, KnowsZones: true})
	last.self.Term, last.self.Run = 3, run
	for name := range last.stores {
		last.claimed(name, false)
	}
	last.lost("0", errBroken)
	for committed := uint64(3); committed < 6; committed++ {
		if c := last.waive(committed, 0); c != nil {
			last.ledger = last.ledger.after(c)
		}
		last.acked("1", &api.TailAck{Held: committed})
		last.acked("2", &api.TailAck{Held: committed})
		last.advance()
	}
	for name, c := range map[string]struct {
		companions companions
		up         []string
		want       bool
	}{
		"with the region alone":             {companions{run: true}, []string{"2", "3"}, true},
		"with two zones":                    {companions{run: true}, []string{"1", "2"}, true},
		"started with the region alone":     {nil, []string{"2", "3"}, false},
		"started with two zones":            {nil, []string{"1", "2"}, false},
		"beside a leader that never served": {companions{run + 1: true}, []string{"1", "2"}, false},
	} {
		o := smallGroup()
		o.ledger = last.ledger.after(&Command{Kind: &Command_Begin{&Reign{Term: 9, Index: 8, KnowsZones: true}}})
		o.takeOver(c.companions)
		for name := range o.stores {
			o.lost(name, errBroken)
		}
		for _, name := range c.up {
			check(o.judge(name, &api.TailStanding{Committed: last.committed(5)}, 9, 0))
			o.claimed(name, true)
			o.acked(name, &api.TailAck{Held: 9})
		}
		if got := o.inOffice() && o.stalled() == nil && o.advance() == 9; got != c.want {
			t.Errorf("%s it goes on: %t (%v)", name, got, o.stalled())
		}
	}
}

func TestOnlyAVoterThatHasCaughtUpHasCompanions(t *testing.T) {
	for name, change := range map[string]func(*replica.Status){
		"":          func(*replica.Status) {},
		"old reign": func(s *replica.Status) { s.Term++ },
		"no leader": func(s *replica.Status) { s.Leader = "" },
		"waiting":   func(s *replica.Status) { s.Waiting = "for the other" },
		"learner":   func(s *replica.Status) { s.Members[1].Voter = false },
		"behind":    func(s *replica.Status) { s.Members[1].Behind = true },
	} {
		s := replica.Status{ID: 2, Term: 5, Leader: "a", Members: []replica.Member{{ID: 1, Voter: true}, {ID: 2, Voter: true}}}
		if change(&s); votesIn(s, 5) != (name == "") {
			t.Errorf("%q is judged wrongly", name)
		}
	}
}
