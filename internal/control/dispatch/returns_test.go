package dispatch_test

import (
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
)

func handoutOf(task, random uint64, outcome api.Outcome, savedS float64) *api.Report {
	return &api.Report{Id: api.NewHandout(&api.AttemptID{Task: task, Attempt: 1}, random), Outcome: outcome, Usage: &api.Usage{SavedS: savedS, Saves: uint32(savedS)}}
}

func (g *grid) returnFrom(region string, reports ...*api.Report) []api.ReturnResponse_Verdict {
	req := &api.ReturnRequest{}
	for _, r := range reports {
		req.Sightings = append(req.Sightings, &api.Sighting{Report: r, Incarnation: 99, Pilot: g.Session("gone", region)})
	}
	return must(api.NewStocksClient(g.relay.Control, dial.MatchmakerURL).Return(g.t.Context(), req)).GetVerdicts()
}

func looksAt(b *api.Binding, handout *api.Report) bool {
	return slices.ContainsFunc(b.GetResume(), func(r *api.Resume) bool { return r.GetHandout() == handout.GetId().GetHandout() })
}

func TestAJobWaitsForTheVerdictOnItsLastHandout(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 600})
	task := g.submit(1)
	g.handOut(task)
	g.returnFrom("r0", handoutOf(task, 1, api.Outcome_OUTCOME_RECLAIMED, 10), handoutOf(task, 2, api.Outcome_OUTCOME_LOST, 109))
	if later := g.submit(1); g.pilot("p").take().GetId().GetTask() != later {
		t.Error("the job was bound with only its first handout's saves")
	}
}

func TestAJobLooksAtTheSavesOfAHandoutWhoseProgressWasForgotten(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 2})
	task := g.submit(1)
	g.handOut(task)
	first, second := handoutOf(task, 1, api.Outcome_OUTCOME_RECLAIMED, 10), handoutOf(task, 2, api.Outcome_OUTCOME_LOST, 0)
	g.eventually("both are logged", func() bool { return g.returnFrom("r0", first, second)[1] == api.ReturnResponse_VERDICT_SETTLED })
	if b := g.pilot("p").take(); !looksAt(b, first) || !looksAt(b, second) {
		t.Errorf("it resumes from %v", b.GetResume())
	}
}

func TestAnAttemptGivesWayToTheSavesOfAHandoutThatWasFarAhead(t *testing.T) {
	g := start(t, nil)
	task, p := g.submit(1), g.pilot("p")
	g.handOut(task)
	b := p.take()
	if g.returnFrom("r0", handoutOf(task, 1, api.Outcome_OUTCOME_RECLAIMED, 1)); len(p.sync(holding(b)).GetStop()) > 0 {
		t.Fatal("it was stopped for a second's work")
	}
	ahead := handoutOf(task, 2, api.Outcome_OUTCOME_RECLAIMED, 7200)
	g.returnFrom("r0", ahead)
	next := p.until("it is bound again", holding(b), func(r *api.SyncResponse) bool { return len(r.GetBindings()) > 0 }).GetBindings()[0]
	if g.returnFrom("r0", ahead); !looksAt(next, ahead) {
		t.Errorf("it resumes from %v", next.GetResume())
	}
	p.succeed(next, "a", "b")
	g.expectCommitted(task, 2)
}

func TestALostHandoutOfARelaysFormerRegionIsSettled(t *testing.T) {
	g := start(t, nil)
	task, p := g.submit(1), g.pilot("p")
	if v := g.returnFrom("former", handoutOf(task, 1, api.Outcome_OUTCOME_LOST, 0)); v[0] != api.ReturnResponse_VERDICT_SETTLED {
		t.Fatalf("the verdict is %v", v)
	}
	p.succeed(p.take(), "a", "b")
}
