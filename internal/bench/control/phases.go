package control

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/proc"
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

func (r *run) await(ctx context.Context, what string, done func() bool) error {
	for deadline := time.Now().Add(patience); !done(); {
		if time.Now().After(deadline) {
			return fmt.Errorf("gave up waiting until %s; %d slots stand empty", what, r.fleet.idle.Load())
		}
		if err := flow.Sleep(ctx, 2*time.Millisecond); err != nil {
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
	if r.led != "" && r.led != leader.Name {
		r.result.Elections++
	}
	r.led = leader.Name
	_, r.result.RelayRSS = proc.Memory(r.grid.Process(relayName(0, 0)).PID)
	now, highest := proc.Memory(leader.PID)
	r.result.RSSByPhase, r.result.LeaderRSS = append(r.result.RSSByPhase, now), max(r.result.LeaderRSS, highest)
	return nil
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
	if err := errors.Join(flow.Sleep(ctx, min(r.Duration, 2*time.Second)), r.noteMemory(ctx)); err != nil {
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
	if err := flow.Sleep(ctx, r.Duration/5); err != nil {
		return err
	}
	before := r.grid.cpuSeconds(leader)
	began, commits, ends, starts := time.Now(), f.committed.Load(), f.ended.Load(), f.started.Load()
	r.result.SlowestPerS = math.Inf(1)
	for err == nil && time.Since(began) < r.Duration {
		from, before := time.Now(), f.ended.Load()
		err = flow.Sleep(ctx, min(time.Second, r.Duration))
		r.result.SlowestPerS = min(r.result.SlowestPerS, float64(f.ended.Load()-before)/time.Since(from).Seconds())
		if tenths := &r.result.RSSAtFullSpeed; err == nil && len(*tenths) < int(10*time.Since(began)/r.Duration) {
			rss, _ := proc.Memory(leader.PID)
			*tenths = append(*tenths, rss)
		}
	}
	took := time.Since(began).Seconds()
	r.result.CommitsPerS, r.result.StartsPerS = float64(f.committed.Load()-commits)/took, float64(f.started.Load()-starts)/took
	r.result.EndsPerS = float64(f.ended.Load()-ends) / took
	after := r.grid.cpuSeconds(leader)
	r.result.LeaderCores, r.result.FollowerCores = (after.leader-before.leader)/took, (after.followers-before.followers)/took
	r.result.RelayCores, r.result.BenchCores = (after.relays-before.relays)/took, (after.bench-before.bench)/took
	r.Progress("%.0f attempts end and %.0f jobs commit a second", r.result.EndsPerS, r.result.CommitsPerS)
	return errors.Join(err, r.quiesce(ctx))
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
	statuses, commits, stolen := new(samples), r.fleet.ended.Load(), stolenSeconds()
	waits, err := r.timeMatches(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, r.Duration)
		defer cancel()
		return r.users.timeStatus(ctx, statuses)
	})
	r.result.MatchRate = float64(r.fleet.ended.Load()-commits) / r.Duration.Seconds()
	r.result.MatchP50S, r.result.MatchP99S, r.result.StatusP99S = waits.quantile(0.5), waits.quantile(0.99), statuses.quantile(0.99)
	r.result.MatchMaxS, r.result.MatchStolenCores = waits.quantile(1), (stolenSeconds()-stolen)/r.Duration.Seconds()
	return err
}

func (r *run) soak(ctx context.Context) error {
	const tenths, looks = 10, 50
	leader, err := r.grid.leader(ctx)
	if err != nil {
		return err
	}
	result, commits := &SoakResult{RSS: make([]int64, tenths)}, r.fleet.committed.Load()
	waits, err := r.timeMatches(ctx, func() error {
		for i := range tenths * looks {
			if err := flow.Sleep(ctx, r.Soak/(tenths*looks)); err != nil {
				return err
			}
			rss, _ := proc.Memory(leader.PID)
			result.RSS[i/looks] = max(result.RSS[i/looks], rss)
		}
		return nil
	})
	result.Commits, result.MatchP99S, r.result.Soak = r.fleet.committed.Load()-commits, waits.quantile(0.99), result
	if now, lookErr := r.grid.leader(ctx); lookErr == nil && now.Name != leader.Name {
		return fmt.Errorf("%s stopped leading, so its memory says nothing", leader.Name)
	}
	return err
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
