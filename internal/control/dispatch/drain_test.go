package dispatch_test

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func (g *grid) submitAt(site string, program *api.Program) uint64 {
	spec := &api.TaskSpec{Program: program, Needs: &api.Needs{Resources: &api.Resources{Cores: 1}, Tags: []string{api.SitesTag([]string{site})}}}
	return g.command(&queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{
		Info: &queue.Info{User: "ada", Spec: spec, Span: 2, Total: 2}, Seal: &queue.Seal{}, MaxQueued: 100, MaxQueuedPerUser: 100,
	}}}).ID
}

func TestADrainedSiteFinishesOnlyTheJobsThatItHasBegun(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 8})
	must(g.Registry.DrainSite(t.Context(), &api.DrainSiteRequest{Name: "s0"}))
	g.Settle(g.relay)
	g.depose()
	id := &api.AttemptID{Task: g.submitAt("s0", &api.Program{Command: []string{"true"}, Slices: 2}), Job: 1, Attempt: 1}
	cut := []*queue.Op{{Bind: &queue.Run{Attempt: &api.Attempt{Id: id, Region: "r0", EndStep: 1, Steps: 2}}}, {Undo: id}}
	g.command(&queue.Command{Kind: &queue.Command_Batch{Batch: &queue.Batch{Ops: cut}}})
	g.elect()
	p := g.pilot("p")
	for range 3 { // two pieces and their merge
		b := p.take()
		if b.GetId().GetJob() != id.GetJob() {
			t.Fatalf("%v has begun", b.GetId())
		}
		p.tell(g.success(b))
	}
	if runs := g.job(id.GetTask()).Earlier; len(runs) > 0 {
		t.Errorf("the other job has had %v", runs)
	}
}

func TestADrainedSiteFinishesAJobThatOnlyItsMachinesFit(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 2})
	must(g.Registry.DrainSite(t.Context(), &api.DrainSiteRequest{Name: "s0"}))
	g.Settle(g.relay)
	g.depose()
	spec := &api.TaskSpec{Program: &api.Program{Command: []string{"true"}, Slices: 2}, Needs: &api.Needs{Resources: &api.Resources{Cores: 1}}}
	id := &api.AttemptID{Job: 1, Attempt: 1, Task: g.command(&queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{
		Info: &queue.Info{User: "ada", Spec: spec, Span: 2, Total: 2}, Seal: &queue.Seal{}, MaxQueued: 100, MaxQueuedPerUser: 100,
	}}}).ID}
	cut := []*queue.Op{{Bind: &queue.Run{Attempt: &api.Attempt{Id: id, Region: "r0", Site: "s0", EndStep: 1, Steps: 2}}}, {Undo: id}}
	g.command(&queue.Command{Kind: &queue.Command_Batch{Batch: &queue.Batch{Ops: cut}}})
	g.elect()
	p := g.pilot("p")
	for range 3 { // two pieces and their merge
		b := p.take()
		if b.GetId().GetJob() != id.GetJob() {
			t.Fatalf("%v has begun", b.GetId())
		}
		p.tell(g.success(b))
	}
}
