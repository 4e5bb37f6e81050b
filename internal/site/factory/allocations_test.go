package factory

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/factory/backend"
	"example.org/tess/internal/syntax/units"
)

// supercomputer lends jobs of 4 to 10 nodes, on a clock on which a cycle takes a minute.
type supercomputer struct {
	backend.Local
	t    *testing.T
	f    *Factory
	now  time.Time
	jobs map[string][]backend.Pilot
	bad  int // of each job's first nodes, whose pilots never join
}

func newSupercomputer(t *testing.T, limit int) *supercomputer {
	w := newWorld(0, Config{MaxPilots: &limit, Timeout: units.Duration(time.Minute), Slurm: &backend.SlurmConfig{Nodes: backend.NodeRange{Least: 4, Most: 10}}})
	s := &supercomputer{t: t, now: w.now, jobs: map[string][]backend.Pilot{}}
	s.f = &Factory{policy: w.policy, log: slog.New(slog.DiscardHandler), backend: s}
	return s
}

func (s *supercomputer) StartBatch(_ context.Context, batch string, n int) ([]string, error) {
	for _, name := range backend.Members(batch, n) {
		s.jobs[batch] = append(s.jobs[batch], backend.Pilot{Name: name, State: backend.Pending, Allocation: batch})
	}
	if n < 4 || n > 10 {
		s.t.Errorf("a job asks for %d nodes", n)
	}
	return backend.Members(batch, n), nil
}

// run starts the waiting jobs with at most so many nodes.
func (s *supercomputer) run(nodes int) {
	for batch, pilots := range s.jobs {
		if pilots[0].State == backend.Pending {
			s.jobs[batch] = pilots[:min(nodes, len(pilots))]
		}
		for i := range pilots {
			pilots[i].State = backend.Running
		}
	}
}

func (s *supercomputer) listed() []backend.Pilot {
	return slices.Concat(slices.Collect(maps.Values(s.jobs))...)
}

func (s *supercomputer) cycles(n, work int) {
	for f := s.f; n > 0; n-- {
		answer := &api.OfferResponse{}
		for _, pilots := range s.jobs {
			for _, p := range pilots[s.bad:] {
				if p.State == backend.Running {
					answer.Connected = append(answer.Connected, p.Name)
				}
			}
		}
		ended := f.observe(s.now, s.listed())
		f.hear(s.now, answer, ended)
		for name, e := range ended {
			if e.failed() {
				s.t.Fatalf("%s counts as a failure", name)
			}
		}
		starts := f.decide(s.now, min(max(work-len(answer.GetConnected()), 0), f.lendable(s.now)))
		for _, p := range f.stops(s.now) {
			delete(s.jobs, p.Allocation)
		}
		for _, c := range f.calls(starts) {
			for _, name := range c.names {
				f.ask(name, s.now, s.now)
			}
			started, err := c.make(s.t.Context())
			f.settle(c, started, err)
		}
		s.now = s.now.Add(time.Minute)
	}
}

func TestJobsOfManyNodesKeepTheLimitWhateverTheyGet(t *testing.T) {
	for seed := range uint64(50) {
		s, rng := newSupercomputer(t, 27), rand.New(rand.NewPCG(seed, 0))
		for range 60 {
			if s.cycles(1+rng.IntN(6), rng.IntN(50)); len(s.listed()) > 27 {
				t.Fatalf("seed %d: %d nodes", seed, len(s.listed()))
			}
			maps.DeleteFunc(s.jobs, func(_ string, pilots []backend.Pilot) bool {
				return pilots[0].State == backend.Running && len(pilots)%3 == s.now.Minute()%3
			})
			if rng.IntN(2) == 0 {
				s.run(4 + rng.IntN(7))
			}
		}
		for range 5 {
			s.cycles(3, 100)
			s.run(10)
		}
		if len(s.listed()) < 24 {
			t.Errorf("seed %d: with work for all, it has only %d nodes", seed, len(s.listed()))
		}
	}
}

func TestAnAllocationIsAskedForAndStoppedAsAWhole(t *testing.T) {
	s := newSupercomputer(t, 20)
	expect := func(when string, nodes, failures int) {
		t.Helper()
		if len(s.listed()) != nodes || s.f.Failures != failures {
			t.Fatalf("%s it has %d nodes, after %d failures", when, len(s.listed()), s.f.Failures)
		}
	}
	s.cycles(20, 1)
	s.cycles(5, 4)
	expect("with a little work", 4, 0)
	s.cycles(6, 0)
	expect("with none", 0, 0)
	s.bad = 1
	s.cycles(2, 100)
	s.run(10)
	s.cycles(20, 100)
	expect("with a bad node in each job", 20, 0)
	if s.listed()[0].State != backend.Running {
		t.Fatal("a job was cancelled for one bad node")
	}
	s.f.cfg.MaxPilots = new(13)
	s.cycles(5, 100)
	expect("under a lower limit", 10, 0)
}

func TestAJobThatMissesItsHoleIsReplacedWithNoFailure(t *testing.T) {
	s := newSupercomputer(t, 4)
	s.cycles(1, 4)
	first := s.listed()[0].Allocation
	for i := range s.jobs[first] {
		s.jobs[first][i].Missed = true
	}
	if s.cycles(3, 4); len(s.jobs) != 1 || s.jobs[first] != nil || s.f.Failures != 0 || !s.f.missed {
		t.Errorf("it has %v, after %d failures", s.jobs, s.f.Failures)
	}
}

func TestAFleetsInstancesTakeThePlacesThatWereKeptBeforeACrash(t *testing.T) {
	w := newWorld(0, Config{MaxPilots: new(3)})
	for _, name := range backend.Members("fleet", 3) {
		w.ask(name, w.now, w.now.Add(time.Hour))
	}
	w.observe(w.now, []backend.Pilot{{Name: "fleet.i-a"}, {Name: "fleet.i-b"}})
	if names := w.names(); !slices.Equal(names, []string{"fleet.2", "fleet.i-a", "fleet.i-b"}) {
		t.Errorf("it counts %q", names)
	}
}

func TestAPilotThatIsHeldAfterItHasJoinedGivesUpItsPlace(t *testing.T) {
	w := newWorld(0, Config{MaxPilots: new(3)})
	w.hear(w.now, &api.OfferResponse{Connected: []string{"a"}}, nil)
	if w.observe(w.now, []backend.Pilot{{Name: "a", Stuck: "over its memory"}}); len(w.stops(w.now)) != 1 {
		t.Error("it stays")
	}
}
