package accounting_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/accounting"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
)

const firstDay, dayMs = 20_000, 24 * 3600 * 1000

func days(first, last int) queue.Period {
	return queue.Period{FromMs: int64(firstDay+first) * dayMs, ToMs: int64(firstDay+last) * dayMs}
}

// submit gives each user a task with a job for each day.
func (g *grid) submit(users, jobs int) (tasks []uint64) {
	for user := range users {
		info := &queue.Info{User: fmt.Sprint("user", user), Span: uint32(jobs), Total: uint32(jobs), Spec: &api.TaskSpec{}}
		tasks = append(tasks, g.do(&queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{Info: info, Seal: &queue.Seal{}}}}).ID)
	}
	return tasks
}

// runDay commits the day's job of each task, after so many seconds.
func (g *grid) runDay(day int, seconds map[uint64]float64) {
	g.queue.nowMs.Store(days(day, day).FromMs)
	b := &queue.Batch{}
	for task, wall := range seconds {
		id := &api.AttemptID{Task: task, Job: uint32(day), Attempt: 1}
		b.Ops = append(b.Ops, &queue.Op{Bind: &queue.Run{Attempt: &api.Attempt{Id: id, Site: "s", Host: "h"}}},
			&queue.Op{Report: &api.Report{Id: id, Outcome: api.Outcome_OUTCOME_SUCCEEDED, Usage: &api.Usage{WallS: wall},
				Stored: &api.Stored{Object: api.AttemptObject(id)}}})
	}
	g.do(&queue.Command{Kind: &queue.Command_Batch{Batch: b}})
}

func (g *grid) useful(by queue.By, p queue.Period) map[string]float64 {
	useful := map[string]float64{}
	for _, row := range view(g, func(r pebble.Reader) ([]*api.UsageRow, error) { return g.Usage(g.t.Context(), r, by, p) }) {
		useful[row.Name] = row.UsefulS
	}
	return useful
}

// held measures the users' past days in the log's state.
func (g *grid) held() (rows, bytes int) {
	keys := record.Key{queue.Tag, 'c', byte(queue.ByUser)}
	must(0, g.Log.View(func(r pebble.Reader) error {
		return record.Scan(r, keys, keys.End(), func(key record.Key, value []byte) (bool, error) {
			rows, bytes = rows+1, bytes+len(key)+len(value)
			return true, nil
		})
	}))
	return rows, bytes
}

func TestOldUsageLeavesTheLogAndStillAddsUp(t *testing.T) {
	t.Parallel()
	const users, life, batch = 6, 200, 40
	g, random := newGrid(t, batch), rand.New(rand.NewPCG(1, 2))
	tasks := g.submit(users, life)
	var history []map[uint64]float64
	for day := range life {
		seconds := map[uint64]float64{}
		for user, task := range tasks {
			if random.IntN(1+user*user*user) == 0 { // the last are away for months
				seconds[task] = float64(1 + random.IntN(1000))
			}
		}
		history = append(history, seconds)
		g.runDay(day, seconds)
		must(0, g.MoveUsage(t.Context()))
		if rows, _ := g.held(); rows > 36*2+batch {
			t.Fatalf("the log holds %d rows on day %d", rows, day)
		}
	}
	for range 100 {
		first := max(random.IntN(life+50)-50, 0)
		last := min(first+random.IntN(life+50), life-1)
		want, all := map[string]float64{}, 0.0
		for _, seconds := range history[first : last+1] {
			for task, wall := range seconds {
				want[fmt.Sprint("user", slices.Index(tasks, task))] += wall
				all += wall
			}
		}
		if got := g.useful(queue.ByUser, days(first, last)); !maps.Equal(got, want) {
			t.Fatalf("days %d to %d: got %v, want %v", first, last, got, want)
		}
		if got := g.useful(queue.BySite, days(first, last)); got["s"] != all {
			t.Fatalf("days %d to %d: the sites have %v, want %v", first, last, got, all)
		}
	}
}

func TestAnArchiveOfUsageDropsOnlyWhatItCopied(t *testing.T) {
	t.Parallel()
	const batch = 3
	g := newGrid(t, batch)
	tasks := g.submit(2, 100)
	g.runDay(0, map[uint64]float64{tasks[0]: 1})
	for _, day := range []int{1, 2, 3, 90} {
		g.runDay(day, map[uint64]float64{tasks[1]: 1})
	}
	copied := func(object string) *queue.Command {
		c := view(g, func(r pebble.Reader) (*queue.ArchiveUsage, error) {
			c, _, err := queue.DueUsage(r, queue.ByUser, batch)
			return c, err
		})
		c.Archive.Stored = &api.Stored{Object: object}
		return &queue.Command{Kind: &queue.Command_ArchiveUsage{ArchiveUsage: c}}
	}
	overtaken := copied("usage/overtaken/")
	g.runDay(90, map[uint64]float64{tasks[0]: 1}) // files day 0
	sound, rival := copied("usage/sound/"), copied("usage/rival/")
	for _, c := range []*queue.Command{overtaken, sound, sound, rival} {
		g.do(c)
	}
	var promised []string
	must(0, g.Log.View(func(r pebble.Reader) error {
		return queue.EachPromised(r, func(s *api.Stored) error { promised = append(promised, s.Object); return nil }, nil)
	}))
	deleted := view(g, func(r pebble.Reader) (*api.TombstonesResponse, error) { return queue.Tombstones(r, 0, math.MaxInt) }).Prefixes
	if rows, _ := g.held(); rows != 1 || !slices.Contains(promised, "usage/sound/") || !slices.Equal(deleted, []string{"usage/overtaken/", "usage/rival/"}) {
		t.Errorf("%d rows are left; the stores keep %v and delete %v", rows, promised, deleted)
	}
}

// BenchmarkYearsOfUsage has each of 4,000 users run a job on every day of three years.
func BenchmarkYearsOfUsage(b *testing.B) {
	const users, life = 4000, 3 * 365
	for name, batch := range map[string]int{"archived": accounting.Batch, "all-in-the-log": math.MaxInt} {
		b.Run(name, func(b *testing.B) {
			g := newGrid(b, batch)
			tasks, most := g.submit(users, life), 0
			for day := range life {
				seconds := map[uint64]float64{}
				for _, task := range tasks {
					seconds[task] = 1e5 * rand.Float64()
				}
				g.runDay(day, seconds)
				if day%7 == 0 && batch == accounting.Batch || day == life-1 {
					_, bytes := g.held()
					most = max(most, bytes)
					must(0, g.MoveUsage(b.Context()))
				}
			}
			for b.Loop() {
				for what, first := range map[string]int{"all": 0, "a-year": life - 365, "a-month": life - 30} {
					began := time.Now()
					if sums := g.useful(queue.ByUser, days(first, life)); len(sums) != users {
						b.Fatalf("%d users have usage", len(sums))
					}
					b.ReportMetric(time.Since(began).Seconds(), "s-for-"+what)
				}
			}
			b.ReportMetric(float64(most)/1e6, "MB-of-rows-at-most")
		})
	}
}
