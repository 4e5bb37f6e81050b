package schedule

import (
	"fmt"
	"slices"
	"testing"

	"example.org/tess/internal/control/schedule/state"
)

// spanLog is a queue that notes what it is asked for.
type spanLog struct {
	*rig
	asked []Span
}

func (l *spanLog) Waiting(task uint64, from, to uint32) []Job {
	l.asked = append(l.asked, Span{task, from, to})
	return l.rig.Waiting(task, from, to)
}

func TestUpcomingSpansAreThoseThatAreReadNext(t *testing.T) {
	g := &spanLog{rig: newRig(t, Config{})}
	g.state.Queue = g
	g.join(Machine{Resources: Resources{Cores: 1}})
	for i := range 5 * chunksPerFill {
		g.submit(Task{User: fmt.Sprint(i)}, many(3*chunk, reading())...)
	}
	for range 8 {
		upcoming := g.Hints().Upcoming(chunksPerFill)
		g.asked = nil
		g.Match()
		missed := slices.DeleteFunc(slices.Clone(g.asked), func(sp Span) bool { return slices.Contains(upcoming, sp) })
		if len(g.asked) != chunksPerFill || len(missed) > chunksPerFill/4 {
			t.Fatalf("it foresaw %v, and read %v", upcoming, g.asked)
		}
	}
}

// The window bounds all stocks together.
func BenchmarkListingTheLargestStock(b *testing.B) {
	for _, limit := range []int{0, maxWindow} {
		b.Run(fmt.Sprint("max_running=", limit), func(b *testing.B) {
			g := newRig(b, Config{MaxRunning: limit})
			st := g.stocks.of(g.state.Region("a"))
			users := make([]*state.User, 4000)
			for i := range users {
				users[i] = g.user(fmt.Sprint("user", i))
			}
			for i := range maxWindow {
				st.jobs = append(st.jobs, entry{id: JobID{Job: uint32(i)}, owner: users[i%len(users)], ready: true})
			}
			for b.Loop() {
				g.stocks.List("a")
			}
		})
	}
}
