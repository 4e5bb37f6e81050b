package dispatch_test

import (
	"testing"

	"example.org/tess/api"
)

// The same pilot asks again. A relay may bring an old request of its to the new leader, and a second pilot would then get the second job.
func TestFairShareSurvivesAnElection(t *testing.T) {
	g := start(t, &api.Settings{Policy: "blind"}) // the planner orders so short a queue by length
	g.submitAs("heavy", 1)
	p := g.pilot("p")
	left := &api.SyncRequest{Leaving: true, Reports: []*api.Report{
		{Id: p.take().Id, Outcome: api.Outcome_OUTCOME_INPUT_UNAVAILABLE, Usage: &api.Usage{WallS: 3600}},
	}}
	p.until("the report is settled", left, func(r *api.SyncResponse) bool { return len(r.Settled) > 0 })

	g.depose()
	g.submitAs("heavy", 1) // among equals, the earlier user goes first
	light := g.submitAs("light", 1)
	g.elect()
	if b := p.take(); b.Id.Task != light {
		t.Errorf("%s went first after using an hour", b.User)
	}
}
