package userapi

import (
	"errors"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/control/replica/replicatest"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestGPUsAreRefusedUntilEveryMatchmakerKnowsThem(t *testing.T) {
	ctx, g, q, upgraded := t.Context(), nodetest.New(t, nil), queue.New(), false
	svc := New(Config{
		Node: g.Matchmaker, Queue: q, Directory: g.Directory, Log: replicatest.Start(t, map[byte]replica.Machine{queue.Tag: q}),
		Known: func(feature uint32) bool { return upgraded || feature < queue.Nights },
	})
	program, needs := &api.Program{Command: []string{"true"}}, &api.Needs{Resources: &api.Resources{Gpus: 1}}
	plain, err := svc.Submit(ctx, &api.SubmitRequest{Spec: &api.TaskSpec{Program: program, Count: 1}})
	if err != nil {
		t.Fatal(err)
	}
	oneJob := &api.TaskSpec{Program: program, Jobs: []*api.JobSpec{{}, {Needs: needs}}}
	for _, spec := range []*api.TaskSpec{
		oneJob, {Program: program, Needs: needs, Count: 1}, {Program: program, Needs: needs, InputTasks: []uint64{plain.GetTask()}},
	} {
		if _, err := svc.Submit(ctx, &api.SubmitRequest{Spec: spec}); !errors.Is(err, frontend.ErrUpgrading) {
			t.Errorf("%v: %v", spec, err)
		}
	}
	if _, err := svc.Control(ctx, &api.ControlRequest{Action: "cancel", Task: plain.GetTask()}); err != nil {
		t.Fatal(err)
	}
	if _, err := svc.Control(ctx, &api.ControlRequest{Action: "retry", Task: plain.GetTask(), Cancelled: true, Needs: needs}); !errors.Is(err, frontend.ErrUpgrading) {
		t.Errorf("a retry: %v", err)
	}
	upgraded = true
	if _, err := svc.Submit(ctx, &api.SubmitRequest{Spec: oneJob}); err != nil || q.Needed() != queue.Nights {
		t.Errorf("once all know them: %v, and the records need addition %d", err, q.Needed())
	}
}
