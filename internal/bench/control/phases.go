package control

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
)

const (
	// fullSpeedWindow is how many slots may stand empty while the highest rate is sought.
	fullSpeedWindow = 4000
	// patience is how long the benchmark waits for something that should take seconds.
	patience = 3 * time.Minute
)

type samples struct {
	mu    sync.Mutex
	times []time.Duration
}

func (s *samples) add(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.times = append(s.times, d)
}

func (s *samples) quantile(q float64) float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.times) == 0 {
		return 0
	}
	slices.Sort(s.times)
	return s.times[int(math.Ceil(q*float64(len(s.times))))-1].Seconds()
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *run) await(ctx context.Context, what string, done func() bool) error {
	for deadline := time.Now().Add(patience); !done(); {
		if time.Now().After(deadline) {
			return fmt.Errorf("gave up waiting until %s; %d slots stand empty", what, r.fleet.idle.Load())
		}
		if err := sleep(ctx, 2*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) noteMemory(ctx context.Context) error {
	leader, err := r.grid.leader(ctx)
	if err != nil {
		return err
	}
	now, err1 := memory(leader.PID, "VmRSS")
	highest, err2 := memory(leader.PID, "VmHWM")
	r.result.RSSByPhase, r.result.LeaderRSS = append(r.result.RSSByPhase, now), max(r.result.LeaderRSS, highest)
	return errors.Join(err1, err2)
}

func (r *run) fill(ctx context.Context) error {
	r.Progress("submitting %d jobs", r.Queued+r.Pilots)
	if err := r.noteMemory(ctx); err != nil {
		return err
	}
	began := time.Now()
	if err := r.users.submitUpTo(ctx, func() int64 { return int64(r.Queued + r.Pilots) }); err != nil {
		return err
	}
	r.result.FillS = time.Since(began).Seconds()
	if err := errors.Join(sleep(ctx, min(r.Duration, 2*time.Second)), r.noteMemory(ctx)); err != nil {
		return err
	}
	r.result.RSSPerQueued = float64(r.result.RSSByPhase[1]-r.result.RSSByPhase[0]) / float64(r.Queued+r.Pilots)
	took, err := r.users.timeBigTask(ctx)
	r.result.Submit100kS = took.Seconds()
	return err
}

func (r *run) arrive(ctx context.Context) error {
	began := time.Now()
	if err := r.fleet.arrive(ctx); err != nil {
		return err
	}
	err := r.quiesce(ctx)
	r.result.AllMatchedS = time.Since(began).Seconds()
	return err
}

// quiesce stops jobs from ending, and waits until every slot is busy.
func (r *run) quiesce(ctx context.Context) error {
	r.fleet.setPace(0, 0)
	return r.await(ctx, "every pilot has a job", func() bool { return r.fleet.idle.Load() == 0 })
}

func (r *run) fullSpeed(ctx context.Context) error {
	f := r.fleet
	leader, err := r.grid.leader(ctx)
	if err != nil {
		return err
	}
	f.setPace(1e9, fullSpeedWindow)
	if err := sleep(ctx, r.Duration/5); err != nil {
		return err
	}
	cpuBefore, err := cpuSeconds(leader.PID)
	began, commits, starts := time.Now(), f.committed.Load(), f.started.Load()
	r.result.SlowestPerS = math.Inf(1)
	for err == nil && time.Since(began) < r.Duration {
		from, before := time.Now(), f.committed.Load()
		err = sleep(ctx, min(time.Second, r.Duration))
		r.result.SlowestPerS = min(r.result.SlowestPerS, float64(f.committed.Load()-before)/time.Since(from).Seconds())
	}
	took := time.Since(began).Seconds()
	r.result.CommitsPerS, r.result.StartsPerS = float64(f.committed.Load()-commits)/took, float64(f.started.Load()-starts)/took
	cpuAfter, cpuErr := cpuSeconds(leader.PID)
	r.result.LeaderCores = (cpuAfter - cpuBefore) / took
	return errors.Join(err, cpuErr, r.quiesce(ctx))
}

// timeMatches runs the fleet at half of peak during work, and returns every slot's wait, however long it lasts.
func (r *run) timeMatches(ctx context.Context, work func() error) (*samples, error) {
	waits := new(samples)
	r.fleet.waits.Store(waits)
	defer r.fleet.waits.Store(nil)
	r.fleet.setPace(r.Rate/2, r.Pilots)
	return waits, errors.Join(work(), r.quiesce(ctx))
}

func (r *run) halfPeak(ctx context.Context) error {
	statuses, commits := new(samples), r.fleet.committed.Load()
	waits, err := r.timeMatches(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, r.Duration)
		defer cancel()
		return r.users.timeStatus(ctx, statuses)
	})
	r.result.MatchRate = float64(r.fleet.committed.Load()-commits) / r.Duration.Seconds()
	r.result.MatchP50S, r.result.MatchP99S, r.result.StatusP99S = waits.quantile(0.5), waits.quantile(0.99), statuses.quantile(0.99)
	return err
}

func (r *run) failover(ctx context.Context) error {
	f := r.fleet
	leader, err := r.grid.leader(ctx)
	if err != nil {
		return err
	}
	f.setPace(r.Rate, r.Pilots)
	if err := errors.Join(sleep(ctx, r.Duration/2), r.noteMemory(ctx)); err != nil {
		return err
	}
	lost, killed := f.stopped.Load()+f.retried.Load(), time.Now()
	r.grid.Kill(leader.Name)
	// What was asked until the process had gone may have been answered by it.
	o, dying := &outage{began: time.Now()}, time.Since(killed)
	f.outage.Store(o)
	if err := r.await(ctx, "commits resume", func() bool { return o.commit.Load() != 0 && o.binding.Load() != 0 }); err != nil {
		return err
	}
	if err := r.await(ctx, "the backlog is gone", func() bool { return float64(f.idle.Load()) < r.Rate/10 }); err != nil {
		return err
	}
	result := &FailoverResult{
		ResumeS: (dying + time.Duration(o.commit.Load())).Seconds(), RebindS: (dying + time.Duration(o.binding.Load())).Seconds(),
		RecoverS: time.Since(killed).Seconds(),
	}
	// Slowly enough that many of the jobs that ran at the kill must outlast a lease.
	f.setPace(min(r.Rate, float64(r.Pilots)/r.Lease.Seconds()/2), r.Pilots)
	err = errors.Join(sleep(ctx, r.Lease*3/2-time.Since(killed)), r.quiesce(ctx))
	result.LeasesLost, r.result.Failover = f.stopped.Load()+f.retried.Load()-lost, result
	return err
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
			if err := sleep(ctx, r.Lease*time.Duration(result.Reclaimed)/time.Duration(victims)-time.Since(began)); err != nil {
				return err
			}
			notice := result.Reclaimed%3 != 0
			if id := p.reclaim(notice); id != nil {
				if result.Reclaimed++; !notice {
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
	return inParallel(ctx, len(stale), callers, func(ctx context.Context, i int) error {
		page, err := r.grid.admin.Tasks.Jobs(ctx, &api.JobsRequest{Task: stale[i].Task, From: stale[i].Job, Limit: 1, WithoutInputs: true})
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		for _, a := range page.Jobs[0].Attempts {
			if sameAttempt(a.Id, stale[i]) && a.Outcome == api.Outcome_OUTCOME_SUCCEEDED {
				result.StaleCommits++
			}
		}
		return nil
	})
}

// audit demands that the log holds a commit for each report that the pilots saw settled, since those were counted.
func (r *run) audit(ctx context.Context) error {
	seen := r.fleet.committed.Load()
	logged, err := r.users.committed(ctx)
	if err == nil && logged < seen {
		return fmt.Errorf("pilots saw %d results settled, and the log has only %d commits", seen, logged)
	}
	return err
}
