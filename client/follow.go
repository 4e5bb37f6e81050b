package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

const followEvery = 400 * time.Millisecond

// errNotLive means that an attempt has just ended or that its pilot is silent. The job's record will tell.
var errNotLive = errors.New("its pilot does not answer")

// Follow copies what a job prints while it runs, until it has ended or is held, and returns it.
// Each attempt is copied from its start; started, if not nil, is first called with its number.
// Of a job in pieces it copies the first piece as that runs, and the others in step order once they are merged.
// Of a job that has already ended, Follow copies the logs that [Job.Logged] picks.
func (c *Client) Follow(ctx context.Context, task uint64, number uint32, stdout, stderr io.Writer, started func(attempt int)) (Job, error) {
	var f *follower // of the attempt that was begun last
	begin := func(job Job, a *api.Attempt) {
		f = newFollower(a, stdout, stderr)
		if started != nil {
			started(slices.Index(job.GetAttempts(), a) + 1)
		}
	}
	for {
		job, err := c.Job(ctx, task, number)
		if err == nil {
			job, err = c.AwaitLogs(ctx, task, job)
		}
		if err != nil {
			return job, err
		}
		if f.awaitsMerge(job) && job.Result() != nil {
			f.id, f.finished = job.Result().GetId(), false // whose logs begin with the first piece's
		}
		if a := f.find(job); f.live() && (a == nil || OutcomeWord(a) != Running) {
			if err := f.finish(ctx, c, job); err != nil {
				return job, err
			}
		}
		if state := job.GetState(); state != Queued && state != Running {
			if last, _ := job.Logged(0); last != nil && last != f.find(job) {
				begin(job, last)
				err = f.finish(ctx, c, job)
			}
			return job, err
		}
		for _, a := range job.GetAttempts() {
			if !f.live() && OutcomeWord(a) == Running && a.GetId().GetPiece() == 0 {
				begin(job, a)
			}
		}
		copied := 0
		if f.live() {
			if copied, err = f.peek(ctx, c, job); err != nil && !errors.Is(err, errNotLive) {
				return job, err
			}
		}
		if copied < 64<<10 {
			select {
			case <-time.After(followEvery):
			case <-ctx.Done():
				return job, ctx.Err()
			}
		}
	}
}

// follower copies one attempt's logs. A nil one has no attempt.
type follower struct {
	id             *api.AttemptID
	stdout, stderr logCopy
	finished       bool
}

func newFollower(a *api.Attempt, stdout, stderr io.Writer) *follower {
	return &follower{id: a.GetId(), stdout: logCopy{to: stdout}, stderr: logCopy{to: stderr}}
}

func (f *follower) live() bool { return f != nil && !f.finished }

func (f *follower) awaitsMerge(job Job) bool {
	return f.find(job).GetOutcome() == api.Outcome_OUTCOME_PIECE_DONE && f.id.GetTask() == job.Result().GetId().GetTask()
}

// find goes by id, since a job with many attempts forgets old ones and the rest move up.
func (f *follower) find(job Job) *api.Attempt {
	for _, a := range job.GetAttempts() {
		if f != nil && proto.Equal(a.GetId(), f.id) {
			return a
		}
	}
	return nil
}

// ask gets from the pilot a piece of each log. Past a log's end it is empty, and tells where that is.
func (f *follower) ask(ctx context.Context, c *Client, job Job, stdoutFrom, stderrFrom int64) (*api.Peeked, error) {
	news, err := api.NewLiveClient(c.WithPatience(0).Connect()).Peek(ctx, &api.PeekRequest{
		Peek: &api.Peek{Id: f.id, StdoutFrom: stdoutFrom, StderrFrom: stderrFrom}, Capability: job.page.GetCapabilities()[f.id.GetTask()],
	})
	if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodeUnavailable || code == connect.CodeDeadlineExceeded && ctx.Err() == nil {
		return nil, errNotLive
	}
	return news, err
}

// peek copies the next piece of each log, and returns the length of the longer.
func (f *follower) peek(ctx context.Context, c *Client, job Job) (int, error) {
	news, err := f.ask(ctx, c, job, f.stdout.next, f.stderr.next)
	if err != nil {
		return 0, err
	}
	return max(len(news.GetStdout().GetData()), len(news.GetStderr().GetData())), errors.Join(f.stdout.add(news.GetStdout()), f.stderr.add(news.GetStderr()))
}

// catchUp copies what has been printed by now, or no less than the last so many bytes of it. A short piece does not mark the end, since one stops at a cut.
func (f *follower) catchUp(ctx context.Context, c *Client, job Job, last int64) error {
	ends, err := f.ask(ctx, c, job, math.MaxInt64, math.MaxInt64)
	if err != nil {
		return err
	}
	stdoutEnd, stderrEnd := ends.GetStdout().GetNext(), ends.GetStderr().GetNext()
	f.stdout.next, f.stderr.next = max(stdoutEnd-last, 0), max(stderrEnd-last, 0)
	for f.stdout.next < stdoutEnd || f.stderr.next < stderrEnd {
		if n, err := f.peek(ctx, c, job); n == 0 || err != nil {
			return err
		}
	}
	return nil
}

// finish copies the rest from the stored logs, if the attempt left any.
func (f *follower) finish(ctx context.Context, c *Client, job Job) error {
	f.finished = true
	a := f.find(job)
	if a.GetStored() == nil {
		return nil
	}
	logs, err := c.Logs(ctx, job, a)
	if err != nil {
		return err
	}
	return errors.Join(f.stdout.finish(logs.Stdout), f.stderr.finish(logs.Stderr))
}

// logCopy is how far one stream has been copied.
type logCopy struct {
	to   io.Writer
	next int64  // in all that the program has written
	last []byte // the last bytes copied
}

func (l *logCopy) add(piece *api.LogPiece) error {
	const remembered = 1 << 10
	data := piece.GetData()
	if piece.GetNext()-int64(len(data)) > l.next {
		data, l.last = append([]byte(api.LogCut), data...), nil
	}
	l.next, l.last = piece.GetNext(), append(l.last, piece.GetData()...)
	l.last = l.last[max(len(l.last)-remembered, 0):]
	_, err := l.to.Write(data)
	return err
}

// finish copies the rest of the stored log. Offsets mean nothing beyond a cut, so there it looks for what it copied last.
func (l *logCopy) finish(log []byte) error {
	from := int(min(l.next, int64(len(log))))
	if cut := bytes.LastIndex(log, []byte(api.LogCut)); cut >= 0 && cut < from {
		from = cut
		if at := bytes.LastIndex(log[cut:], l.last); at >= 0 {
			from += at + len(l.last)
		}
	}
	_, err := l.to.Write(log[from:])
	return err
}
