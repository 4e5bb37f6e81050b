package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

const followEvery = 400 * time.Millisecond

// errNotLive means that an attempt has just ended or that its pilot is silent. The job's record will tell.
var errNotLive = errors.New("its pilot does not answer")

// Follow copies what a job prints while it runs, until it has ended or is held, and returns it.
// Each attempt is copied from its start; started, if not nil, is first called with its number.
// Of a job that has already ended, Follow copies the logs that [Job.Logged] picks.
func (c *Client) Follow(ctx context.Context, task uint64, number uint32, stdout, stderr io.Writer, started func(attempt int)) (Job, error) {
	f := &follower{to: [2]io.Writer{stdout, stderr}, started: started, attempt: -1}
	for {
		job, err := c.Job(ctx, task, number)
		if err != nil {
			return job, err
		}
		attempts := job.GetAttempts()
		if f.attempt >= 0 && !f.finished && OutcomeWord(attempts[f.attempt]) != Running {
			if err := f.finish(ctx, c, job); err != nil {
				return job, err
			}
		}
		if state := job.GetState(); state != Queued && state != Running {
			if last, _ := job.Logged(0); last != nil && (f.attempt < 0 || last != attempts[f.attempt]) {
				f.begin(attempts, last)
				err = f.finish(ctx, c, job)
			}
			return job, err
		}
		for _, a := range attempts {
			if (f.attempt < 0 || f.finished) && OutcomeWord(a) == Running {
				f.begin(attempts, a)
			}
		}
		more := false
		if f.attempt >= 0 && !f.finished {
			if more, err = f.peek(ctx, c, job); err != nil && !errors.Is(err, errNotLive) {
				return job, err
			}
		}
		if !more {
			select {
			case <-time.After(followEvery):
			case <-ctx.Done():
				return job, ctx.Err()
			}
		}
	}
}

// follower copies one attempt at a time.
type follower struct {
	to       [2]io.Writer // stdout and stderr
	started  func(int)
	attempt  int // its index among the job's, or -1
	copied   [2]int64
	finished bool
}

func (f *follower) begin(attempts []*api.Attempt, a *api.Attempt) {
	f.attempt, f.copied, f.finished = slices.Index(attempts, a), [2]int64{}, false
	if f.started != nil {
		f.started(f.attempt + 1)
	}
}

// peek copies what the pilot has, and reports whether to ask again at once.
func (f *follower) peek(ctx context.Context, c *Client, job Job) (more bool, _ error) {
	id := job.GetAttempts()[f.attempt].GetId()
	news, err := api.NewLiveClient(c.WithPatience(0).Connect()).Peek(ctx, &api.PeekRequest{
		Peek: &api.Peek{Id: id, StdoutFrom: f.copied[0], StderrFrom: f.copied[1]}, Capability: job.page.GetCapabilities()[id.GetTask()],
	})
	if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodeUnavailable {
		return false, errNotLive
	} else if err != nil {
		return false, err
	}
	for i, piece := range []*api.LogPiece{news.GetStdout(), news.GetStderr()} {
		if _, err := f.to[i].Write(piece.GetData()); err != nil {
			return false, err
		}
		f.copied[i], more = piece.GetNext(), more || len(piece.GetData()) >= 64<<10
	}
	return more, nil
}

// finish copies the rest from the stored logs, if the attempt left any.
func (f *follower) finish(ctx context.Context, c *Client, job Job) error {
	f.finished = true
	logs, err := c.Logs(ctx, job, job.GetAttempts()[f.attempt])
	if errors.Is(err, ErrNothingStored) {
		return nil
	}
	for i, log := range [][]byte{logs.Stdout, logs.Stderr} {
		if err == nil {
			_, err = f.to[i].Write(log[min(f.copied[i], int64(len(log))):])
		}
	}
	return err
}
