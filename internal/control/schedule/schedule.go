package schedule

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Policies returns the names that Config.Policy accepts, the default first.
func Policies() []string { return []string{Planned, WarmFirst, Blind} }

// Scheduler is the state behind the decisions. It is not safe for concurrent use.
type Scheduler struct {
	state     *grid
	stager    *stager
	matcher   *matcher
	preempter *preempter

	tasks    map[uint64]*task
	jobs     map[jobNumber]*job // the first of each job's units in the window
	runs     map[AttemptID]*run
	pinned   map[AttemptID]*job // by Pin
	supplies map[string]supply  // by factory
	homing   []homing           // in the order in which their waits end
	bound    []Binding          // since the last Match
	inputs   int                // of the jobs in the window
	sweep    sweep
	review   float64 // when the periodic review is next due
}

// New returns an empty Scheduler that reads waiting jobs from source.
func New(cfg Config, source Source) (*Scheduler, error) {
	s := &Scheduler{
		state: newGrid(source), tasks: map[uint64]*task{}, jobs: map[jobNumber]*job{}, runs: map[AttemptID]*run{},
		pinned: map[AttemptID]*job{}, supplies: map[string]supply{},
	}
	s.stager = newStager(s.state)
	s.matcher = newMatcher(s.stager)
	s.preempter = newPreempter(s.matcher)
	s.state.length, s.state.capacity = cfg.Lease, 1
	return s, s.Configure(cfg)
}

// ErrOtherPolicy means that the settings need a new Scheduler.
var ErrOtherPolicy = errors.New("the policy has changed")

// Configure replaces the settings. It changes nothing if it returns an error.
func (s *Scheduler) Configure(cfg Config) error {
	cfg.Policy, cfg.Window = cmp.Or(cfg.Policy, Planned), cmp.Or(cfg.Window, defaultWindow)
	switch {
	case !(cfg.Lease > 0 && cfg.HalfLife > 0):
		return fmt.Errorf("the lease (%g s) and the half-life (%g s) must be positive", cfg.Lease, cfg.HalfLife)
	case !slices.Contains(Policies(), cfg.Policy):
		return fmt.Errorf("unknown policy %q: use one of %s", cfg.Policy, strings.Join(Policies(), ", "))
	case s.state.cfg.Policy != "" && cfg.Policy != s.state.cfg.Policy:
		return ErrOtherPolicy
	}
	s.state.cfg, s.state.w, s.state.forecast.Default, s.review = cfg, cmp.Or(cfg.Weights, DefaultWeights()), 10*cfg.Lease, s.state.now
	for _, r := range s.state.regions {
		r.limit = cfg.Links[r.name]
	}
	return nil
}

// Advance sets the time of the calls that follow, and does what has fallen due.
func (s *Scheduler) Advance(now float64) {
	g := s.state
	g.now = max(g.now, now)
	s.endHoming()
	if g.now < s.review {
		return
	}
	s.review = g.now + max(g.cfg.Lease/reviewsPerLease, min(g.length/100, g.cfg.Lease))
	g.reviewShares()
	g.reviewLimits()
	for _, site := range g.sites {
		site.Update(g.now, g.assumedLife())
	}
	for _, r := range g.regions {
		r.stir()
	}
}

// reviewsPerLease sets how often shares are brought up to date and idle pilots are tried again, unless jobs are long.
const reviewsPerLease = 12

// Due returns the time by which Advance and Match should be called even if nothing happens.
func (s *Scheduler) Due() float64 {
	due := s.review
	if s.sweepSize() > 0 {
		due = min(due, s.state.now+leastPeriod/5)
	}
	for _, h := range s.homing[:min(len(s.homing), 1)] {
		due = min(due, h.until)
	}
	return due
}

// Match gives free pilots work. The attempts count as running until they are ended, also if the
// queue refuses them. If more is true, Match should be called again at once.
func (s *Scheduler) Match() (bound []Binding, more bool) {
	more = s.fill()
	if s.stager.greeting() {
		s.rebalanceIfChanged()
		s.stager.greet(s.place)
	}
	more = s.matcher.match(s.bind) || more
	for _, v := range s.sweep.runs {
		if v.index > 0 {
			successor, leaving := s.preempter.reviewRun(v)
			s.preempt(v.pilot, successor, leaving)
		}
	}
	clear(s.sweep.runs)
	s.sweep.runs = s.sweep.runs[:0]
	for _, r := range s.state.regions {
		for _, p := range r.reserving {
			s.preempt(p, p.reserved, s.preempter.makeRoom(p))
		}
		clear(r.reserving)
		r.reserving = r.reserving[:0]
		more = more || len(r.fresh) > 0
	}
	bound, s.bound = s.bound, nil
	return bound, more || s.stager.greeting() || len(bound) > 0 && len(s.state.feeds) > 0
}

// Trims returns those that have been decided since the last call. Call it after Match.
func (s *Scheduler) Trims() []Trim { return s.preempter.takeTrims() }

// Plan returns new orders for the caches. Call it after Match. If more is true, call both again at once.
func (s *Scheduler) Plan() (orders []Orders, more bool) {
	s.rebalanceIfChanged()
	more = s.stager.catchUp(sliceSize)
	more = s.advanceSweep() || more
	orders = s.stager.stage()
	stirred := slices.ContainsFunc(s.state.regions, func(r *region) bool { return r.stirred != [tiers]bool{} })
	return orders, more || stirred || len(s.sweep.runs) > 0
}
