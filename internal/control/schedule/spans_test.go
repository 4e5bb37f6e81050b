package schedule

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.org/tess/internal/control/schedule/state"
)

func TestTasksOutsideTheWindowKeepTheirOrderWhileOthersClose(t *testing.T) {
	g, random := newRig(t, Config{}), rand.New(rand.NewPCG(7, 0))
	var small, large []uint64
	for range 300 {
		list, jobs := &small, 1
		if random.IntN(3) == 0 {
			list, jobs = &large, state.SmallTask+1
		}
		*list = append(*list, g.submit(Task{User: "u"}, many(jobs, Job{})...))
		if i := random.IntN(2 * len(*list)); i < len(*list) {
			g.CloseTask((*list)[i])
			*list = slices.Delete(*list, i, i+1)
		}
	}
	if g.Runnable() {
		t.Error("jobs are runnable with no pilot")
	}
	pilot := g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
	for g.fill() {
	}
	var read []uint64
	for _, j := range g.state.Window {
		read = append(read, j.Task.ID)
	}
	if want := slices.Concat(small, large); !slices.Equal(slices.Compact(read), want) {
		t.Errorf("tasks were read in the order\n%v, and not\n%v", read, want)
	}
	if !g.Runnable() {
		t.Error("no job in the window is runnable")
	}
	g.RemovePilot(pilot)
	if g.Runnable() {
		t.Error("jobs are runnable after their pilot has left")
	}
}

// The time for each task must not grow with their number.
func BenchmarkOneUsersSmallTasks(b *testing.B) {
	for _, tasks := range []int{10_000, 100_000, 400_000} {
		b.Run(fmt.Sprint(tasks), func(b *testing.B) {
			for b.Loop() {
				g := newRig(b, Config{})
				for range tasks {
					g.submit(Task{User: "u"}, Job{})
				}
				for task := range tasks {
					g.CloseTask(uint64(task + 1))
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*tasks), "ns/task")
		})
	}
}

func TestALongTaskBehindADeepQueueIsSeenAndStartsInTime(t *testing.T) {
	const cores, long = 40, 24
	g := newRig(t, Config{Window: 640})
	g.join(Machine{Resources: Resources{Cores: cores}, Region: "a"})
	g.submit(Task{User: "u"}, many(4000, Job{Estimate: 100, Saves: true})...)
	g.match()
	task := g.submit(Task{User: "u"}, many(long, Job{Estimate: 20_000, Saves: true})...)
	g.match()
	for range cores {
		g.finish(100)
	}
	started := slices.DeleteFunc(g.match(), func(b Binding) bool { return b.ID.Task != task })
	if g.audit(); len(started) != long {
		t.Errorf("%d of %d long jobs took the first slots that came free", len(started), long)
	}
}
