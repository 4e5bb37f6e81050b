package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/results"
	"example.org/tess/internal/syntax/cmdline"
)

// States of tasks and jobs. A task whose jobs have all committed, but for those that it may skip, is Done.
const (
	Queued    = "queued"
	Running   = "running"
	Held      = "held"
	Committed = "committed"
	Done      = "done"
	Failed    = "failed"
	Cancelled = "cancelled"
)

// ErrIncomplete means that not every job of a task has committed.
var ErrIncomplete = errors.New("incomplete")

// Submission is a task together with the local files that it needs.
type Submission struct {
	Spec  *api.TaskSpec
	Key   string // the same key and task give the first id; made up if empty
	Send  []File // put in each step's directory
	Image string // an Apptainer file or a directory to run in
}

// UnknownOutcomeError means that a request may or may not have taken effect.
// Repeating it with Key is safe, and tells.
type UnknownOutcomeError struct {
	Key string
	Err error
}

func (e *UnknownOutcomeError) Error() string {
	return fmt.Sprintf("%v\nThe request may have been accepted. Repeat it with --key %s to find out; it will not run twice.", e.Err, e.Key)
}

func (e *UnknownOutcomeError) Unwrap() error { return e.Err }

// keyed makes a call under key, or under a new one, and reports the key if the outcome is unknown.
func keyed[R any](key string, call func(key string) (R, error)) (R, error) {
	if key == "" {
		key = NewKey()
	}
	resp, err := call(key)
	// Even a refusal for lack of room is in doubt: an earlier try may have been logged.
	if err != nil && !dial.Final(err) && connect.CodeOf(err) != connect.CodeUnauthenticated {
		err = &UnknownOutcomeError{key, err}
	}
	return resp, err
}

// Submit uploads the submission's files and submits it. Once it returns nil, the task is durable.
// If it sends binaries or an image for one CPU architecture, its jobs run only on that.
func (c *Client) Submit(ctx context.Context, s Submission) (*api.SubmitResponse, error) {
	local, err := gather(s.Send, s.Image)
	if err != nil {
		return nil, err
	}
	spec := cmp.Or(proto.CloneOf(s.Spec), &api.TaskSpec{})
	var warnings []string
	spec.Needs, warnings = withArch(spec.GetNeeds(), local.arch, local.archFile)
	if p := spec.GetProgram(); p != nil && !p.StreamsUnasked() {
		p.SetStreaming(p.Streaming())
	}
	freeJobs(spec)
	var resp *api.SubmitResponse
	sender := &sending{Client: c, private: spec.GetPrivate()}
	err = sender.untilFound(ctx, func() error {
		bundle, image, err := sender.send(ctx, local, spec.GetSoftware())
		if err != nil {
			return err
		}
		spec.Bundle, spec.Image = cmp.Or(bundle, spec.GetBundle()), cmp.Or(image, spec.GetImage())
		resp, err = keyed(s.Key, func(key string) (*api.SubmitResponse, error) {
			return c.Tasks.Submit(ctx, &api.SubmitRequest{Key: key, Spec: spec})
		})
		return err
	})
	if err != nil {
		resp, err = c.recall(ctx, s.Key, err, func(req *api.RecallRequest) error {
			bundle, image, err := describeFiles(ctx, s.Send, s.Image)
			req.Spec, spec.Bundle, spec.Image = spec, cmp.Or(bundle, spec.GetBundle()), cmp.Or(image, spec.GetImage())
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	if resp.GetRepeated() {
		sender.giveBack(ctx)
		warnings = append(warnings, c.outdated(ctx, resp.GetTask(), append(datasetsOf(spec), spec.GetSoftware())...)...)
		if s.Key != "" {
			warnings = append(warnings, unversioned(resp.GetTask(), spec)...)
		}
	}
	resp.Warnings = append(resp.Warnings, warnings...)
	return resp, nil
}

// Plan says what Submit would do, and sends nothing.
func (c *Client) Plan(ctx context.Context, s Submission) (*api.PlanResponse, error) {
	local, err := gather(s.Send, s.Image)
	if err != nil {
		return nil, err
	}
	spec := proto.CloneOf(s.Spec)
	var warnings []string
	spec.Needs, warnings = withArch(spec.GetNeeds(), local.arch, local.archFile)
	freeJobs(spec)
	if spec.GetReuse() { // what has run before depends on them
		bundle, bundleErr := local.bundle.describe(ctx)
		image, imageErr := local.image.describe(ctx)
		if err := cmp.Or(bundleErr, imageErr); err != nil {
			return nil, err
		}
		spec.Bundle, spec.Image = cmp.Or(bundle, spec.GetBundle()), cmp.Or(image, spec.GetImage())
	}
	plan, err := c.Tasks.Plan(ctx, &api.PlanRequest{Spec: spec})
	if err != nil {
		return nil, err
	}
	plan.Warnings = append(plan.Warnings, warnings...)
	return plan, nil
}

// Merge submits a tree of jobs that reduces a task's outputs, once it is done, to one for each dataset and
// variation. The jobs get that task's files with send laid over them, and its image unless one is named.
func (c *Client) Merge(ctx context.Context, req *api.MergeRequest, send []File, image string) (*api.SubmitResponse, error) {
	intent, err := intentOf(ctx, req.GetKey(), req, send, image)
	if err != nil {
		return nil, err
	}
	req = proto.CloneOf(req)
	req.Intent = intent
	resp, err := c.merge(ctx, proto.CloneOf(req), send, image)
	if err != nil {
		resp, err = c.recall(ctx, req.GetKey(), err, func(ask *api.RecallRequest) error {
			if intent != nil {
				ask.Intent = intent
				return nil
			}
			local, err := gather(nil, image)
			if err == nil {
				ask.Merge = req
				req.Needs, _ = withArch(req.GetNeeds(), local.arch, local.archFile)
				req.Image, err = local.image.describe(ctx)
			}
			return err
		})
	}
	if resp.GetRepeated() && req.GetSoftware() != "" {
		resp.Warnings = append(resp.Warnings, c.outdated(ctx, resp.GetTask(), req.GetSoftware())...)
	}
	return resp, err
}

func (c *Client) merge(ctx context.Context, req *api.MergeRequest, send []File, image string) (*api.SubmitResponse, error) {
	local, over, err := c.gatherMerge(ctx, req, send, image)
	if err != nil {
		return nil, err
	}
	req.Needs, _ = withArch(req.GetNeeds(), local.arch, local.archFile)
	var resp *api.SubmitResponse
	sender := &sending{Client: c, private: over.spec.GetPrivate()}
	err = sender.untilFound(ctx, func() (err error) {
		if req.Bundle, req.Image, err = sender.send(ctx, local, req.GetSoftware()); err != nil {
			return err
		}
		resp, err = keyed(req.GetKey(), func(key string) (*api.SubmitResponse, error) {
			req.Key = key
			return c.Tasks.Merge(ctx, req)
		})
		return err
	})
	if resp.GetRepeated() {
		sender.giveBack(ctx)
	} else if err == nil {
		c.note(over.notes...)
	}
	return resp, err
}

// gatherMerge lists what a merge brings of its own, and notes in the request which bundle that is laid over.
func (c *Client) gatherMerge(ctx context.Context, req *api.MergeRequest, send []File, image string) (*attachments, *resending, error) {
	if len(send) == 0 && image == "" {
		return &attachments{}, &resending{sentFiles: &sentFiles{}}, nil
	}
	over, err := c.resend(ctx, req.GetTask(), send, append([]string{}, req.GetCommand()...))
	if err != nil {
		return nil, nil, err
	}
	if len(send) == 0 {
		local, err := gather(nil, image)
		return local, over, err
	}
	req.LaidOver = &over.object
	local, err := over.gather(image)
	return local, over, err
}

// Control cancels, holds, releases, retries or removes a task or some of its jobs, or changes a task's priority.
// For a retry, send is laid over the files that were sent, and over those of the caller's merges that wait for the task.
// A file with no Name replaces what was sent from its path, or else the one that the end of its path names, and is refused if that is unclear.
func (c *Client) Control(ctx context.Context, req *api.ControlRequest, send []File) (*api.ControlResponse, error) {
	req = proto.CloneOf(req)
	if len(send) == 0 {
		return c.control(ctx, req)
	}
	key := req.GetKey()
	var err error
	if req.Intent, err = intentOf(ctx, key, req, send, ""); err != nil {
		return nil, err
	}
	over, err := c.resend(ctx, req.GetTask(), send, nil)
	if err == nil {
		var resp *api.ControlResponse
		if resp, err = c.retryWith(ctx, req, over); err == nil {
			return resp, nil
		}
	}
	first, err := c.recall(ctx, key, err, func(ask *api.RecallRequest) error { ask.Intent = req.GetIntent(); return nil })
	if err != nil {
		return nil, err
	}
	return &api.ControlResponse{Changed: first.GetJobs(), RetryTask: first.GetTask(), Warnings: first.GetWarnings()}, nil
}

func (c *Client) control(ctx context.Context, req *api.ControlRequest) (*api.ControlResponse, error) {
	return keyed(req.GetKey(), func(key string) (*api.ControlResponse, error) {
		req.Key = key
		return c.Tasks.Control(ctx, req)
	})
}

// Status counts a task's jobs by state, following its retries.
func (c *Client) Status(ctx context.Context, task uint64) (*api.TaskStatus, error) {
	return c.Tasks.Status(ctx, &api.StatusRequest{Task: task})
}

// Lineage says which code made a task's outputs, and what they leave out, in it and in the tasks before it.
func (c *Client) Lineage(ctx context.Context, task uint64) (*api.Lineage, error) {
	shown, err := c.Tasks.Show(ctx, &api.ShowRequest{Task: task})
	return shown.GetLineage(), err
}

// Wait returns when a task has ended or is held, with an error that wraps [ErrIncomplete] unless
// it is Done. It calls progress, if not nil, twice a second. Whatever the error, it
// returns the last status that it saw, if any.
//
// A task that is Done is waited for until it has been delivered too, or that has stopped with [ErrUndelivered].
func (c *Client) Wait(ctx context.Context, task uint64, progress func(*api.TaskStatus)) (*api.TaskStatus, error) {
	poll := 20 * time.Second
	if progress != nil {
		poll = 500 * time.Millisecond
	}
	var last *api.TaskStatus
	for {
		status, err := c.Tasks.Status(ctx, &api.StatusRequest{Task: task, WaitS: poll.Seconds()})
		if err != nil {
			return last, err
		}
		last = status
		if progress != nil {
			progress(status)
		}
		switch status.GetState() {
		case Done:
			if !status.Copying() {
				return status, undelivered(status, status.GetDeliveries()...)
			}
		case Held, Failed, Cancelled:
			return status, incomplete(status)
		}
	}
}

func incomplete(s *api.TaskStatus) error {
	err := fmt.Errorf("task %d is %w: %s", s.GetTask(), ErrIncomplete, Summary(s))
	if s.GetReason() != "" {
		err = fmt.Errorf("%w: %s", err, s.GetReason())
	}
	return err
}

// Summary gives a task's counts in words: "7 of 10 jobs committed, 2 running, 1 failed".
func Summary(s *api.TaskStatus) string {
	text := fmt.Sprintf("%d of %d jobs committed", s.GetCommitted(), s.GetTotal())
	counts := []uint32{s.GetRunning(), s.GetQueued(), s.GetHeld(), s.GetFailed(), s.GetCancelled()}
	for i, state := range []string{Running, Queued, Held, Failed, Cancelled} {
		if counts[i] > 0 {
			text += fmt.Sprintf(", %d %s", counts[i], state)
		}
	}
	if n := s.GetSkippedSteps(); n == 1 {
		text += ", 1 step left out"
	} else if n > 1 {
		text += fmt.Sprintf(", %d steps left out", n)
	}
	return text
}

// CommandLine writes a command as it would be typed, with its placeholders bare.
func CommandLine(words []string) string { return cmdline.Join(words) }

// Job is a job's record, with the means to read what its attempts stored.
type Job struct {
	*api.Job
	page *api.JobsResponse
}

// Result is the attempt that committed, or nil.
func (j Job) Result() *api.Attempt { return results.Attempt(j.Job) }

// OutcomeWord says how an attempt ended, as in "out_of_memory", or that it is "running".
func OutcomeWord(a *api.Attempt) string {
	if a.GetOutcome() == api.Outcome_OUTCOME_UNSPECIFIED {
		return Running
	}
	return strings.ToLower(strings.TrimPrefix(a.GetOutcome().String(), "OUTCOME_"))
}

// Jobs lists a task's jobs in order, following its retries: all of them, or those in one state.
func (c *Client) Jobs(ctx context.Context, task uint64, state string) iter.Seq2[Job, error] {
	return c.JobsAs(ctx, &api.JobsRequest{Task: task, State: state})
}

// JobsAs lists all the jobs that a request asks for, page by page.
func (c *Client) JobsAs(ctx context.Context, first *api.JobsRequest) iter.Seq2[Job, error] {
	return func(yield func(Job, error) bool) {
		req := proto.CloneOf(first)
		for req.Limit = 5000; ; {
			page, err := c.Tasks.Jobs(ctx, req)
			if err != nil {
				yield(Job{}, err)
				return
			}
			for _, job := range page.GetJobs() {
				if !yield(Job{job, page}, nil) {
					return
				}
			}
			if page.Next == nil {
				return
			}
			req.From = page.GetNext()
		}
	}
}

// Job returns one job of a task.
func (c *Client) Job(ctx context.Context, task uint64, job uint32) (Job, error) {
	page, err := c.Tasks.Jobs(ctx, &api.JobsRequest{Task: task, From: job, Limit: 1})
	if err != nil {
		return Job{}, err
	}
	if len(page.GetJobs()) == 0 || page.GetJobs()[0].GetJob() != job {
		return Job{}, connect.NewError(connect.CodeNotFound, fmt.Errorf("task %d has no job %d; jobs count from 0", task, job))
	}
	return Job{page.GetJobs()[0], page}, nil
}

// ListTasks lists the caller's tasks, or for an admin everyone's, newest first.
func (c *Client) ListTasks(ctx context.Context, allUsers bool) iter.Seq2[*api.TaskStatus, error] {
	return c.listTasks(ctx, allUsers, "")
}

func (c *Client) listTasks(ctx context.Context, allUsers bool, name string) iter.Seq2[*api.TaskStatus, error] {
	return func(yield func(*api.TaskStatus, error) bool) {
		for before := uint64(0); ; {
			page, err := c.Tasks.ListTasks(ctx, &api.ListTasksRequest{AllUsers: allUsers, Before: before, Limit: 500, Name: name})
			if err != nil {
				yield(nil, err)
				return
			}
			for _, task := range page.GetTasks() {
				if !yield(task, nil) {
					return
				}
			}
			before = page.GetNextBefore()
			if before == 0 {
				return
			}
		}
	}
}
