package control

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/proc"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/platform/dial"
)

// The ways to lose a leader.
const (
	kill  = "kill"
	pause = "pause"
	cut   = "cut" // from the other matchmakers and the relays
)

// strike returns once the fault is in force, with what ends it.
func (g *grid) strike(fault, name string) (mend func() error) {
	switch fault {
	case pause:
		g.Signal(name, syscall.SIGSTOP)
		return func() error { g.Signal(name, syscall.SIGCONT); return nil }
	case cut:
		heal := g.network.Cut([]string{name}, false)
		return func() error { heal(); return nil }
	}
	g.Kill(name)
	return func() error { return g.Start(name) }
}

// loseLeader brings the fleet to its peak, strikes the leader, and returns when commits and bindings have resumed.
func (r *run) loseLeader(ctx context.Context, fault string) (_ OutageResult, struck time.Time, mend func() error, _ error) {
	f := r.fleet
	f.setPace(r.Rate, r.Pilots)
	if err := errors.Join(flow.Sleep(ctx, r.Duration/2), r.noteMemory(ctx)); err != nil {
		return OutageResult{}, struck, nil, err
	}
	struck = time.Now()
	mend, r.led = r.grid.strike(fault, r.led), ""
	// What was asked until the fault was in force may have been answered by that leader.
	o, dying := &outage{began: time.Now(), commits: make([]atomic.Int64, min(r.Regions, r.Pilots)), bySecond: make([]atomic.Int64, r.Lease/2/time.Second)}, time.Since(struck)
	f.outage.Store(o)
	err := r.await(ctx, "commits resume", func() bool { first, _ := o.resumed(); return first != 0 && o.binding.Load() != 0 })
	first, last := o.resumed()
	result := OutageResult{fault, (dying + first).Seconds(), (dying + last).Seconds(), (dying + time.Duration(o.binding.Load())).Seconds()}
	r.Progress("%s: commits resumed after %.2f s, everywhere after %.2f s, and bindings after %.2f s", fault, result.ResumeS, result.EverywhereS, result.RebindS)
	return result, struck, mend, err
}

// outages loses the leader in each way in turn, each time from a grid that is whole and has every slot busy.
func (r *run) outages(ctx context.Context) error {
	for _, fault := range r.Outages {
		result, _, mend, err := r.loseLeader(ctx, fault)
		if mend != nil {
			err = errors.Join(err, mend())
		}
		if err != nil {
			return err
		}
		r.result.Outages = append(r.result.Outages, result)
		if err := r.quiesce(ctx); err != nil {
			return err
		}
		for _, p := range r.grid.Processes() {
			if p.Role == "matchmaker" {
				err = errors.Join(err, r.awaitVoter(ctx, p))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *run) awaitVoter(ctx context.Context, p localgrid.Process) error {
	transport := r.grid.admin.Dialer().Control(api.Role_ROLE_MATCHMAKER, time.Minute)
	defer transport.CloseIdleConnections()
	member := api.NewQuorumClient(dial.WithToken(transport, func() string { return r.grid.Config.Token }), "https://"+p.Address)
	return r.await(ctx, p.Name+" votes", func() bool {
		s, _ := member.Standing(ctx, new(api.StandingRequest)) // fails until it serves
		return s.GetState() == "follower" || s.GetState() == "leader"
	})
}

func (r *run) failover(ctx context.Context) error {
	f := r.fleet
	lost := f.stopped.Load() + f.retried.Load()
	outage, killed, _, err := r.loseLeader(ctx, kill)
	if err != nil {
		return err
	}
	result := &FailoverResult{OutageResult: outage}
	known := make(chan *float64, 1)
	go func() { known <- r.timeRollCall(ctx, killed) }()
	// A leader that cannot keep up with the peak never clears its backlog.
	resumed, commits := time.Now(), f.ended.Load()
	recovered := func() bool { return float64(f.idle.Load()) < r.Rate/10 }
	if err := r.await(ctx, "the backlog is gone", func() bool { return recovered() || time.Since(killed) > r.Lease/2 }); err != nil {
		return err
	}
	result.BacklogPerS = float64(f.ended.Load()-commits) / time.Since(resumed).Seconds()
	if recovered() {
		result.RecoverS = new(time.Since(killed).Seconds())
		r.Progress("the backlog was gone after %.2f s", *result.RecoverS)
	}
	// Slowly enough that many of the jobs that ran at the kill must outlast a lease.
	f.setPace(min(r.Rate, float64(r.Pilots)/r.Lease.Seconds()/2), r.Pilots)
	err = errors.Join(flow.Sleep(ctx, r.Lease*5/4-time.Since(killed)), r.quiesce(ctx))
	result.LeasesLost, r.result.Failover = f.stopped.Load()+f.retried.Load()-lost, result
	result.KnownS = <-known
	for i := range f.outage.Load().bySecond {
		result.BySecond = append(result.BySecond, f.outage.Load().bySecond[i].Load())
	}
	if err != nil {
		return err
	}
	leader, err := r.grid.leader(ctx)
	if err != nil {
		return err
	}
	counts, err := r.grid.metrics(ctx, leader.Address)
	result.Expired, result.Raced = counts["tess_dispatch_leases_expired_total"], counts["tess_dispatch_raced_total"]
	return err
}

// timeRollCall returns the seconds from a kill until the leader counts every pilot, or nil if that takes over a lease and a quarter.
func (r *run) timeRollCall(ctx context.Context, killed time.Time) *float64 {
	ctx, cancel := context.WithDeadline(ctx, killed.Add(r.Lease*5/4))
	defer cancel()
	for flow.Sleep(ctx, time.Second/4) == nil {
		state, _ := r.grid.admin.Overview.Grid(ctx, new(api.GridRequest))
		missing := r.Pilots
		if reclaim := r.result.Reclaim; reclaim != nil {
			missing -= reclaim.Reclaimed
		}
		for _, site := range state.GetSites() {
			missing -= int(site.GetPilots())
		}
		if missing <= 0 {
			r.Progress("every pilot was known after %.2f s", time.Since(killed).Seconds())
			return new(time.Since(killed).Seconds())
		}
	}
	return nil
}

// reclaim takes 30% of the first site's pilots within a lease. Every third gets no notice, and
// comes back with a result once its job has been bound elsewhere.
func (r *run) reclaim(ctx context.Context) error {
	f, result := r.fleet, new(ReclaimResult)
	site := slices.DeleteFunc(slices.Clone(f.pilots), func(p *pilot) bool { return p.site != 0 })
	var stale []*api.AttemptID
	waits, err := r.timeMatches(ctx, func() error {
		began, victims := time.Now(), (3*len(site)+9)/10
		for _, p := range site {
			if result.Reclaimed == victims {
				break
			}
			if err := flow.Sleep(ctx, r.Lease*time.Duration(result.Reclaimed)/time.Duration(victims)-time.Since(began)); err != nil {
				return err
			}
			notice := result.Reclaimed%3 != 0
			if id := p.reclaim(notice); id != nil {
				result.Reclaimed++
				if !notice {
					stale = append(stale, id)
				}
			}
		}
		return r.await(ctx, "every reclaimed job is bound again", func() bool {
			return f.rebound.Load() == int64(result.Reclaimed) && f.staleSettled.Load() == int64(len(stale))
		})
	})
	if err != nil {
		return err
	}
	result.Rebound, result.StaleReports, result.MatchP99S = int(f.rebound.Load()), len(stale), waits.quantile(0.99)
	r.result.Reclaim = result
	var mu sync.Mutex
	return flow.Parallel(ctx, len(stale), callers, func(ctx context.Context, i int) error {
		page, err := r.grid.admin.Tasks.Jobs(ctx, &api.JobsRequest{Task: stale[i].Task, From: stale[i].Job, Limit: 1, WithoutInputs: true})
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		for _, a := range page.Jobs[0].Attempts {
			if sameAttempt(a.Id, stale[i]) && (a.Outcome == api.Outcome_OUTCOME_SUCCEEDED || a.Outcome == api.Outcome_OUTCOME_PIECE_DONE) {
				result.StaleCommits++
			}
		}
		return nil
	})
}

func (r *run) replace(ctx context.Context) error {
	leader, err := r.grid.leader(ctx)
	if err != nil {
		return err
	}
	all := r.grid.Processes()
	follower := all[slices.IndexFunc(all, func(p localgrid.Process) bool { return p.Role == leader.Role && p.Name != leader.Name })]
	result := new(ReplaceResult)
	waits, err := r.timeMatches(ctx, func() error {
		r.grid.Kill(follower.Name)
		if err := errors.Join(os.RemoveAll(follower.Dir), r.grid.Start(follower.Name)); err != nil {
			return err
		}
		began := time.Now()
		defer func() { result.VotingS = time.Since(began).Seconds() }()
		return r.awaitVoter(ctx, follower)
	})
	if err != nil {
		return err
	}
	result.MatchP99S, r.result.Replace = waits.quantile(0.99), result
	_, result.RSS = proc.Memory(r.grid.Process(follower.Name).PID)
	return nil
}
