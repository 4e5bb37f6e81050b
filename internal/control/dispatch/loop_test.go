package dispatch_test

import (
	"sync/atomic"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func TestATaskThatNamesSitesEnrolsNoPilotAgain(t *testing.T) {
	g := start(t, nil)
	var removals atomic.Int64
	g.depose()
	g.CountRemovals(&removals)
	g.elect()
	submitAt := func(sites ...string) uint64 {
		spec := &api.TaskSpec{Program: &api.Program{Command: []string{"true"}}, Needs: &api.Needs{Tags: []string{api.SitesTag(sites)}}}
		return g.command(&queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{
			Info: &queue.Info{User: "ada", Spec: spec, Span: 1, Total: 1}, Seal: &queue.Seal{},
		}}}).ID
	}
	p := g.pilot("p")
	p.tags = append(p.tags, api.SitesTag([]string{"other"}), api.SitesTag([]string{"far", "other"})) // which nobody believes
	g.submit(1)
	b := p.take()
	submitAt("other")
	submitAt("far", "other")
	for _, sites := range [][]string{{"s0"}, {"other", "s0"}} {
		task := submitAt(sites...)
		if bound := p.succeed(b, "a", "b").GetBindings(); len(bound) > 0 {
			b = bound[0]
		} else {
			b = p.take()
		}
		if b.Id.Task != task {
			t.Fatalf("the pilot got %v, and task %d is for %v", b.Id, task, sites)
		}
	}
	if removals.Load() > 0 {
		t.Errorf("the scheduler was told %d times that the pilot had gone", removals.Load())
	}
}

func TestTheLoopTellsWhichTurnItIsIn(t *testing.T) {
	g := start(t, nil)
	var none, first, second [2]uint64
	g.eventually("the loop runs", func() bool { g.InTurn(t.Context(), func() { first = g.Turn() }); return first != none })
	g.InTurn(t.Context(), func() { second = g.Turn() })
	if second == none || second == first {
		t.Errorf("two turns are called %v and %v", first, second)
	}
	g.eventually("it is between turns", func() bool { return g.Turn() == none })
}
