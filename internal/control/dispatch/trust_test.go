package dispatch_test

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func TestTheWorkOfAPilotThatCannotIsolateIsPersonal(t *testing.T) {
	g := start(t, nil)
	handout, task, p := g.stocked(), g.submit(1), g.pilot("p")
	tasks := []uint64{handout.GetId().GetTask(), task}
	g.eventually("both are in the log", func() bool {
		req := p.request(p.success(handout, "a", "b"))
		req.Machine.OneUser, req.User = true, "ada"
		must(p.client.Sync(t.Context(), req))
		return len(g.job(tasks[0]).Earlier) > 0 && len(g.job(tasks[1]).Earlier) > 0
	})
	for _, task := range tasks {
		if run := g.job(task).Earlier[0]; !run.GetPersonal() {
			t.Errorf("others may reuse %v", run)
		}
	}
}

func TestADeadPilotsJobIsStillOfferedAfterItsTaskIsReadAfresh(t *testing.T) {
	g := start(t, nil)
	task := g.submit(1)
	onDead := &queue.Run{Incarnation: 99, Attempt: &api.Attempt{Id: &api.AttemptID{Task: task, Attempt: 1}, Pilot: "dead", Site: "s0", Region: "r0"}}
	g.command(&queue.Command{Kind: &queue.Command_Batch{Batch: &queue.Batch{Ops: []*queue.Op{{Bind: onDead}}}}})
	g.eventually("its lease has ended", func() bool { return g.Expire(t.Context(), 99) })
	g.command(&queue.Command{Kind: &queue.Command_Control{Control: &queue.Control{Action: queue.Control_ACTION_PRIORITISE, Task: task, Priority: 1}}})
	if b := g.pilot("p").take(); b.GetId().GetAttempt() != 2 {
		t.Errorf("it got %v", b.GetId())
	}
}
