package accounting_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func TestVisitsLeaveTheLogAndAreFoundFor54Weeks(t *testing.T) {
	const hosts, batch = 5, 20
	g := newGrid(t, batch)
	a, log, do := g.Archive, g.Log, g.do
	run := func(jobs uint32) {
		info := &queue.Info{User: "ada", Span: jobs, Total: jobs, Spec: &api.TaskSpec{}}
		task := do(&queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{Info: info, Seal: &queue.Seal{}}}}).ID
		b := &queue.Batch{}
		for job := range jobs {
			id := &api.AttemptID{Task: task, Job: job, Attempt: 1}
			b.Ops = append(b.Ops, &queue.Op{Bind: &queue.Run{Attempt: &api.Attempt{Id: id, Site: "s", Host: fmt.Sprint("h", job%hosts)}}}, &queue.Op{Undo: id})
		}
		do(&queue.Command{Kind: &queue.Command_Batch{Batch: b}})
		if err := a.MoveVisits(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(found, inLog int) {
		t.Helper()
		for host := range hosts {
			req := &api.VisitsRequest{Site: "s", Host: fmt.Sprint("h", host), ToMs: math.MaxInt64}
			must(0, log.View(func(r pebble.Reader) error {
				all, held := must(a.Visits(t.Context(), r, req, 1000)), must(queue.Visits(r, req, 1000))
				if len(all) != found || len(held) != inLog || all[0].Id.Job%hosts != uint32(host) {
					t.Fatalf("host %d has %d visits, %d of them in the log; want %d and %d", host, len(all), len(held), found, inLog)
				}
				req.FromMs = time.Now().Add(time.Hour).UnixMilli()
				if later := must(a.Visits(t.Context(), r, req, 1000)); len(later) > 0 {
					t.Fatalf("an hour from now: %v", later)
				}
				return nil
			}))
		}
	}
	pass := func(weeks int64) {
		do(&queue.Command{Kind: &queue.Command_Sweep{Sweep: &queue.Sweep{ElapsedMs: weeks * 7 * 24 * time.Hour.Milliseconds()}}})
	}
	run(15)
	expect(3, 3)
	run(85) // three archives, which cut through hosts
	expect(20, 0)
	run(5)
	expect(21, 1)
	pass(53)
	run(5)
	expect(22, 0)
	pass(2)
	run(5)
	expect(3, 0)
	must(0, log.View(func(r pebble.Reader) error {
		if tombstoned := must(queue.Tombstones(r, 110, 100)).Prefixes; tombstoned[len(tombstoned)-1] != "visits/3/" {
			t.Errorf("the last tombstones are %v", tombstoned)
		}
		return nil
	}))
}
