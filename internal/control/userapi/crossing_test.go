package userapi

import (
	"bytes"
	"context"
	"errors"
	"runtime/debug"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/control/replica/replicatest"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestARetryThatCrossesAStartLeavesEachJobInOnePlace(t *testing.T) {
	ctx, g, q := t.Context(), nodetest.New(t, nil), queue.New()
	var planned func() // is called once, between the planning of a request and its logging
	svc := New(Config{
		Node: g.Matchmaker, Queue: q, Log: replicatest.Start(t, map[byte]replica.Machine{queue.Tag: q}), Known: func(uint32) bool { return true },
		Directory: func() *api.Directory {
			if fn := planned; fn != nil && bytes.Contains(debug.Stack(), []byte("checkSites")) {
				planned = nil
				fn()
			}
			return g.Directory()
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
	_, err = svc.retry(ctx, &api.ControlRequest{Action: "retry", Task: task, Needs: &api.Needs{TimeS: 60, Tags: []string{api.SitesTag([]string{"s0"})}}})
	check(err)
	chain(func(c queue.Chain) {
		if old := c[0].Progress; !crossed || c[1].Info.GetUnplanned() && old.GetHeld()+old.GetWaiting()+old.GetBlocked() > 0 {
			t.Errorf("the retry stands for all the jobs, and the task still has %v; crossed: %t", old, crossed)
		}
	})
}

func TestAHoldWaitsForARetryThatIsBeingPlanned(t *testing.T) {
	g, q := nodetest.New(t, nil), queue.New()
	svc := New(Config{
		Node: g.Matchmaker, Queue: q, Directory: g.Directory, Log: replicatest.Start(t, map[byte]replica.Machine{queue.Tag: q}),
		Known: func(uint32) bool { return true },
	})
	sent, err := svc.Submit(t.Context(), &api.SubmitRequest{Spec: &api.TaskSpec{Program: &api.Program{Command: []string{"true"}}, Count: 1}})
	if err != nil {
		t.Fatal(err)
	}
	for _, action := range []string{"hold", "release"} {
		req := &api.ControlRequest{Action: action, Task: sent.GetTask()}
		_, _, unlock, err := svc.lockRetries(t.Context(), sent.GetTask())
		if err != nil {
			t.Fatal(err)
		}
		brief, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		if _, err := svc.Control(brief, req); err == nil {
			t.Errorf("a %s was confirmed, which the retry would not see", action)
		}
		cancel()
		unlock()
		if done, err := svc.Control(t.Context(), req); err != nil || done.GetChanged() != 1 {
			t.Errorf("a %s after the retry: %v, %v", action, done, err)
		}
	}
}

func TestARetryThatWillWaitMakesNoRoomForItself(t *testing.T) {
	g, q := nodetest.New(t, &api.Settings{MaxQueued: 3, MaxQueuedPerUser: 3}), queue.New()
	svc := New(Config{
		Node: g.Matchmaker, Queue: q, Directory: g.Directory, Log: replicatest.Start(t, map[byte]replica.Machine{queue.Tag: q}),
		Known: func(uint32) bool { return true },
	})
	submit := func(count uint32, after ...uint64) uint64 {
		sent, err := svc.Submit(t.Context(), &api.SubmitRequest{Spec: &api.TaskSpec{Program: &api.Program{Command: []string{"true"}}, Count: count, After: after}})
		if err != nil {
			t.Fatal(err)
		}
		return sent.GetTask()
	}
	first := submit(1)
	cancelled := submit(2, first)
	if _, err := svc.Control(t.Context(), &api.ControlRequest{Action: "cancel", Task: cancelled}); err != nil {
		t.Fatal(err)
	}
	submit(2, first)
	if _, err := svc.Control(t.Context(), &api.ControlRequest{Action: "retry", Task: cancelled, Cancelled: true}); !errors.Is(err, record.ErrFull) {
		t.Errorf("got %v, with %d jobs in the queue", err, q.Unended())
	}
}
