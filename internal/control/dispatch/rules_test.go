package dispatch_test

import (
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/auth"
)

func TestAnOldTaskWhoseMeaningIsUnknownIsHeldUntilItsOwnerChooses(t *testing.T) {
	g := start(t, nil)
	script := func(text string) uint64 {
		return g.submitProgram(&api.Program{Command: []string{"sh", "-c", text}}, "ada", 1)
	}
	unknown, same := script("echo ${job}"), script("echo {job}")
	p := g.pilot("p")
	if b := p.take(); b.GetId().GetTask() != same {
		t.Fatalf("task %d was bound", b.GetId().GetTask())
	} else {
		p.succeed(b, "store-a", "store-b")
	}
	release := func(settles bool) {
		g.eventually("the task is held", func() bool { return strings.Contains(g.job(unknown).Reason, "release 0.4") })
		g.command(&queue.Command{Kind: &queue.Command_Control{Control: &queue.Control{Action: queue.Control_ACTION_RELEASE, Task: unknown, SettlesRules: settles}}})
	}
	g.eventually("the task is held", func() bool { return g.job(unknown).State == queue.Held })
	g.control(queue.Control_ACTION_RELEASE, unknown, 0)
	release(false)
	release(true)
	if b := p.take(); b.GetId().GetTask() != unknown || !slices.Contains(b.GetNeeds().GetTags(), api.PacksTag) {
		t.Errorf("after its release the pilot got %v", b)
	}
}

func TestAPilotFromBeforeRelease09IsDismissedAndNamed(t *testing.T) {
	g := start(t, nil)
	task, p := g.submit(1), g.pilot("old")
	p.tags = []string{api.EntriesTag, api.PacksTag, api.SafeguardsTag, api.NightsTag, api.MendedTag}
	p.until("it is dismissed", &api.SyncRequest{}, (*api.SyncResponse).GetDismissed)
	state, err := g.Live(t.Context())
	if err != nil || !g.job(task).Waiting || !strings.Contains(state.GetSites()[0].GetProblem(), "pilot old is of a release before 0.9.0") {
		t.Errorf("the job is %s, and the sites are %v: %v", g.job(task).State, state.GetSites(), err)
	}
}

// A factory pauses only for pilots that never join.
func TestAPilotThatIsTooOldHasNotJoinedForItsFactory(t *testing.T) {
	g := start(t, nil)
	joined := func() []string {
		answer := must(g.Offer(auth.WithCaller(t.Context(), &api.Claims{Site: "s0"}), &api.OfferRequest{
			Factory: "f", Lendable: 1, CycleS: 60, Machine: &api.Machine{Total: &api.Resources{Cores: 1}}}))
		return slices.Concat(answer.GetConnected(), answer.GetLeft())
	}
	joined()
	old := g.pilot("f-old")
	old.tags = []string{api.EntriesTag, api.PacksTag, api.SafeguardsTag, api.NightsTag, api.MendedTag}
	old.until("it is dismissed", &api.SyncRequest{}, (*api.SyncResponse).GetDismissed)
	g.submit(1)
	g.pilot("f-new").take()
	if got := joined(); !slices.Equal(got, []string{"f-new"}) {
		t.Errorf("the factory is told that %v have joined", got)
	}
}
