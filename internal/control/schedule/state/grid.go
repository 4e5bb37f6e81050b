package state

import (
	"math"
	"slices"

	"example.org/tess/internal/control/schedule/balance"
	"example.org/tess/internal/control/schedule/forecast"
	"example.org/tess/internal/control/schedule/spec"
)

// Grid is all that the scheduler knows.
type Grid struct {
	Config  spec.Config
	Weights spec.Weights
	Queue   spec.Source // the queue
	Now     float64

	Regions []*Region
	Caches  map[string]*Cache
	Files   map[uint64]*File
	Columns map[uint64]*Columns // by selection

	classes   map[classKey]*Class
	classList []*Class
	Users     map[string]*User
	UserList  []*User
	Limits    map[string]int     // on some users' running jobs
	members   map[string]float64 // by group, its users that have work
	anyone    *User              // has the seats on boards that go by rank alone
	Version   int                // counts changes to the shapes
	Serial    uint64             // orders users and jobs by arrival

	Window   []*Job // the waiting jobs that are planned for, in no particular but a repeatable order
	outside  unread // in the feeds that fit some pilot
	runnable int    // feeds that fit some pilot, and have jobs in the window or outside
	division

	Pilots  map[uint64]*Pilot
	away    []away // oldest first
	Sites   map[string]*forecast.Reclaims
	Running []*Run  // that have their cores, on pilots that take work
	memory  float64 // of pilots that take work
	Cores   int     // of the same
	Racing  int     // about how many of those racers hold
	// WaryUntil is how long the last loss of a steady machine is remembered.
	WaryUntil float64

	Forecast forecast.Model
	Speeds   Speeds
	Plan     balance.Plan
	outlook
	gridFlows
	rarities [balance.Markets]rarity // by market
}

// outlook sums up the jobs that wait or run.
type outlook struct {
	Parts     float64 // as in Task, of all recent pieces
	lengths   float64 // the expected run times of their whole jobs
	longest   float64 // that any has lately run
	longestAt float64
	Counted   int
	Length    float64 // of a typical whole job
	Work      float64 // core-seconds in the window
	rate      float64 // of all the links
	Capacity  float64 // cores, with those that factories could add
	Waterline float64 // the share of the users who are being served now
	weight    float64 // of the users who have work
	Start     float64 // what a piece has lately taken of its slot beyond its run time
	meanShare float64 // of the users who have work
	jumped    int     // cores, of all users
	Round     int     // of the sweep
}

// NewGrid returns an empty grid.
func NewGrid(source spec.Source) *Grid {
	return &Grid{
		Queue: source, anyone: &User{}, Caches: map[string]*Cache{}, Files: map[uint64]*File{}, classes: map[classKey]*Class{},
		Columns: map[uint64]*Columns{}, division: division{lots: map[lotKey]*Lot{}},
		Users: map[string]*User{}, members: map[string]float64{}, Pilots: map[uint64]*Pilot{}, Sites: map[string]*forecast.Reclaims{},
	}
}

// Never is a time that does not come.
const Never = math.MaxFloat64

// Planned reports whether the policy is the planner's, and not one of those for comparison.
func (s *Grid) Planned() bool { return s.Config.Policy == spec.Planned }

// Remaining is how long all the work that waits or runs will take.
func (s *Grid) Remaining() float64 {
	return s.Plan.Horizon + s.outside.total(s.Length)/s.Capacity + s.Length/100
}

// Overdue is the wait after which a job's data is fetched whatever it is worth.
func (s *Grid) Overdue() float64 { return min(s.Weights.Overdue*s.Length, 720*s.Config.Lease) }

// Pressure is the time that j needs before the queue's end, over the time that is left. One that needs a rare machine may be the last to get it.
func (s *Grid) Pressure(j *Job) float64 {
	return float64(j.Urgency)/s.Remaining() + s.rarities[j.Class.rare].load
}

// Count adds j to the jobs whose mean length is the typical one, or with a sign of -1 takes it off.
func (s *Grid) Count(j *Job, sign int) {
	s.lengths, s.Counted = s.lengths+float64(sign)*float64(j.Whole), s.Counted+sign
}

// passesPerCall bounds the time of rebalance.
const passesPerCall = 4

// Rebalance brings the outlook up to date, and improves the plan.
func (s *Grid) Rebalance() {
	if s.Counted > 0 {
		s.Length = max(s.lengths/float64(s.Counted), 1e-3)
	}
	s.ShareLinks()
	s.reviewRarities()
	s.reviewHomes()
	s.fadeThinnest()
	s.Capacity, s.rate = 0, 0
	for i, r := range s.Regions {
		planned := &s.Plan.Regions[i]
		planned.Running, planned.Rate = max(r.running, 0), r.Rate()
		s.planMarkets(r, planned)
		s.planPipes(r, planned)
		s.Capacity, s.rate = s.Capacity+r.Capacity(), s.rate+r.Rate()
		r.Hunger = max(0, 1-r.Queued()/s.Length)
	}
	s.Capacity = max(s.Capacity, 1)
	s.perCore = 0
	for _, r := range s.Regions {
		s.perCore += r.serving / s.Capacity
	}
	w := &s.Weights
	for range passesPerCall {
		s.Plan.Improve(balance.Shape{Stiffness: w.Stiffness, Convexity: w.Convexity, LinkShare: w.LinkShare, Toll: w.Toll, Tail: w.Tail * s.Length}, s.Length/3)
	}
}

// Without removes x from list, if it is there.
func Without[T comparable](list []T, x T) []T {
	if i := slices.Index(list, x); i >= 0 {
		return slices.Delete(list, i, i+1)
	}
	return list
}
