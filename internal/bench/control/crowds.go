package control

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/bench/flow"
)

// CrowdResult describes the leader at half of peak, while a crowd of callers list and submit without a pause.
type CrowdResult struct {
	Callers         int     `json:"callers"`
	ListingsPerS    float64 `json:"listings_per_s"` // that the crowd was given
	SubmissionsPerS float64 `json:"submissions_per_s"`
	Failures        int64   `json:"failures"` // its calls that outlasted a client's patience
	CommitsPerS     float64 `json:"commits_per_s"`
	MatchP50S       float64 `json:"match_p50_s"`
	MatchP99S       float64 `json:"match_p99_s"`
	BystanderP50S   float64 `json:"bystander_p50_s"` // for a user who is not in it to submit a job and list their tasks
	BystanderMaxS   float64 `json:"bystander_max_s"`
}

// A crowd counts what its callers have been answered.
type crowd struct{ listings, submissions, failures atomic.Int64 }

func submitOneJob(ctx context.Context, user *client.Client) error {
	spec := &api.TaskSpec{Count: 1, Program: &api.Program{Command: []string{"true"}}, Needs: &api.Needs{Resources: &api.Resources{Cores: 1}}}
	_, err := user.Tasks.Submit(ctx, &api.SubmitRequest{Key: client.NewKey(), Spec: spec})
	return err
}

// amidCrowd calls work while so many callers are busy. Most of them are a few users. Half submit, and the others list tasks or jobs.
func (u *users) amidCrowd(ctx context.Context, callers int, work func(*crowd) error) error {
	u.mu.Lock()
	known := slices.Clone(u.recent)
	u.mu.Unlock()
	c, who := new(crowd), rand.NewZipf(rand.New(rand.NewPCG(u.Seed, 2)), 1.3, 2, uint64(len(known)-1))
	var calling sync.WaitGroup
	defer calling.Wait()
	ctx, disperse := context.WithCancel(ctx)
	defer disperse()
	for i := range callers {
		s := known[who.Uint64()]
		calling.Go(func() {
			for ctx.Err() == nil {
				var err error
				answered := &c.listings
				switch i % 4 {
				case 0:
					_, err = s.user.Tasks.ListTasks(ctx, &api.ListTasksRequest{Limit: 1000})
				case 1:
					_, err = s.user.Tasks.Jobs(ctx, &api.JobsRequest{Task: s.task, Limit: 1000})
				default:
					answered, err = &c.submissions, submitOneJob(ctx, s.user)
				}
				if err == nil {
					answered.Add(1)
				} else if ctx.Err() == nil {
					c.failures.Add(1)
				}
			}
		})
	}
	return work(c)
}

func (r *run) crowds(ctx context.Context) error {
	for _, callers := range r.Crowds {
		if err := r.timeCrowd(ctx, callers); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) timeCrowd(ctx context.Context, callers int) error {
	issued, err := r.grid.admin.Admin.IssueToken(ctx, &api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: "bystander"})
	if err != nil {
		return err
	}
	bystander, turns, result := r.grid.admin.As(issued.GetToken()), new(samples), CrowdResult{Callers: callers}
	waits, err := r.timeMatches(ctx, func() error {
		return r.users.amidCrowd(ctx, callers, func(c *crowd) error {
			began, commits := time.Now(), r.fleet.ended.Load()
			for time.Since(began) < r.Duration {
				asked := time.Now()
				submitErr := submitOneJob(ctx, bystander)
				_, listErr := bystander.Tasks.ListTasks(ctx, &api.ListTasksRequest{Limit: 20})
				turns.add(time.Since(asked))
				if err := errors.Join(submitErr, listErr, flow.Sleep(ctx, 50*time.Millisecond)); err != nil {
					return err
				}
			}
			took := time.Since(began).Seconds()
			result.ListingsPerS, result.SubmissionsPerS = float64(c.listings.Load())/took, float64(c.submissions.Load())/took
			result.Failures, result.CommitsPerS = c.failures.Load(), float64(r.fleet.ended.Load()-commits)/took
			return nil
		})
	})
	result.MatchP50S, result.MatchP99S, result.BystanderP50S, result.BystanderMaxS = waits.quantile(0.5), waits.quantile(0.99), turns.quantile(0.5), turns.quantile(1)
	r.Progress("%+v", result)
	r.result.Crowds = append(r.result.Crowds, result)
	return err
}

// failoverInCrowd keeps the last crowd, if there is any, calling throughout.
func (r *run) failoverInCrowd(ctx context.Context) error {
	callers := 0
	if n := len(r.Crowds); n > 0 {
		callers = r.Crowds[n-1]
	}
	return r.users.amidCrowd(ctx, callers, func(*crowd) error { return r.failover(ctx) })
}
