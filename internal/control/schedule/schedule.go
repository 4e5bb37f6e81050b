// Package schedule decides which job runs on which pilot, and which bytes cross which link.
//
// It is pure: it has no clock, socket or goroutine, time arrives through Advance, and map order
// decides nothing. Its decisions are proposals, which the queue checks again when they are logged.
// All its state can be recomputed or recalled, so a new leader starts with a new Scheduler.
//
// Jobs enter a bounded window (window.go). Each file in the window lists the jobs that read it, so a
// change of warmth (warmth.go) touches only those. A policy (policy.go) posts each job on at most one
// board per region (board.go), and a free pilot takes from its region's boards in tier order (match.go).
// Times are in seconds, on any clock that does not go back.
package schedule

import (
	"errors"
	"fmt"
	"math"
)

// Config holds a Scheduler's settings.
type Config struct {
	Policy     string  // one of Policies; empty is the default
	Lease      float64 // the pilots' lease, from which short timers derive
	HalfLife   float64 // of fair-share usage
	MaxRunning int     // jobs per user; 0 is no limit
	Pieces     bool    // jobs may be cut into pieces
	Window     int     // least number of waiting jobs to look at; 0 is the default
	// GroupWeights gives groups their shares, which their users divide. Any other user weighs 1.
	GroupWeights map[string]float64
	// Links and Egress are the operator's caps, in bytes a second, by region and by origin.
	Links, Egress map[string]float64
}

// JobID names a job, or one of its pieces.
type JobID struct {
	Task  uint64
	Job   uint32
	Piece uint32 // its first step
}

// AttemptID names one run of a job.
type AttemptID struct {
	JobID
	Attempt uint32
}

// Scheduler is the state behind the decisions. It is not safe for concurrent use.
type Scheduler struct {
	cfg    Config
	source Source
	policy policy
	now    float64
	review float64 // when the periodic review is next due

	regions  []*region
	caches   map[string]*cache
	files    map[uint64]*file
	evicting bool // some region may have lost a file that it had from an origin

	classes   map[classKey]*class
	classList []*class
	users     map[string]*user
	userList  []*user
	members   map[string]float64 // by group, its users that have work
	tasks     map[uint64]*task
	anyone    *user  // has the seats on boards that go by rank alone
	version   int    // counts changes to the shapes
	serial    uint64 // orders users and jobs by arrival

	jobs      map[JobID]*job // the window
	window    []*job         // the same jobs, in no particular but a repeatable order
	feeds     feedHeap       // feeds that have jobs outside the window and fit some pilot
	outside   int            // jobs in those feeds
	homing    []homing       // interrupted jobs, in the order in which their wait for their region ends
	forecasts [4]forecast    // by whether a job has an estimate, and inputs
	cautionAt int            // where in the window the review of caution has got to
	typical   mean           // run time of recent jobs
	// The squared logarithm of a run time over what was expected, for a task's first job and for its later ones.
	firstMiss, laterMiss mean

	pilots map[uint64]*pilot
	runs   map[AttemptID]*run
	trims  []Trim
	pinned map[AttemptID]*job // by Pin
	memory float64            // of pilots that take work
	loans  map[string]loan    // by factory
	cores  int                // of pilots that take work
}

// New returns an empty Scheduler that reads waiting jobs from source.
func New(cfg Config, source Source) (*Scheduler, error) {
	s := &Scheduler{
		source:  source,
		anyone:  &user{},
		caches:  map[string]*cache{},
		files:   map[uint64]*file{},
		classes: map[classKey]*class{},
		users:   map[string]*user{},
		members: map[string]float64{},
		tasks:   map[uint64]*task{},
		jobs:    map[JobID]*job{},
		pilots:  map[uint64]*pilot{},
		loans:   map[string]loan{},
		runs:    map[AttemptID]*run{},
		pinned:  map[AttemptID]*job{},
	}
	return s, s.Configure(cfg)
}

// ErrOtherPolicy means that the settings need a new Scheduler.
var ErrOtherPolicy = errors.New("the policy has changed")

// Configure replaces the settings. It changes nothing if it returns an error.
func (s *Scheduler) Configure(cfg Config) error {
	if !(cfg.Lease > 0 && cfg.HalfLife > 0) {
		return fmt.Errorf("the lease (%g s) and the half-life (%g s) must be positive", cfg.Lease, cfg.HalfLife)
	}
	if cfg.Window == 0 {
		cfg.Window = defaultWindow
	}
	if s.policy != nil && cfg.Policy != s.cfg.Policy {
		return ErrOtherPolicy
	} else if s.policy == nil {
		s.cfg = cfg
		p, err := newPolicy(cfg.Policy, s)
		if err != nil {
			return err
		}
		s.policy = p
	}
	s.cfg, s.review = cfg, s.now
	for _, r := range s.regions {
		r.limit = cfg.Links[r.name]
	}
	return nil
}

// Advance sets the time of the calls that follow, and does what has fallen due.
func (s *Scheduler) Advance(now float64) {
	elapsed := max(now-s.now, 0)
	s.now += elapsed
	s.endHoming()
	s.reviewCaution(elapsed)
	if s.now >= s.review {
		s.review = s.now + s.cfg.Lease/reviewsPerLease
		s.reviewShares()
		s.reviewLimits()
		for _, r := range s.regions {
			r.stir()
		}
	}
}

// reviewsPerLease sets how often shares are brought up to date and idle pilots are tried again.
const reviewsPerLease = 12

// Due returns the time by which Advance and Match should be called even if nothing happens.
func (s *Scheduler) Due() float64 {
	due := min(s.review, s.policy.due())
	if len(s.homing) > 0 {
		due = min(due, s.homing[0].until)
	}
	return due
}

// mean is an average that forgets: it weighs the last hundred or so samples.
type mean struct{ sum, n float64 }

func (m *mean) add(x float64) { m.sum, m.n = m.sum*0.99+x, m.n*0.99+1 }

func (m *mean) or(fallback float64) float64 {
	if m.n == 0 {
		return fallback
	}
	return m.sum / m.n
}

const never = math.MaxFloat64
