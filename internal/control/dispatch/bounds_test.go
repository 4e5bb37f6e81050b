package dispatch_test

import (
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/dial"
)

func TestAForgottenTaskIsFoundAndOfferedAgain(t *testing.T) {
	g := start(t, nil)
	g.bugs["tess_dispatch_stranded_total"] = 1
	p := g.pilot("p")
	first := g.submit(1)
	b := p.take()
	task := g.submit(1)
	g.eventually("the scheduler forgets the job", func() bool { return g.ForgetWaiting(t.Context(), task) })
	p.succeed(b, "a", "b")
	g.expectCommitted(first, 1)
	if b := p.take(); b.Id.Task != task {
		t.Errorf("the pilot got %v", b.Id)
	}
}

func TestAfterAPanicTheDispatcherStartsAgainAndSaysSo(t *testing.T) {
	g := start(t, nil)
	g.bugs["tess_dispatch_panics_total"] = 1
	p := g.pilot("p")
	g.submit(1)
	b := p.take()
	g.Crash(t.Context())
	g.eventually("the crash is a problem", func() bool { return strings.Contains(g.problems(), "on purpose") })
	p.succeed(b, "a", "b")
	g.expectCommitted(b.Id.Task, 1)
}

func TestALoggedJobWhoseSizesOverflowFailsAlone(t *testing.T) {
	g := start(t, nil)
	g.register("huge")
	task := g.submitJobs(&queue.Plan{Files: slices.Repeat([]uint64{1}, 8200), Sizes: slices.Repeat([]int64{1 << 50}, 8200)})
	other := g.submit(1)
	if b := g.pilot("p").take(); b.Id.Task != other {
		t.Errorf("the pilot got %v", b.Id)
	}
	g.eventually("the job fails", func() bool { return strings.Contains(g.job(task).Reason, "add up to more than") })
}

// Together the reports are past the log's limit even after each has been made to fit, and they come in one push.
func TestLargeReportsThatComeTogetherAllCommit(t *testing.T) {
	const jobs, skipped = 40, 300
	g := start(t, &api.Settings{Policy: "warm-first"}) // which binds each job whole
	g.register("f")
	c := &teller{g: g, client: g.cache()}
	c.tell(&api.TellRequest{Reset_: true, Files: []uint64{1}, Parts: []uint64{1<<64 - 1}})
	push := &api.PushRequest{RelaySession: "another"}
	var tasks []uint64
	for i := range jobs {
		tasks = append(tasks, g.submitJobs(&queue.Plan{Files: slices.Repeat([]uint64{1}, skipped+1), Sizes: make([]int64, skipped+1)}))
		name := strings.Repeat("p", i+1)
		p := g.pilot(name)
		report := g.success(p.take())
		for step := range uint32(skipped) {
			report.Skipped = append(report.Skipped, &api.Skipped{Step: step, EndStep: step + 1, Inputs: []string{strings.Repeat("x", 4000)}, Reason: "bad"})
		}
		push.Asks = append(push.Asks, &api.Ask{
			Pilot: g.Session(name, "r0"), Request: p.request(&api.SyncRequest{Reports: []*api.Report{report}, Leaving: true}),
		})
	}
	must(api.NewDispatchClient(g.relay.Control, dial.MatchmakerURL).Push(t.Context(), push))
	for _, task := range tasks {
		g.eventually("the job commits", func() bool { return g.job(task).State == queue.Committed })
		if n := g.progress(task).GetSkipped(); n != skipped {
			t.Fatalf("task %d counts %d skipped steps", task, n)
		}
	}
}
