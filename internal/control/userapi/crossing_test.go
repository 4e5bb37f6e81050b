package userapi

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/control/replica/replicatest"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestARetryThatCrossesAStartLeavesEachJobInOnePlace(t *testing.T) {
	ctx, g, q := t.Context(), nodetest.New(t, nil), queue.New()
	var planned func() // is called once, between the planning of a request and its logging
	svc := New(Config{
		Node: g.Matchmaker, Queue: q, Directory: g.Directory, Log: replicatest.Start(t, map[byte]replica.Machine{queue.Tag: q}),
		Known: func(addition uint32) bool {
			if fn := planned; fn != nil && addition == queue.Chains {
				planned = nil
				fn()
			}
			return true
		},
	})
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	program := &api.Program{Command: []string{"true"}}
	first, err := svc.Submit(ctx, &api.SubmitRequest{Spec: &api.TaskSpec{Program: program, Count: 1}})
	check(err)
	second, err := svc.Submit(ctx, &api.SubmitRequest{Spec: &api.TaskSpec{Program: program, InputTasks: []uint64{first.GetTask()}}})
	check(err)
	task := second.GetTask()
	chain := func(look func(queue.Chain)) {
		check(svc.Log.View(func(r pebble.Reader) error {
			c, err := queue.ReadChain(r, task)
			if err == nil {
				look(c)
			}
			return err
		}))
	}
	start := &draft{}
	chain(func(c queue.Chain) { start.info = proto.CloneOf(c[0].Info) })
	start.info.Span, start.info.Total = 0, 0
	for job := range uint32(4) {
		check(start.add(&queue.Plan{Job: job}))
	}
	_, err = svc.Control(ctx, &api.ControlRequest{Action: "hold", Task: task})
	check(err)

	crossed := false
	planned = func() { crossed = true; _ = svc.logStart(context.WithoutCancel(ctx), task, start) } // it may be put off
	_, err = svc.retry(ctx, &api.ControlRequest{Action: "retry", Task: task, Needs: &api.Needs{TimeS: 60}})
	check(err)
	chain(func(c queue.Chain) {
		if old := c[0].Progress; !crossed || c[1].Info.GetUnplanned() && old.GetHeld()+old.GetWaiting()+old.GetBlocked() > 0 {
			t.Errorf("the retry stands for all the jobs, and the task still has %v; crossed: %t", old, crossed)
		}
	})
}
