package visits_test

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/control/replica/replicatest"
	"example.org/tess/internal/control/visits"
	"example.org/tess/internal/data/store"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestVisitsLeaveTheLogAndAreFoundFor54Weeks(t *testing.T) {
	const hosts, batch = 5, 20
	g := nodetest.New(t, &api.Settings{LeaseS: 2})
	for i := range 2 {
		n := g.Join(&api.Node{Name: fmt.Sprint("store-", i), Role: api.Role_ROLE_STORE}, "")
		g.Run(n, func(ctx context.Context) error { return store.Run(ctx, n, store.Config{}) })
		g.Settle(n)
	}
	log := replicatest.Start(t, map[byte]replica.Machine{queue.Tag: queue.New()})
	toStores := &http.Client{Transport: g.Matchmaker.Dialer.Bulk(api.Role_ROLE_STORE)}
	t.Cleanup(toStores.CloseIdleConnections)
	a := &visits.Archive{Node: g.Matchmaker, Log: log, Stores: storeclient.New(toStores, g.Directory), Batch: batch}
	do := func(c *queue.Command) (r queue.Result) {
		waittest.Until(t, "the log takes a command", func() bool {
			result, err := log.Propose(t.Context(), queue.Tag, must(queue.Encode(c)))
			r, _ = result.(queue.Result)
			return err == nil
		})
		return r
	}
	run := func(jobs uint32) {
		info := &queue.Info{User: "ada", Span: jobs, Total: jobs, Spec: &api.TaskSpec{}}
		task := do(&queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{Info: info, Seal: &queue.Seal{}}}}).ID
		b := &queue.Batch{}
		for job := range jobs {
			id := &api.AttemptID{Task: task, Job: job, Attempt: 1}
			b.Ops = append(b.Ops, &queue.Op{Bind: &queue.Run{Attempt: &api.Attempt{Id: id, Site: "s", Host: fmt.Sprint("h", job%hosts)}}}, &queue.Op{Undo: id})
		}
		do(&queue.Command{Kind: &queue.Command_Batch{Batch: b}})
		if err := a.Move(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(found, inLog int) {
		t.Helper()
		for host := range hosts {
			req := &api.VisitsRequest{Site: "s", Host: fmt.Sprint("h", host), ToMs: math.MaxInt64}
			must(0, log.View(func(r pebble.Reader) error {
				all, held := must(a.Find(t.Context(), r, req, 1000)), must(queue.Visits(r, req, 1000))
				if len(all) != found || len(held) != inLog || all[0].Id.Job%hosts != uint32(host) {
					t.Fatalf("host %d has %d visits, %d of them in the log; want %d and %d", host, len(all), len(held), found, inLog)
				}
				req.FromMs = time.Now().Add(time.Hour).UnixMilli()
				if later := must(a.Find(t.Context(), r, req, 1000)); len(later) > 0 {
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
