package stock

import (
	"math"
	"math/rand/v2"
	"testing"

	"example.org/tess/api"
)

func ticket(task uint64, job uint32, needs *api.Resources, tags ...string) *api.Ticket {
	return &api.Ticket{Id: &api.AttemptID{Task: task, Job: job, Attempt: 1}, User: string(rune('a' + task%20)), Needs: &api.Needs{Resources: needs, Tags: tags}}
}

func asking(pilot uint64, free *api.Resources, tags ...string) *api.Ask {
	return &api.Ask{Pilot: &api.Claims{Site: "s"}, Request: &api.SyncRequest{
		Incarnation: pilot, Seq: 1, Machine: &api.Machine{Tags: tags}, Local: &api.Local{Alone: true, Keepers: []uint64{0}, Free: free},
	}}
}

func (l *Ledger) serve(now float64, ask *api.Ask) []*api.Binding {
	l.Hear(now, ask)
	return l.Hand(now, ask, Post{Of: 2, Directory: &api.Directory{}, Random: rand.Uint64})
}

// crowded has tasks that all differ, and of which none fits a pilot from spare.
func crowded(tasks uint64) *Ledger {
	l := Open(nil)
	l.Listed(nil)
	for task := range tasks {
		for job := range uint32(14) {
			large, small := &api.Resources{Cores: 1, MemoryBytes: 6<<30 + int64(task), DiskBytes: int64(job)}, &api.Resources{Cores: 1, MemoryBytes: int64(task)}
			l.Add([]*api.Ticket{ticket(2*task, job, large), ticket(2*task+1, job, small, "rare")})
		}
	}
	return l
}

func spare(pilot uint64) *api.Ask {
	return asking(pilot, &api.Resources{Cores: 1, MemoryBytes: 2<<30 + int64(pilot), DiskBytes: int64(pilot) << 20})
}

// Bug 7401.
func TestPilotsThatNothingFitsCostFewSearches(t *testing.T) {
	l := crowded(200)
	for pilot := range uint64(2000) {
		if got := l.serve(0, spare(pilot)); len(got) > 0 {
			t.Fatal(got)
		}
	}
	if l.searches > 1 {
		t.Errorf("%d searches", l.searches)
	}
	if got := l.serve(0, asking(9999, &api.Resources{Cores: 1, MemoryBytes: 8 << 30})); len(got) != 1 {
		t.Errorf("a freed pilot got %v", got)
	}
}

func TestNoMissKeepsAJobFromAPilotThatItFits(t *testing.T) {
	for seed := range uint64(30) {
		dice, l := rand.New(rand.NewPCG(seed, 7401)), Open(nil)
		l.Listed(nil)
		some := func(most int64) (*api.Resources, []string) {
			return &api.Resources{Cores: 1 + dice.Uint32N(2), MemoryBytes: dice.Int64N(most), DiskBytes: dice.Int64N(most)}, []string{"x"}[:dice.IntN(2)]
		}
		for i := range uint32(120) {
			needs, tags := some(100)
			l.Add([]*api.Ticket{ticket(uint64(i%4), i, needs, tags...)})
		}
		var later []func(now float64)
		for pilot := range uint64(400) {
			free, tags := some(70)
			now, ask := float64(pilot)/50, asking(pilot, free, tags...)
			left := offerOf(ask, math.Inf(1))
			for _, b := range l.serve(now, ask) {
				left.take(needsOf(l.tickets[jobOf(b.GetId())]))
				outcome := []api.Outcome{api.Outcome_OUTCOME_RECLAIMED, api.Outcome_OUTCOME_FAILED, api.Outcome_OUTCOME_SUCCEEDED}[dice.IntN(3)]
				later = append(later, func(now float64) { l.Keep(now, ask, []*api.Report{{Id: b.GetId(), Outcome: outcome}}) })
			}
			for job, ticket := range l.tickets {
				needs, proof := needsOf(ticket), newMiss()
				mayGo := l.available(job) != nil && now >= l.counter.rests[job.task].until
				if mayGo && left.admits(ticket) && !proof.excludes(&needs, &left.room) {
					t.Fatalf("seed %d: %v fits what is left of %v", seed, ticket, ask)
				}
			}
			if len(later) > 0 && dice.IntN(4) == 0 {
				later[0](now)
				later = later[1:]
			}
		}
	}
}

func BenchmarkAPilotThatNothingFits(b *testing.B) {
	l, pilot := crowded(1000), uint64(0)
	for b.Loop() {
		pilot++
		ask := spare(pilot % 20_000)
		ask.Request.Seq = pilot
		l.serve(0, ask)
	}
}
