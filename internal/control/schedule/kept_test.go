package schedule

import (
	"fmt"
	"testing"
)

// passes are jobs that go twice over some files.
func passes(files uint64) (jobs []Job, ids []uint64) {
	for i := range 2 * files {
		jobs, ids = append(jobs, reading(1+i%files)), append(ids, 1+i)
	}
	return jobs, ids
}

// succeed ends the newest attempt, and returns the next.
func (g *rig) succeed() Binding {
	g.t.Helper()
	g.End(g.running[len(g.running)-1].ID, &Usage{Computed: 1000})
	next := g.match()
	if len(next) != 1 {
		g.t.Fatalf("bound %v", next)
	}
	return next[0]
}

func TestAPilotIsGivenTheJobsThatReadWhatItKeeps(t *testing.T) {
	for keeps, want := range map[int64]int{0: 0, gib / 2: 0, gib: 10} {
		g := newRig(t, Config{})
		jobs, files := passes(20)
		g.hold("a", files...)
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Keeps: keeps})
		g.RecallRuns(g.submit(Task{User: "u", Streams: true}, jobs...), 1, 1000)
		last, again, told := g.match()[0], 0, 0
		for range 19 {
			if g.KeepsBlocks(last.ID) {
				told++
			}
			next := g.succeed()
			if next.ID.Job%20 == last.ID.Job%20 {
				again++
			}
			last = next
		}
		if again != want || keeps == 0 && told > 0 || keeps == gib && told != 10 {
			t.Errorf("with room for %d bytes, %d jobs read their forerunner's file and %d were told to keep it; want %d", keeps, again, told, want)
		}
		g.audit()
	}
}

func TestAnotherTaskLosesItsTurnToKeptInputsOnlyWhileTheCachesAreFull(t *testing.T) {
	for rate, want := range map[float64]bool{0: false, gib: false, gib / 1000: true} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			g := newRig(t, Config{})
			jobs, files := passes(40)
			g.hold("a", files...)
			g.SetServing("a", rate)
			g.join(Machine{Resources: Resources{Cores: 5}, Region: "a", Keeps: 10 * gib})
			heavy := g.submit(Task{User: "heavy"}, jobs...)
			g.RecallRuns(heavy, 1, 1000)
			g.Recall("heavy", 1e6)
			g.pass(3)
			other := g.submit(Task{User: "other"}, many(80, reading(50))...)
			g.RecallRuns(other, 1, 1000)
			g.pass(3)
			if next := g.succeed(); (next.ID.Task == heavy) != want { // four of the five were pairs
				t.Errorf("bound %v, and task %d has its inputs there", next.ID, heavy)
			}
		})
	}
}

// BenchmarkRereading binds jobs to one large pilot, where forty tasks read the same files and the caches are full.
func BenchmarkRereading(b *testing.B) {
	for name, keeps := range map[string]int64{"keeps nothing": 0, "keeps": 1e4 * gib} {
		b.Run(name, func(b *testing.B) {
			const width, files = 8, 4000
			g := newRig(b, Config{})
			var jobs []Job
			for first := uint64(1); first < files; first += width {
				var ids []uint64
				for id := range uint64(width) {
					ids = append(ids, first+id)
				}
				jobs = append(jobs, reading(ids...))
				g.hold("a", ids...)
			}
			g.SetTraffic("a", Traffic{Capacity: 1e6 * gib})
			g.SetServing("a", 1)
			g.join(Machine{Resources: Resources{Cores: 64}, Region: "a", Keeps: keeps})
			for b.Loop() {
				for len(g.waiting) < 40*len(jobs) {
					b.StopTimer()
					g.RecallRuns(g.submit(Task{User: "u"}, jobs...), 1, 1000)
					g.match()
					b.StartTimer()
				}
				g.End(g.running[0].ID, nil)
				g.running = g.running[1:]
				g.match()
			}
		})
	}
}
