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
// retries, or for 0 the one that committed, or else the last that is running or kept any.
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
	return j.pieces(func(a *api.Attempt) bool { return OutcomeWord(a) == Running })
}

// CancelledPieces returns those that were running when the job was cancelled and have kept their logs, in step order.
func (j Job) CancelledPieces() []*api.Attempt {
	return j.pieces(func(a *api.Attempt) bool {
		return j.GetState() == Cancelled && !j.GetRemoved() && a.GetStored().GetObject() == api.LastLogsObject(a.GetId())
	})
}

func (j Job) pieces(wanted func(*api.Attempt) bool) []*api.Attempt {
	pieces := slices.DeleteFunc(slices.Clone(j.GetAttempts()), func(a *api.Attempt) bool { return a.Piece() == "" || !wanted(a) })
	slices.SortFunc(pieces, func(a, b *api.Attempt) int { return cmp.Compare(a.GetId().GetPiece(), b.GetId().GetPiece()) })
	return pieces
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

// AwaitLogs returns a job again once the pilots have stored its logs, if it has only just been cancelled.
func (c *Client) AwaitLogs(ctx context.Context, task uint64, job Job) (_ Job, err error) {
	const patience = 10 * time.Second
	due := func(a *api.Attempt) bool {
		return a.GetOutcome() == api.Outcome_OUTCOME_STOPPED && a.GetStored() == nil && time.Since(time.UnixMilli(a.GetEndedMs())).Abs() < patience
	}
	for failures := 1; err == nil && job.GetState() == Cancelled && !job.GetRemoved() && slices.ContainsFunc(job.GetAttempts(), due); failures++ {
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
	removed := 0
	err := inOrder(ctx, c.Jobs(ctx, task, ""), func(ctx context.Context, job Job) (func() error, error) {
		if job.GetRemoved() && job.GetState() == Committed && !job.GetIntermediate() {
			return func() error { removed++; return nil }, nil
		}
		job, err := c.AwaitLogs(ctx, task, job)
		if err != nil {
			return nil, err
		}
		chosen, _ := job.Logged(attempt)
		if chosen.GetStored() == nil {
			return nil, nil
		}
		logs, err := c.Logs(ctx, job, chosen)
		return func() error { return each(job, logs) }, err
	})
	if err == nil && removed > 0 {
		err = fmt.Errorf("task %d is %w: the logs of %d of its jobs have been removed", task, ErrIncomplete, removed)
	}
	return err
}
