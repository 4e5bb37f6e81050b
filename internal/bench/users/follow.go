package users

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/job"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/dial"
)

const (
	// Tasks are looked at every pollS, or less often if that would be over tasksPerS or jobsPerS in all.
	pollS, tasksPerS, jobsPerS = 3, 200, 5000
	// One result in earlyShare is also fetched during the night, to be compared
	// at the end. Fetching all would let readers repair what the stores should.
	earlyShare = 4
	// repeats is how many submissions are sent again at the end, under the same key.
	repeats = 50
)

// follow watches a task until all its jobs that can end have ended.
func (u *Users) follow(ctx context.Context, b *batch) {
	if b.parked == len(b.jobs) {
		return
	}
	u.followedTasks.Add(1)
	u.followedJobs.Add(int64(len(b.jobs)))
	defer u.followedTasks.Add(-1)
	defer u.followedJobs.Add(-int64(len(b.jobs)))
	for failures := 0; (b.status.Committed+b.status.Failed+b.status.Cancelled < len(b.jobs)-b.parked || b.delivery.GetState() == api.DeliveryCopying) && ctx.Err() == nil; {
		waitS := float64(max(pollS, u.followedTasks.Load()/tasksPerS, u.followedJobs.Load()/jobsPerS))
		changed, err := u.status(ctx, b, b.user, waitS*(0.5+rand.Float64()), false) //nolint:gosec // Only spreads the polls.
		if dial.Final(err) {
			return
		}
		if err != nil {
			failures++
			_ = dial.Pause(ctx, failures, time.Second)
			continue
		}
		failures = 0
		if changed {
			_ = u.list(ctx, b, b.user, false, func(o output) {
				if o.number%earlyShare == 0 {
					ctx, cancel := context.WithTimeout(ctx, time.Second)
					defer cancel()
					u.fetch(ctx, b, o, false)
				}
			})
		}
	}
}

func (u *Users) status(ctx context.Context, b *batch, c *client.Client, waitS float64, final bool) (changed bool, err error) {
	sent := time.Now()
	s, err := c.Tasks.Status(ctx, &api.StatusRequest{Task: b.task, WaitS: waitS})
	now := history.Status{
		Task: b.task, State: s.GetState(), Total: int(s.GetTotal()), Queued: int(s.GetQueued()), Running: int(s.GetRunning()), Held: int(s.GetHeld()),
		Committed: int(s.GetCommitted()), Failed: int(s.GetFailed()), Cancelled: int(s.GetCancelled()), Final: final,
	}
	changed = now != b.status
	if changed && ctx.Err() == nil {
		if err == nil {
			u.committed.Add(int64(now.Committed - b.status.Committed))
			b.status = now
		}
		now.Call = u.call(sent, err)
		u.log.Add(history.Entry{Status: &now})
	}
	for _, d := range s.GetDeliveries() {
		u.lookAtDestination(b, d, final)
	}
	return changed, err
}

// An output is the means to fetch one committed job's result.
type output struct {
	number     uint32
	capability string
	stored     *api.Stored
}

// list records the jobs whose account has changed, and passes on the outputs of those that committed.
func (u *Users) list(ctx context.Context, b *batch, c *client.Client, final bool, committed func(output)) error {
	for req := (&api.JobsRequest{Task: b.task, WithoutInputs: true}); ; {
		page, err := c.Tasks.Jobs(ctx, req)
		if err != nil {
			return err
		}
		u.storesOnce.Do(func() {
			u.stores = storeclient.New(&http.Client{Transport: u.admin.Dialer().Bulk(api.Role_ROLE_STORE)}, storeclient.Fixed(page.Stores))
			u.stores.GiveUpAfter = 15 * time.Second
		})
		for _, j := range page.Jobs {
			if int(j.Job) >= len(b.jobs) || len(j.Attempts) == 0 && j.State == "queued" && b.recorded[j.Job] == "" {
				continue
			}
			r := u.describe(b, j, final)
			if digest := fmt.Sprint(*r); digest != b.recorded[j.Job] {
				b.recorded[j.Job] = digest
				u.log.Add(history.Entry{Job: r})
				if i := slices.IndexFunc(j.Attempts, func(a *api.Attempt) bool { return a.Outcome == api.Outcome_OUTCOME_SUCCEEDED }); i >= 0 {
					committed(output{j.Job, page.Capabilities[b.task], j.Attempts[i].Stored})
				}
			}
		}
		if page.Next == nil {
			return nil
		}
		req.From = *page.Next
	}
}

func (u *Users) describe(b *batch, j *api.Job, final bool) *history.Job {
	r := &history.Job{Name: b.jobs[j.Job].Name, Task: b.task, Number: j.Job, State: j.State, Reason: j.Reason, Final: final}
	for _, a := range j.Attempts {
		seen := history.Attempt{
			ID:    job.AttemptName(fmt.Sprint(a.Id.GetTask()), fmt.Sprint(a.Id.GetJob()), fmt.Sprint(a.Id.GetAttempt()), fmt.Sprint(a.Id.GetPiece())),
			Piece: int(a.Id.GetPiece()), EndStep: int(a.EndStep), Region: a.Region, Reason: a.Reason,
			Pilot: strings.TrimPrefix(a.Pilot, a.Site+"/"), BoundS: u.log.Seconds(time.UnixMilli(a.StartedMs)),
			UsedTry: a.Outcome >= api.Outcome_OUTCOME_FAILED && a.Outcome <= api.Outcome_OUTCOME_OUT_OF_DISK,
		}
		if seen.Handout, seen.Outlived = a.Id.GetHandout() != 0, a.Outlived; seen.Handout && seen.Outlived {
			seen.UsedTry = false
		}
		if a.Races != 0 {
			seen.Races = job.AttemptName(fmt.Sprint(a.Id.GetTask()), fmt.Sprint(a.Id.GetJob()), fmt.Sprint(a.Races), fmt.Sprint(a.Id.GetPiece()))
		}
		if a.Outcome != api.Outcome_OUTCOME_UNSPECIFIED {
			seen.Outcome = strings.ToLower(strings.TrimPrefix(a.Outcome.String(), "OUTCOME_"))
			seen.EndedS = u.log.Seconds(time.UnixMilli(a.EndedMs))
		}
		r.Attempts = append(r.Attempts, seen)
	}
	return r
}

// fetch downloads and records a result. It returns nil if that failed.
func (u *Users) fetch(ctx context.Context, b *batch, o output, final bool) []byte {
	var result bytes.Buffer
	f := &history.Fetch{Job: b.jobs[o.number].Name, Final: final}
	defer func() { u.log.Add(history.Entry{Fetch: f}) }()
	if err := u.stores.Read(ctx, o.capability, o.stored, job.ResultFile, &result); err != nil {
		f.Error = err.Error()
		return nil
	}
	f.Describe(result.Bytes())
	return result.Bytes()
}

// Collect takes the last look at every task, saves each result as dir/JOB, and
// repeats some submissions. What the grid cannot give shows in the history; the
// error is for trouble with dir.
func (u *Users) Collect(ctx context.Context, dir string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute+time.Duration(u.scenario.Bounds.MustCommit)*5*time.Millisecond)
	defer cancel()
	var saving errgroup.Group
	saving.SetLimit(parallel)
	accepted := slices.DeleteFunc(slices.Clone(u.batches), func(b *batch) bool { return b.task == 0 })
	_ = each(ctx, accepted, func(_ context.Context, b *batch) error { // fetches outlive this loop
		c := b.user.WithPatience(client.DefaultPatience)
		if _, err := u.status(ctx, b, c, 0, true); err != nil || b.status.Queued == b.parked && b.parked == len(b.jobs) {
			return nil //nolint:nilerr // It is in the history.
		}
		_ = u.list(ctx, b, c, true, func(o output) {
			saving.Go(func() error {
				result, path := u.fetch(ctx, b, o, true), filepath.Join(dir, string(b.jobs[o.number].Name))
				if result == nil {
					return nil
				}
				if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
					return err
				}
				return os.WriteFile(path, result, 0o644)
			})
		})
		return nil
	})
	rand.Shuffle(len(accepted), func(i, j int) { accepted[i], accepted[j] = accepted[j], accepted[i] })
	_ = each(ctx, accepted[:min(len(accepted), repeats)], u.submit)
	return saving.Wait()
}
