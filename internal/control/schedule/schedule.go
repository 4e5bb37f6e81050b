package schedule

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.org/tess/internal/control/schedule/ahead"
	"example.org/tess/internal/control/schedule/matching"
	"example.org/tess/internal/control/schedule/preemption"
	"example.org/tess/internal/control/schedule/racing"
	"example.org/tess/internal/control/schedule/staging"
	"example.org/tess/internal/control/schedule/state"
)

// Policies returns the names that Config.Policy accepts, the default first.
func Policies() []string { return []string{Planned, WarmFirst, Blind} }

// Scheduler is the state behind the decisions. It is not safe for concurrent use.
type Scheduler struct {
	state     *state.Grid
	stager    *staging.Stager
	ahead     *ahead.Planner
	matcher   *matching.Matcher
	preempter *preemption.Preempter
	steward   *racing.Steward

	tasks    map[uint64]*state.Task
	jobs     map[jobNumber]*state.Job // the first of each job's units in the window
	runs     map[AttemptID]*state.Run
	pinned   map[AttemptID]*state.Job // by Pin
	supplies map[string]*state.Supply // by factory
	homing   homings
	bound    []Binding // since the last Match
	sweep    sweep
	races    races
	holds    holds
	stocks   Stocks
	unplaced unplaced
	review   float64 // when the periodic review is next due
}

// New returns an empty Scheduler that reads waiting jobs from source.
func New(cfg Config, source Source) (*Scheduler, error) {
	s := &Scheduler{
		state: state.NewGrid(source), tasks: map[uint64]*state.Task{}, jobs: map[jobNumber]*state.Job{}, runs: map[AttemptID]*state.Run{},
		pinned: map[AttemptID]*state.Job{}, supplies: map[string]*state.Supply{}, unplaced: unplaced{queued: map[spot]bool{}},
	}
	s.holds.byUser = map[*state.User]*holder{}
	s.stocks = Stocks{s: s, aside: map[JobID]*asideJob{}}
	s.stager = staging.New(s.state)
	s.ahead = ahead.New(s.stager)
	s.matcher = matching.New(s.stager)
	s.preempter = preemption.New(s.matcher)
	s.steward = racing.New(s.matcher)
	s.state.Length, s.state.Capacity = cfg.Lease, 1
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
	case s.state.Config.Policy != "" && cfg.Policy != s.state.Config.Policy:
		return ErrOtherPolicy
	}
	s.state.Config, s.state.Weights, s.state.Forecast.Default, s.review = cfg, cmp.Or(cfg.Weights, DefaultWeights()), 10*cfg.Lease, s.state.Now
	s.state.ShareLinks()
	return nil
}

// Advance sets the time of the calls that follow, and does what has fallen due.
func (s *Scheduler) Advance(now float64) {
	g := s.state
	g.Now = max(g.Now, now)
	s.endHoming()
	if g.Now < s.review {
		return
	}
	s.review = g.Now + max(g.Config.Lease/reviewsPerLease, min(g.Length/100, g.Config.Lease))
	g.ReviewShares()
	g.ReviewLimits()
	s.stocks.review()
	for _, site := range g.Sites {
		site.Update(g.Now, g.AssumedLife())
	}
	for _, r := range g.Regions {
		r.Stir()
	}
}

// reviewsPerLease sets how often shares are brought up to date and idle pilots are tried again, unless jobs are long.
const reviewsPerLease = 12

// Due returns the time by which Advance and Match should be called even if nothing happens.
func (s *Scheduler) Due() float64 {
	due := s.review
	if s.sweepSize() > 0 || s.ahead.Busy() {
		due = min(due, s.state.Now+leastPeriod/5)
	}
	for _, h := range s.homing[:min(len(s.homing), 1)] {
		due = min(due, h.until)
	}
	if len(s.holds.holders) > 0 {
		due = min(due, s.holds.due)
	}
	return due
}

// Match gives free pilots work. The attempts count as running until they are ended, also if the
// queue refuses them. If more is true, Match should be called again at once.
func (s *Scheduler) Match() (bound []Binding, more bool) {
	more = s.stocks.clear()
	more = s.fill() || more
	more = s.placeWide() || more
	if s.stager.Greeting() {
		s.rebalanceIfChanged()
		s.stager.Greet(s.place)
	}
	s.serveHolds()
	more = s.matcher.Match(func(j *state.Job, p *state.Pilot) { s.bind(j, s.steward.Faster(j, p)) }) || more
	for _, v := range s.sweep.runs {
		if v.Index > 0 {
			successor, leaving := s.preempter.ReviewRun(v)
			s.preempt(v.Pilot, successor, leaving)
		}
		if v.Index > 0 && s.steward.Judge(v) != racing.None {
			s.races.stragglers = append(s.races.stragglers, v)
		}
		if len(s.supplies) > 0 && !v.Exposed && s.steward.Exposed(v) {
			v.Exposed, s.races.exposed = true, append(s.races.exposed, v)
		}
	}
	clear(s.sweep.runs)
	s.sweep.runs = s.sweep.runs[:0]
	for _, r := range s.state.Regions {
		for _, p := range r.Reserving {
			s.preempt(p, p.Reserved, s.preempter.MakeRoom(p))
		}
		clear(r.Reserving)
		r.Reserving = r.Reserving[:0]
		more = more || len(r.Fresh) > 0
	}
	bound, s.bound = s.bound, nil
	return bound, more || s.stager.Greeting() || len(bound) > 0 && s.state.HasUnread()
}

// Trims returns those that have been decided since the last call. Call it after Match.
func (s *Scheduler) Trims() []Trim { return s.preempter.TakeTrims() }

// Plan returns new orders for the caches. Call it after Match. If more is true, call both again at once.
func (s *Scheduler) Plan() (orders []Orders, more bool) {
	s.rebalanceIfChanged()
	more = s.stager.CatchUp(sliceSize)
	more = s.advanceSweep() || more
	orders = s.stager.Stage(s.ahead.Plan)
	stirred := slices.ContainsFunc(s.state.Regions, func(r *state.Region) bool { return r.Stirred != [state.Tiers]bool{} })
	return orders, more || s.stager.Greeting() || stirred || len(s.sweep.runs) > 0
}

// Ahead is the part that is told of past use, new datasets and users' requests, for idle links to go by.
func (s *Scheduler) Ahead() *ahead.Planner { return s.ahead }
