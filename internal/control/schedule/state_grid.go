package schedule

import (
	"math"
	"slices"

	"example.org/tess/internal/control/schedule/balance"
	"example.org/tess/internal/control/schedule/forecast"
)

// grid is all that the scheduler knows.
type grid struct {
	cfg    Config
	w      Weights
	source Source // the queue
	now    float64

	regions []*region
	caches  map[string]*cache
	files   map[uint64]*file

	classes   map[classKey]*class
	classList []*class
	users     map[string]*user
	userList  []*user
	members   map[string]float64 // by group, its users that have work
	anyone    *user              // has the seats on boards that go by rank alone
	version   int                // counts changes to the shapes
	serial    uint64             // orders users and jobs by arrival

	window  []*job   // the waiting jobs that are planned for, in no particular but a repeatable order
	feeds   feedHeap // feeds that have jobs outside the window and fit some pilot
	outside int      // jobs in those feeds

	pilots  map[uint64]*pilot
	sites   map[string]*forecast.Reclaims
	running []*run  // that have their cores, on pilots that take work
	memory  float64 // of pilots that take work
	cores   int     // of the same

	forecast forecast.Model
	plan     balance.Plan
	outlook
}

// outlook sums up the jobs that wait or run.
type outlook struct {
	lengths   float64 // the expected run times of their whole jobs
	counted   int
	length    float64 // of a typical whole job
	work      float64 // core-seconds in the window
	capacity  float64 // cores, with those that factories could add
	waterline float64 // the share of the users who are being served now
	weight    float64 // of the users who have work
	start     float64 // what a piece has lately taken of its slot beyond its run time
	meanClaim float64 // of the users who have work
}

// newGrid returns an empty grid.
func newGrid(source Source) *grid {
	return &grid{
		source: source, anyone: &user{}, caches: map[string]*cache{}, files: map[uint64]*file{}, classes: map[classKey]*class{},
		users: map[string]*user{}, members: map[string]float64{}, pilots: map[uint64]*pilot{}, sites: map[string]*forecast.Reclaims{},
	}
}

// never is a time that does not come.
const never = math.MaxFloat64

// planned reports whether the policy is the planner's, and not one of those for comparison.
func (s *grid) planned() bool { return s.cfg.Policy == Planned }

// remaining is how long all the work that waits or runs will take.
func (s *grid) remaining() float64 {
	return s.plan.Horizon + float64(s.outside)*s.length/s.capacity + s.length/100
}

// overdue is the wait after which a job's data is fetched whatever it is worth.
func (s *grid) overdue() float64 { return min(s.w.Overdue*s.length, 240*s.cfg.Lease) }

// pressure is the time that j needs before the queue's end, over the time that is left.
func (s *grid) pressure(j *job) float64 { return float64(j.urgency) / s.remaining() }

// count adds j to the jobs whose mean length is the typical one, or with a sign of -1 takes it off.
func (s *grid) count(j *job, sign int) {
	s.lengths, s.counted = s.lengths+float64(sign)*float64(j.whole), s.counted+sign
}

// passesPerCall bounds the time of rebalance.
const passesPerCall = 4

// rebalance brings the outlook up to date, and improves the plan.
func (s *grid) rebalance() {
	if s.counted > 0 {
		s.length = max(s.lengths/float64(s.counted), 1e-3)
	}
	s.capacity = 0
	for i, r := range s.regions {
		planned := &s.plan.Regions[i]
		planned.Cores, planned.Running, planned.Rate = r.capacity(), max(r.running, 0), r.rate()
		s.capacity += r.capacity()
		r.hunger = max(0, 1-r.queued()/s.length)
	}
	s.capacity = max(s.capacity, 1)
	for range passesPerCall {
		s.plan.Improve(s.w.Stiffness, s.w.Convexity, s.w.LinkShare, s.length/3)
	}
}

// without removes x from list, if it is there.
func without[T comparable](list []T, x T) []T {
	if i := slices.Index(list, x); i >= 0 {
		return slices.Delete(list, i, i+1)
	}
	return list
}
