package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/dial"
)

// Logs is what an attempt's program printed. The grid bounds the size of each stream.
type Logs struct{ Stdout, Stderr []byte }

// Logged picks the attempt whose logs to read: the one with that number, counted from 1 over all
// retries, or for 0 the one that committed, or the first of [Job.CancelledLogs], or else the last that is running or kept any.
func (j Job) Logged(number int) (*api.Attempt, error) {
	attempts := j.GetAttempts()
	switch {
	case number > len(attempts):
		return nil, fmt.Errorf("job %d has no attempt %d: it has had %d", j.GetJob(), number, len(attempts))
	case len(attempts) == 0:
		return nil, fmt.Errorf("job %d is %s and has not run, so it has no logs", j.GetJob(), j.GetState())
	case j.GetRemoved():
		return nil, fmt.Errorf("the logs of job %d have been removed", j.GetJob())
	case number > 0:
		attempts = attempts[number-1 : number]
	case j.Result() != nil:
		return j.Result(), nil
	case len(j.CancelledLogs()) > 0:
		return j.CancelledLogs()[0], nil
	}
	var last *api.Attempt // pieces end in any order
	for _, attempt := range slices.Backward(attempts) {
		if OutcomeWord(attempt) == Running {
			return attempt, nil
		}
		if attempt.GetStored() != nil && (last == nil || attempt.Piece() != "" && attempt.GetEndedMs() > last.GetEndedMs()) {
			last = attempt
		}
	}
	if last != nil {
		return last, nil
	}
	if attempts[len(attempts)-1].GetOutcome() == api.Outcome_OUTCOME_PIECE_DONE {
		return nil, fmt.Errorf("job %d %w: a finished piece's logs join the job's when it is merged", j.GetJob(), ErrNothingStored)
	}
	return nil, fmt.Errorf("job %d %w: the attempt was %s", j.GetJob(), ErrNothingStored, OutcomeWord(attempts[len(attempts)-1]))
}

// RunningPieces returns the live attempts of a job that is in pieces, in step order.
func (j Job) RunningPieces() []*api.Attempt {
	pieces := slices.DeleteFunc(slices.Clone(j.GetAttempts()), func(a *api.Attempt) bool { return a.Piece() == "" || OutcomeWord(a) != Running })
	slices.SortFunc(pieces, inStepOrder)
	return pieces
}

// CancelledLogs returns the attempts that together have what a cancelled job had printed, in step order: for each piece, the one that got furthest.
func (j Job) CancelledLogs() (kept []*api.Attempt) {
	all := j.GetAttempts()
	kept = slices.DeleteFunc(slices.Clone(all), func(a *api.Attempt) bool {
		return j.GetState() != Cancelled || a.GetId().GetTask() != all[len(all)-1].GetId().GetTask() || a.GetStored().GetObject() != api.LastLogsObject(a.GetId())
	})
	slices.SortStableFunc(kept, func(a, b *api.Attempt) int { return cmp.Compare(b.GetStored().GetSize(), a.GetStored().GetSize()) })
	if len(kept) > 0 && kept[0].GetId().GetPiece() == kept[0].GetEndStep() && kept[0].Piece() != "" { // a merge that has gathered the pieces' logs
		return kept[:1]
	}
	slices.SortStableFunc(kept, inStepOrder)
	return slices.CompactFunc(kept, func(a, b *api.Attempt) bool { return inStepOrder(a, b) == 0 })
}

func inStepOrder(a, b *api.Attempt) int {
	return cmp.Compare(a.GetId().GetPiece(), b.GetId().GetPiece())
}

// Logs returns an attempt's logs: from the stores or, so far, from its pilot if it is running.
func (c *Client) Logs(ctx context.Context, job Job, attempt *api.Attempt) (Logs, error) {
	return c.LogEnds(ctx, job, attempt, math.MaxInt64)
}

// LogEnds is [Client.Logs], but may leave out what comes before the last so many bytes of each log.
func (c *Client) LogEnds(ctx context.Context, job Job, attempt *api.Attempt, last int64) (Logs, error) {
	if OutcomeWord(attempt) == Running {
		return c.liveLogs(ctx, job, attempt, last)
	}
	var files map[string][]byte
	err := c.fromStores(ctx, job, attempt, func(stores *storeclient.Client, capability string) (err error) {
		files, err = stores.Contents(ctx, capability, attempt.GetStored(), "stdout", "stderr")
		return err
	})
	return Logs{withSeams(files, "stdout"), withSeams(files, "stderr")}, err
}

// withSeams gives a stored log as its pilot gave it while the job ran.
func withSeams(files map[string][]byte, stream string) []byte {
	var runs [][]byte
	for i := 1; ; i++ {
		run, kept := files[api.LogOfRun(stream, i)]
		if !kept {
			return append(files[stream], bytes.Join(runs, []byte(api.LogSeam))...)
		}
		runs = append(runs, run)
	}
}

// AwaitLogs returns a job again once its logs are stored, if it has been cancelled. It gives up after 10 s, with Job.LogsDue still set.
func (c *Client) AwaitLogs(ctx context.Context, task uint64, job Job) (Job, error) {
	return c.awaitLogs(ctx, task, job, time.Now())
}

func (c *Client) awaitLogs(ctx context.Context, task uint64, job Job, since time.Time) (_ Job, err error) {
	const patience = 10 * time.Second
	for failures := 1; err == nil && job.GetLogsDue() && time.Since(since) < patience; failures++ {
		if err = dial.Pause(ctx, failures, followEvery); err == nil {
			job, err = c.Job(ctx, task, job.GetJob())
		}
	}
	return job, err
}

func (c *Client) liveLogs(ctx context.Context, job Job, attempt *api.Attempt, last int64) (Logs, error) {
	var stdout, stderr bytes.Buffer
	f := newFollower(attempt, &stdout, &stderr)
	err := f.catchUp(ctx, c, job, last)
	if !errors.Is(err, errNotLive) {
		return Logs{stdout.Bytes(), stderr.Bytes()}, err
	}
	// It has just ended, perhaps.
	if job, err = c.Job(ctx, attempt.GetId().GetTask(), job.GetJob()); err != nil {
		return Logs{}, err
	}
	if job, err = c.AwaitLogs(ctx, attempt.GetId().GetTask(), job); err != nil {
		return Logs{}, err
	}
	now := cmp.Or(job.Result(), f.find(job))
	if now.GetOutcome() == api.Outcome_OUTCOME_PIECE_DONE {
		return Logs{stdout.Bytes(), stderr.Bytes()}, nil
	}
	if now != nil && OutcomeWord(now) != Running {
		return c.Logs(ctx, job, now)
	}
	return Logs{}, fmt.Errorf("job %d is running, but %w", job.GetJob(), errNotLive)
}

// TaskLogs calls each, in job order, with the stored logs of every job that has some.
// The attempt's number is as for [Job.Logged]. If a committed job has been removed, it then returns an error that wraps [ErrIncomplete].
func (c *Client) TaskLogs(ctx context.Context, task uint64, attempt int, each func(Job, Logs) error) error {
	removed, began := 0, time.Now()
	err := inOrder(ctx, c.Jobs(ctx, task, ""), func(ctx context.Context, job Job) (func() error, error) {
		if job.GetRemoved() && job.GetState() == Committed && !job.GetIntermediate() {
			return func() error { removed++; return nil }, nil
		}
		job, err := c.awaitLogs(ctx, task, job, began)
		if err != nil {
			return nil, err
		}
		chosen, _ := job.Logged(attempt)
		if chosen.GetStored() == nil {
			return nil, nil
		}
		logs, err := c.Logs(ctx, job, chosen)
		for i, pieces := 1, job.CancelledLogs(); attempt == 0 && i < len(pieces) && err == nil; i++ {
			var more Logs
			more, err = c.Logs(ctx, job, pieces[i])
			logs = Logs{append(logs.Stdout, more.Stdout...), append(logs.Stderr, more.Stderr...)}
		}
		return func() error { return each(job, logs) }, err
	})
	if err == nil && removed > 0 {
		err = fmt.Errorf("task %d is %w: the logs of %d of its jobs have been removed", task, ErrIncomplete, removed)
	}
	return err
}
