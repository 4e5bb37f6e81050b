package dispatch_test

import (
	"testing"

	"example.org/tess/api"
)

func TestAnAttemptGivesWayToTheOneThatItReplacedIfThatRanOnFarAhead(t *testing.T) {
	for name, c := range map[string]struct {
		own, other *api.Usage
		stopped    bool
	}{
		"hours ahead":                      {&api.Usage{SavedS: 600}, &api.Usage{SavedS: 7200}, true},
		"longer, perhaps for being slower": {&api.Usage{SavedS: 4000, WallS: 4000}, &api.Usage{SavedS: 7200}, false},
		"seconds ahead":                    {&api.Usage{SavedS: 600}, &api.Usage{SavedS: 610}, false},
		"steps ahead, in less time":        {&api.Usage{SavedS: 7200, NextStep: 2}, &api.Usage{SavedS: 6000, NextStep: 6}, true},
		"steps behind, in longer time":     {&api.Usage{SavedS: 600, NextStep: 6}, &api.Usage{SavedS: 7200, NextStep: 2}, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := start(t, &api.Settings{LeaseS: 600})
			task, p := g.submit(1), g.pilot("p")
			first := p.take()
			p.until("the first is given up", &api.SyncRequest{Reports: []*api.Report{{Id: first.GetId(), Outcome: api.Outcome_OUTCOME_RECLAIMED}}},
				func(r *api.SyncResponse) bool { return len(r.GetSettled()) > 0 })
			second := p.take()
			both := &api.SyncRequest{Reports: []*api.Report{{Id: first.GetId(), Outcome: api.Outcome_OUTCOME_RECLAIMED, Usage: c.other}}, Held: []*api.Held{{Id: second.GetId(), Usage: c.own}}}
			asked := p.seq
			p.until("both are heard of", both, func(r *api.SyncResponse) bool { return r.GetSeq() > asked })
			if c.stopped {
				g.eventually("the second is stopped", func() bool { return g.job(task).Earlier[1].GetAttempt().GetCause() == api.Cause_CAUSE_OUTRUN })
				return
			}
			p.succeed(second, "a", "b")
			g.expectCommitted(task, 2)
		})
	}
}

func TestAnAttemptThatGaveUpOnItsSaveIsStoppedWhenTheCachesAreBack(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 8})
	cache, task, p := g.cache(), g.submit(1), g.pilot("p")
	saved := &api.Report{Id: p.take().GetId(), Outcome: api.Outcome_OUTCOME_RECLAIMED, Usage: &api.Usage{Saves: 9, SavedS: 7200}}
	second := p.until("it is bound again", &api.SyncRequest{Reports: []*api.Report{saved}}, func(r *api.SyncResponse) bool { return len(r.GetBindings()) > 0 }).GetBindings()[0]
	req := &api.SyncRequest{Reports: []*api.Report{saved}} // which has each request answered
	for _, held := range []*api.Held{{Id: second.GetId(), LoadsSave: true}, {Id: second.GetId(), Usage: &api.Usage{SavedS: 1}}} {
		req.Held = []*api.Held{held}
		asked := p.seq
		p.until("it is heard of", req, func(r *api.SyncResponse) bool { return r.GetSeq() > asked })
	}
	if !g.job(task).Earlier[1].Live() {
		t.Fatal("it was stopped while the cache was away")
	}
	p.until("it is stopped", req, func(*api.SyncResponse) bool {
		must(cache.Tell(t.Context(), &api.TellRequest{Incarnation: 1, Seq: 1, Reset_: true}))
		return g.job(task).Earlier[1].GetAttempt().GetCause() == api.Cause_CAUSE_OUTRUN
	})
}

func TestTheNextAttemptIsToldOfTheSaveThatTheLastWasStoppedFor(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 600})
	g.submit(1)
	p := g.pilot("p")
	first := &api.Report{Id: p.take().GetId(), Outcome: api.Outcome_OUTCOME_RECLAIMED, Usage: &api.Usage{Saves: 1, SavedS: 1}}
	req := &api.SyncRequest{Reports: []*api.Report{first}}
	bound := func(attempt uint32) *api.Binding {
		return p.until("it is bound again", req, func(r *api.SyncResponse) bool {
			return len(r.GetBindings()) > 0 && r.GetBindings()[0].GetId().GetAttempt() == attempt
		}).GetBindings()[0]
	}
	req.Held = []*api.Held{{Id: bound(2).GetId(), Usage: &api.Usage{SavedS: 2}}}
	first.Usage = &api.Usage{Saves: 24, SavedS: 7200}
	if resume := bound(3).GetResume(); resume[len(resume)-1].GetSavedS() < 7200 {
		t.Errorf("it does not know of that save, so it does not wait for slow caches: %v", resume)
	}
}

func TestAnAttemptThatFoundNoSaveIsStoppedWhileItWaitsForItsInputs(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 600})
	g.submit(1)
	p := g.pilot("p")
	first := &api.Report{Id: p.take().GetId(), Outcome: api.Outcome_OUTCOME_RECLAIMED}
	req := &api.SyncRequest{Reports: []*api.Report{first}}
	second := p.until("it is bound again", req, func(r *api.SyncResponse) bool { return len(r.GetBindings()) > 0 }).GetBindings()[0]
	req.Held = []*api.Held{{Id: second.GetId(), LoadsSave: true, Usage: &api.Usage{WallS: 60, StalledS: 60}}}
	p.until("it is heard to load", req, func(r *api.SyncResponse) bool { return len(r.GetBindings()) == 0 && len(r.GetSettled()) > 0 })
	req.Held[0].LoadsSave, first.Usage = false, &api.Usage{Saves: 24, SavedS: 7200}
	p.until("it is stopped", req, func(r *api.SyncResponse) bool { return len(r.GetStop()) > 0 })
}
