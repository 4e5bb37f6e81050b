package accounting_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/accounting"
	"example.org/tess/internal/control/queue"
)

func TestExactUsageAddsUpTheAttemptsThatEndedInAPeriod(t *testing.T) {
	t.Parallel()
	const users, jobs, minuteMs = 3, 60, 60_000
	g, random, zero := newGrid(t, 7), rand.New(rand.NewPCG(1, 2)), days(0, 0).FromMs
	g.queue.nowMs.Store(zero)
	g.queue.oldLog.Store(true)
	tasks := g.submit(users, jobs)
	g.runDay(0, map[uint64]float64{tasks[0]: 1})
	g.queue.oldLog.Store(false)
	must(g.Log.Propose(t.Context(), queue.Tag, queue.EncodeMended()))

	ran := make([]*api.UsageRow, jobs) // one a minute
	for job := 1; job < jobs; job++ {
		user, row := random.IntN(users), &api.UsageRow{Site: fmt.Sprint("s", random.IntN(2)), UsefulS: float64(1 + random.IntN(50))}
		row.User, ran[job] = fmt.Sprint("user", user), row
		id := &api.AttemptID{Task: tasks[user], Job: uint32(job), Attempt: 1}
		g.queue.nowMs.Store(zero + int64(job)*minuteMs)
		g.do(&queue.Command{Kind: &queue.Command_Batch{Batch: &queue.Batch{Ops: []*queue.Op{
			{Bind: &queue.Run{Attempt: &api.Attempt{Id: id, Site: row.Site, Host: fmt.Sprint("h", job%5)}}},
			{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Usage: &api.Usage{WallS: row.UsefulS}, Stored: &api.Stored{Object: api.AttemptObject(id)}}},
		}}}})
		must(0, g.MoveVisits(t.Context()))
	}
	exact := func(by []string, first, end int) (rows []*api.UsageRow, err error) {
		err = g.Log.View(func(r pebble.Reader) error {
			rows, err = g.Exact(t.Context(), r, by, queue.Period{FromMs: zero + int64(first)*minuteMs, ToMs: zero + int64(end)*minuteMs})
			return err
		})
		return rows, err
	}
	for i := range 12 {
		first, by := 1+random.IntN(jobs-1), [][]string{{"site"}, {"user", "site"}, {"site", "user", "group"}}[i%3]
		end, want, got := min(first+random.IntN(jobs), jobs), map[string]float64{}, map[string]float64{}
		for _, row := range ran[first:end] {
			want[strings.Join(row.Names(by), ",")] += row.UsefulS
		}
		for _, row := range must(exact(by, first, end)) {
			got[strings.Join(row.Names(by), ",")] += row.UsefulS
		}
		if !maps.Equal(got, want) {
			t.Fatalf("minutes %d to %d by %v: got %v, want %v", first, end, by, got, want)
		}
	}
	for _, end := range []int{1, jobs} { // a part of the first archive, and all of it
		if rows, err := exact([]string{"site"}, 0, end); !errors.Is(err, accounting.ErrOnlyDays) {
			t.Errorf("with an attempt of release 0.8: %v, %v", rows, err)
		}
	}
}
