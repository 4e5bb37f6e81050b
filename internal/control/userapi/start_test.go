package userapi

import (
	"context"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/control/replica/replicatest"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

func newService(t *testing.T) *Service {
	g, q := nodetest.New(t, nil), queue.New()
	return New(Config{
		Node: g.Matchmaker, Queue: q, Directory: g.Directory, Log: replicatest.Start(t, map[byte]replica.Machine{queue.Tag: q}),
		Known: func(uint32) bool { return true },
	})
}

func TestAStartThatIsTooLargeForTheLogFailsItsTask(t *testing.T) {
	svc := newService(t)
	propose := func(c *queue.Command) uint64 {
		result, err := svc.front.Propose(t.Context(), c)
		if err != nil {
			t.Fatal(err)
		}
		return result.ID
	}
	submit := func(inherited *api.Lineage, awaits ...uint64) uint64 {
		info := &queue.Info{Span: 1, Total: 1, Awaits: awaits, Spec: &api.TaskSpec{Program: &api.Program{Command: []string{"true"}}}}
		return propose(&queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{Info: info, Seal: &queue.Seal{}, Inherited: inherited, MaxQueued: 9}}})
	}
	done := func(lineageBytes int) uint64 {
		task := submit(&api.Lineage{LeftOut: []*api.Omission{{Task: uint64(lineageBytes), Reason: strings.Repeat("x", lineageBytes)}}})
		id := &api.AttemptID{Task: task, Attempt: 1}
		propose(&queue.Command{Kind: &queue.Command_Batch{Batch: &queue.Batch{Ops: []*queue.Op{
			{Bind: &queue.Run{Attempt: &api.Attempt{Id: id}}},
			{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: &api.Stored{Object: api.AttemptObject(id)}}},
		}}}})
		return task
	}
	task := submit(nil, done(maxLeftOutBytes-100), done(replica.MaxCommand-1<<20))
	if err := svc.start(t.Context(), task); err != nil {
		t.Fatalf("the start will be tried again: %v", err)
	}
	err := svc.Log.View(func(r pebble.Reader) error {
		chain, err := queue.ReadChain(r, task)
		if err != nil {
			return err
		}
		job, err := chain.Job(0)
		if err == nil && (job.State != queue.Failed || !strings.Contains(job.Reason, "too large for the log")) {
			t.Errorf("its job is %s: %s", job.State, job.Reason)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestACancelInterruptsAStart(t *testing.T) {
	svc := newService(t)
	program := &api.Program{Command: []string{"true"}}
	for _, spec := range []*api.TaskSpec{{Program: program, Count: 1}, {Program: program, InputTasks: []uint64{1}}, {Program: program, InputTasks: []uint64{1}}} {
		if _, err := svc.Submit(t.Context(), &api.SubmitRequest{Spec: spec}); err != nil {
			t.Fatal(err)
		}
	}
	during := func(action string, task uint64) context.Context {
		ctx, stop := svc.whileOpen(t.Context(), task)
		t.Cleanup(stop)
		if _, err := svc.Control(t.Context(), &api.ControlRequest{Action: action, Task: task}); err != nil {
			t.Fatal(err)
		}
		return ctx
	}
	held, cancelled := during("hold", 2), during("cancel", 3)
	waittest.Until(t, "the start is interrupted", func() bool { return cancelled.Err() != nil })
	if held.Err() != nil {
		t.Error("a hold interrupted one too")
	}
}
