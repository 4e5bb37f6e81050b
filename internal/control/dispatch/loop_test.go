package dispatch_test

import (
	"crypto/sha256"
	"fmt"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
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

func TestBindingsShareSignaturesOnlyIfTheRelayHasRoom(t *testing.T) {
	const pilots = 40
	check := func(t *testing.T, room int64, shared bool) {
		g := start(t, nil)
		g.register("f")
		(&teller{g: g, client: g.cache()}).tell(&api.TellRequest{Reset_: true, Files: []uint64{1}, Parts: []uint64{1<<64 - 1}})
		relay, push := api.NewDispatchClient(g.relay.Control, dial.MatchmakerURL), &api.PushRequest{RelaySession: "another"}
		var tasks []uint64
		for i := range pilots {
			name := fmt.Sprint("p", i)
			tasks = append(tasks, g.submit(1, 1))
			push.Asks = append(push.Asks, &api.Ask{Pilot: g.Session(name, "r0"), Request: g.pilot(name).request(&api.SyncRequest{})})
		}
		must(relay.Push(t.Context(), push))
		for _, task := range tasks {
			g.eventually("the job is bound", func() bool { return g.job(task).State == queue.Running })
		}
		g.eventually("every answer waits", func() bool { return g.WaitingAnswers(t.Context()) == pilots })
		pull := &api.PullRequest{RelaySession: "another", Line: 1, MaxBytes: room, HoldS: 10}
		pull.Generation = must(relay.Pull(t.Context(), pull)).GetGeneration()
		answers, signatures := must(relay.Pull(t.Context(), pull)).GetAnswers(), map[string]bool{}
		for _, a := range answers {
			b := a.GetResponse().GetBindings()[0]
			must(g.Keyring().Verify(auth.Data, b.GetInputs()[0].GetCapability()))
			must(g.Keyring().Verify(auth.Data, b.GetCheckpointCapability()))
			output := must(g.Keyring().Verify(auth.Store, b.GetOutputCapability()))
			if path := len(output.GetProof().GetPath()); shared && len(signatures) == 0 && path != 6*sha256.Size { // bug 8881
				t.Errorf("the first path has %d bytes, and so no random sibling", path)
			}
			if signatures[string(output.GetProof().GetSignature())] = true; output.GetWriteObject() != api.AttemptObject(b.GetId()) {
				t.Errorf("%v may write %q", b.GetId(), output.GetWriteObject())
			}
		}
		if len(answers) != pilots || (len(signatures) < pilots) != shared {
			t.Errorf("with room for %d bytes, %d bindings have %d signatures", room, len(answers), len(signatures))
		}
	}
	t.Run("wide", func(t *testing.T) { check(t, dial.MostBatch, true) })
	t.Run("thin", func(t *testing.T) { check(t, 100_000, false) })
}

// Bug 8882.
func TestAPullOfJobsWithSecondInputsKeepsToItsRoom(t *testing.T) {
	const pilots, files, room = 20, 100, 100_000
	g := start(t, nil)
	paths, with, tell := []string{}, &queue.Common{Name: "model"}, &api.TellRequest{Reset_: true}
	for i := range uint64(files) {
		paths, with.Files, with.Sizes = append(paths, fmt.Sprint(1000+i)), append(with.Files, i+1), append(with.Sizes, 1)
		tell.Files, tell.Parts = append(tell.Files, i+1), append(tell.Parts, 1<<64-1)
	}
	g.register(paths...)
	(&teller{g: g, client: g.cache()}).tell(tell)
	relay, push := api.NewDispatchClient(g.relay.Control, dial.MatchmakerURL), &api.PushRequest{RelaySession: "another"}
	for i := range pilots {
		name, spec := fmt.Sprint("p", i), &api.TaskSpec{Program: &api.Program{Command: []string{"true"}}}
		g.command(&queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{
			Info: &queue.Info{User: "ada", Spec: spec, Span: 1, Total: 1, With: []*queue.Common{with}}, Seal: &queue.Seal{},
		}}})
		push.Asks = append(push.Asks, &api.Ask{Pilot: g.Session(name, "r0"), Request: g.pilot(name).request(&api.SyncRequest{})})
	}
	must(relay.Push(t.Context(), push))
	for task := range uint64(pilots) {
		g.eventually("the job is bound", func() bool { return g.job(task+1).State == queue.Running })
	}
	g.eventually("every answer waits", func() bool { return g.WaitingAnswers(t.Context()) == pilots })
	pull := &api.PullRequest{RelaySession: "another", Line: 1, MaxBytes: room, HoldS: 10}
	pull.Generation = must(relay.Pull(t.Context(), pull)).GetGeneration()
	resp := must(relay.Pull(t.Context(), pull))
	if size, last := proto.Size(resp), proto.Size(resp.GetAnswers()[len(resp.GetAnswers())-1]); size-last > room || size < room/2 {
		t.Errorf("with room for %d bytes, it has %d in %d answers", room, size, len(resp.GetAnswers()))
	}
}
