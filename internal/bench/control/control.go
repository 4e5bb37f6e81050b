// Package control measures the control plane. Matchmakers and relays are real processes, with TLS,
// replication and fsync. Users, pilots and caches are simulated here, and speak the real protocols.
//
// Simulated pilots run nothing: a job ends when the benchmark says so, and its output's receipts are
// signed with the keys of two stores that have joined the grid. They share connections to their
// relays, since one process cannot hold a socket for each.
package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// Options size a run.
type Options struct {
	Dir     string   // an empty folder for the grid
	Program []string // the command that runs tess
	Seed    uint64
	Policy  string // empty is the default

	Pilots, Queued, Users, Shapes, Regions, Relays, Matchmakers int
	Catalogue                                                   int // files registered beyond those that jobs read

	Slices     int // if not 0, each of a job's one or two files is so many steps
	PieceSteps int // if not 0, pilots give up all but so many of an attempt's steps, whether or not they are asked to

	Connections int // that the pilots share; with as many as pilots, each has its own

	Nights, NightJobs int // run so many nights of so many jobs, removing each night's tasks a week later

	Rate     float64       // jobs a second at peak; latency is measured at half of it
	Duration time.Duration // of each measurement
	Lease    time.Duration
	Soak     time.Duration // how long to watch the leader's memory at half of peak
	Crowds   []int         // of so many callers in turn, at half of peak; the last also through a failover, and then none
	Failover bool          // kill the leader at peak
	Outages  []string      // lose the leader at peak in each of these ways in turn: kill, pause or cut
	Reclaim  bool          // reclaim 30% of one site's pilots within a lease
	Replace  bool          // empty a follower's disk under load

	Progress func(format string, args ...any)
}

// Result is what a run measured. Times are as the clients saw them.
type Result struct {
	Pilots int `json:"pilots"`
	Queued int `json:"queued"`

	Elections        int     `json:"unprovoked_elections"` // phases that ended under another leader, though none was killed
	FillS            float64 `json:"fill_s"`               // to submit the whole queue
	Submit100kS      float64 `json:"submit_100k_s"`        // one task of 100,000 jobs over a dataset
	AllMatchedS      float64 `json:"all_matched_s"`        // from all pilots arriving at once until each has a job
	StatusP99S       float64 `json:"status_p99_s"`         // the calls of `tess status`, under load
	CommitsPerS      float64 `json:"commits_per_s"`        // with jobs ending as fast as slots are refilled
	StartsPerS       float64 `json:"starts_per_s"`
	EndsPerS         float64 `json:"ends_per_s"` // commits, and pieces that left a part; the other rates and the outages count both
	SlowestPerS      float64 `json:"slowest_second_commits"`
	LeaderCores      float64 `json:"leader_cores"` // busy meanwhile
	RelayCores       float64 `json:"relay_cores"`  // all relays together
	FollowerCores    float64 `json:"follower_cores"`
	BenchCores       float64 `json:"bench_cores"` // the simulated pilots, users and caches
	MatchRate        float64 `json:"match_commits_per_s"`
	MatchP50S        float64 `json:"match_p50_s"` // from a pilot's report of a free slot to its next binding
	MatchP99S        float64 `json:"match_p99_s"`
	MatchMaxS        float64 `json:"match_max_s"`
	MatchStolenCores float64 `json:"match_stolen_cores"` // by the machine's host meanwhile; the tail grows with it
	RelayRSS         int64   `json:"relay_rss_bytes"`    // the first one's highest
	LeaderRSS        int64   `json:"leader_rss_bytes"`   // its highest
	RSSPerQueued     float64 `json:"rss_per_queued_bytes"`
	// RSSByPhase is the leader's memory when empty, filled, matched, and after each measurement.
	RSSByPhase []int64 `json:"rss_by_phase_bytes"`

	FullSpeedLoop LoopResult `json:"full_speed_loop"`
	MatchLoop     LoopResult `json:"match_loop"`

	// RSSAtFullSpeed is the same at each tenth of that measurement.
	RSSAtFullSpeed []int64 `json:"rss_at_full_speed_bytes"`

	Nights   []NightResult   `json:"nights,omitempty"`
	Crowds   []CrowdResult   `json:"crowds,omitempty"`
	Soak     *SoakResult     `json:"soak,omitempty"`
	Replace  *ReplaceResult  `json:"replace,omitempty"`
	Failover *FailoverResult `json:"failover,omitempty"`
	Outages  []OutageResult  `json:"outages,omitempty"`
	Reclaim  *ReclaimResult  `json:"reclaim,omitempty"`
}

// SoakResult describes a long run at half of peak.
type SoakResult struct {
	Commits   int64   `json:"commits"`
	RSS       []int64 `json:"rss_bytes"` // the leader's highest in each tenth of it
	MatchP99S float64 `json:"match_p99_s"`
}

// OutageResult describes one loss of the leader at peak.
type OutageResult struct {
	Fault       string  `json:"fault"`
	ResumeS     float64 `json:"resume_s"`     // until a report sent after the fault was committed
	EverywhereS float64 `json:"everywhere_s"` // until one from each region was
	RebindS     float64 `json:"rebind_s"`     // until a pilot that reported after the fault had its next job
}

// FailoverResult describes the killing of the leader at peak.
type FailoverResult struct {
	OutageResult
	RecoverS    *float64 `json:"recover_s"`             // until under a tenth of a second's slots stood empty; null if over half a lease
	KnownS      *float64 `json:"known_s"`               // until the new leader counted every pilot, and so knew every job; null if over a lease and a quarter
	BacklogPerS float64  `json:"backlog_commits_per_s"` // from RebindS until then
	BySecond    []int64  `json:"commits_by_second"`     // in each from the kill, for half a lease
	LeasesLost  int64    `json:"leases_lost"`           // running attempts stopped, or bound elsewhere, within a lease and a quarter
	Expired     float64  `json:"leases_expired"`        // by the new leader's own count
	Raced       float64  `json:"raced"`                 // attempts that it started beside stragglers, which LeasesLost counts too
}

// ReplaceResult describes a follower's return with an empty disk, at half of peak.
type ReplaceResult struct {
	VotingS   float64 `json:"voting_s"`
	RSS       int64   `json:"rss_bytes"` // the follower's highest
	MatchP99S float64 `json:"match_p99_s"`
}

// ReclaimResult describes a wave of reclaims at half of peak.
type ReclaimResult struct {
	Reclaimed    int     `json:"reclaimed"`
	Rebound      int     `json:"rebound"`
	StaleReports int     `json:"stale_reports"`
	StaleCommits int     `json:"stale_commits"`
	MatchP99S    float64 `json:"match_p99_s"`
}

// run is one benchmark under way.
type run struct {
	Options
	grid   *grid
	users  *users
	fleet  *fleet
	result *Result
	led    string // who should lead; empty after a kill
}

// Run starts a grid in o.Dir, measures it and stops it.
func Run(ctx context.Context, o Options) (_ *Result, err error) {
	if min(o.Connections, o.Pilots, o.Queued, o.Users, o.Shapes, o.Regions, o.Relays, o.Matchmakers) < 1 || o.Rate <= 0 || o.Duration <= 0 || o.Lease <= 0 {
		return nil, errors.New("every count, rate and time must be above zero")
	}
	if (o.Failover || o.Replace || o.Nights > 0 || len(o.Outages) > 0) && o.Matchmakers < 3 {
		return nil, errors.New("losing a matchmaker needs three matchmakers or more")
	}
	if o.Slices < 0 || o.PieceSteps < 0 {
		return nil, errors.New("slices and steps cannot be negative")
	}
	for _, fault := range o.Outages {
		if !slices.Contains([]string{kill, pause, cut}, fault) {
			return nil, fmt.Errorf("an outage is one of kill, pause and cut, not %q", fault)
		}
	}
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	g, err := startGrid(ctx, o)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, g.Stop()) }()
	r := &run{Options: o, grid: g, result: &Result{Pilots: o.Pilots, Queued: o.Queued}}

	background, ctx := errgroup.WithContext(ctx)
	background.Go(func() error {
		if err := r.measure(ctx, background); err != nil {
			return err
		}
		return errFinished
	})
	if err := background.Wait(); !errors.Is(err, errFinished) {
		return nil, err
	}
	return r.result, nil
}

var errFinished = errors.New("finished")

func (r *run) measure(ctx context.Context, background *errgroup.Group) (err error) {
	if r.fleet, err = newFleet(ctx, r.Options, r.grid, background); err != nil { // first, since users are answered only once its stores run
		return err
	}
	if r.users, err = newUsers(ctx, r.Options, r.grid.admin); err != nil {
		return err
	}
	if err := r.startCaches(ctx, background); err != nil {
		return err
	}
	if err := r.fill(ctx); err != nil {
		return err
	}
	background.Go(func() error { return r.users.refill(ctx, r.fleet.begun.Load) })
	for _, phase := range []struct {
		name string
		on   bool
		run  func(context.Context) error
	}{
		{"pilots arrive", true, r.arrive},
		{"full speed", true, r.watchingLoop(&r.result.FullSpeedLoop, r.fullSpeed)},
		{"half of peak", true, r.watchingLoop(&r.result.MatchLoop, r.halfPeak)},
		{"soak", r.Soak > 0, r.soak},
		{"nights", r.Nights > 0, r.month},
		{"reclaim", r.Reclaim, r.reclaim},
		{"replace a follower", r.Replace, r.replace},
		{"outages", len(r.Outages) > 0, r.outages},
		{"crowds", len(r.Crowds) > 0, r.crowds},
		{"failover", r.Failover, r.failoverInCrowd},
		{"after the crowds", len(r.Crowds) > 0, func(ctx context.Context) error { return r.timeCrowd(ctx, 0) }},
	} {
		if !phase.on {
			continue
		}
		r.Progress("%s", phase.name)
		if err := errors.Join(phase.run(ctx), r.noteMemory(ctx)); err != nil {
			return fmt.Errorf("%s: %w", phase.name, err)
		}
	}
	return r.audit(ctx)
}
