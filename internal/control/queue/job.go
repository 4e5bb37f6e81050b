package queue

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// The states of a job, as users know them.
const (
	Queued    = "queued"
	Running   = "running"
	Held      = "held"
	Committed = "committed"
	Failed    = "failed"
	Cancelled = "cancelled"
)

func (p phase) word() string {
	return [...]string{Queued, Queued, Running, Held, Committed, Failed, Cancelled, ""}[p]
}

// A Job is one job as it was in a snapshot.
type Job struct {
	Task        *Header
	Number      uint32
	State       string
	Waiting     bool // may be bound
	Blocked     bool // queued, but waits for other jobs
	Reason      string
	NextAttempt uint32     // the least number that a bind may use
	Needs       *api.Needs // as raised, without Room; shared with the task's other jobs if the same
	Room        int64      // disk for its inputs
	Files       []uint64   // catalogue ids
	Sizes       []int64
	With        []*Common
	Steps       api.Steps
	Saves       bool // an interruption does not cost it everything
	MayResume   bool // an attempt may go on from an earlier one's save
	Since       time.Time
	Earlier     []*Run // its attempts, oldest first
	Plan        *Plan
	History     *History

	asked        *api.Needs // before any raise
	attemptFloor uint32
	streams      bool
}

// Window reads up to limit waiting jobs of a task, numbered from `from` up, and the number to go on from.
// Fewer than limit means that there are no more. A task that has been removed has none.
func Window(r pebble.Reader, task uint64, from uint32, limit int) (jobs []*Job, next uint32, err error) {
	v, err := Read(r, task)
	if errors.Is(err, record.ErrNotFound) {
		return nil, from, nil
	}
	if err != nil {
		return nil, from, err
	}
	next = v.Info.GetSpan()
	err = v.each(from, 1<<waiting, func(number uint32) (bool, error) {
		if len(jobs) == limit {
			next = number
			return false, nil
		}
		job, err := v.Job(number)
		jobs = append(jobs, job)
		return len(jobs) < int(v.Progress.GetWaiting()), err
	})
	return jobs, next, err
}

// State is a job's state, or empty if the task has no such job.
func (v *View) State(job uint32) (string, error) {
	st, err := v.state(job)
	return st.phase().word(), err
}

// MayWait reports whether a job waits, or has pieces that may.
func (v *View) MayWait(job uint32) (bool, error) {
	st, err := v.state(job)
	return st.phase() == waiting || st.phase() == running && st&inPieces != 0, err
}

// Blocked lists the jobs that wait for other jobs.
func (v *View) Blocked() (jobs []uint32, err error) {
	err = v.each(0, 1<<blocked, func(job uint32) (bool, error) {
		jobs = append(jobs, job)
		return true, nil
	})
	return jobs, err
}

// Job reads one job in any state.
func (v *View) Job(number uint32) (*Job, error) {
	st, err := v.state(number)
	if err != nil {
		return nil, err
	}
	if st.phase() == absent {
		return nil, record.Refuse(record.ErrNotFound, "task %d has no job %d", v.ID, number)
	}
	h, err := v.history(number, st)
	if err != nil {
		return nil, err
	}
	plan, err := v.Plan(number)
	if err != nil {
		return nil, err
	}
	j := NewJob(v.Info, plan, h)
	j.Task, j.attemptFloor = &v.Header, v.Progress.GetAttemptFloor()
	j.State, j.Waiting, j.Blocked = st.phase().word(), st.phase() == waiting, st.phase() == blocked
	j.NextAttempt, j.Reason = nextAttempt(v.Progress, h), v.reason(st.phase(), h)
	j.Since = time.UnixMilli(max(h.GetSinceMs(), v.Progress.GetSinceMs()))
	return j, nil
}

// reason covers the jobs that changed with their whole task, and so have no reason of their own.
func (v *View) reason(at phase, h *History) string {
	switch at {
	case held:
		return cmp.Or(v.Progress.GetHold(), h.GetReason())
	case cancelled:
		if strings.HasPrefix(h.GetReason(), "cancelled") {
			return h.GetReason()
		}
		return "its task was cancelled"
	case blocked:
		return h.GetReason()
	case failed:
		if ByHand(h.GetReason()) {
			return waitedTooLong
		}
		return cmp.Or(h.GetReason(), v.Info.GetStartFailure(), waitedTooLong)
	default:
		return ""
	}
}

// NewJob works out what a job needs and reads. h may be nil.
func NewJob(info *Info, plan *Plan, h *History) *Job {
	program := info.GetSpec().GetProgram()
	j := &Job{
		Number: plan.GetJob(), asked: Override(info.GetSpec().GetNeeds(), plan.GetNeeds()),
		Files: plan.GetFiles(), Sizes: plan.GetSizes(), Earlier: h.GetRuns(), Plan: plan, History: h,
		With: info.GetWith(), streams: program.GetStream(),
	}
	if len(h.GetFiles()) > 0 {
		j.Files, j.Sizes = h.GetFiles(), h.GetSizes()
	}
	j.Needs, j.Steps = h.raised(j.asked), api.StepsOf(program, plan.GetArgs(), j.Sizes)
	j.Saves = program.GetCheckpoint() != "" || j.Steps.Count() > 1
	j.MayResume = j.Saves || program.GetAutoSave() || len(program.GetMerge()) > 0 // a sole step is saved before its merge
	j.Room = j.room(0, len(j.Sizes))
	if info.GetMerges() != "" {
		j.Room *= 2 // the result may be as large as its parts
	}
	return j
}

// Override returns base with the non-zero fields of own, or base itself if own is nil.
func Override(base, own *api.Needs) *api.Needs {
	if own == nil {
		return base
	}
	needs := &api.Needs{}
	proto.Merge(needs, base)
	if len(own.GetTags()) > 0 {
		needs.Tags = slices.DeleteFunc(needs.Tags, func(tag string) bool { return !api.TagOutlasts(tag, own.GetTags()) })
	}
	proto.Merge(needs, own)
	return needs
}

// Requiring returns own with the plain tags of base added, which any tag of its own would displace in Override.
// What Override does is part of what logged jobs mean, so this is done to needs before they are logged.
func Requiring(base, own *api.Needs) *api.Needs {
	if len(own.GetTags()) == 0 {
		return own
	}
	own = proto.CloneOf(own)
	for _, tag := range base.GetTags() {
		if api.IsPlainTag(tag) && !slices.Contains(own.GetTags(), tag) {
			own.Tags = append(own.Tags, tag)
		}
	}
	return own
}

// Amended is Requiring, unless changes has plain tags of its own to replace those of base.
func Amended(base, changes *api.Needs) *api.Needs {
	if slices.ContainsFunc(changes.GetTags(), api.IsPlainTag) {
		return changes
	}
	return Requiring(base, changes)
}

// WithoutRequired returns needs with no plain tags.
func WithoutRequired(needs *api.Needs) *api.Needs {
	if needs = proto.CloneOf(needs); needs != nil {
		needs.Tags = slices.DeleteFunc(needs.Tags, api.IsPlainTag)
	}
	return needs
}

func (h *History) raised(needs *api.Needs) *api.Needs {
	if h.GetMemoryRaises()+h.GetTimeRaises()+h.GetDiskRaises() == 0 {
		return needs
	}
	return Override(needs, &api.Needs{
		TimeS: needs.GetTimeS() * float64(int(1)<<h.GetTimeRaises()),
		Resources: &api.Resources{
			MemoryBytes: needs.GetResources().GetMemoryBytes() << h.GetMemoryRaises(),
			DiskBytes:   needs.GetResources().GetDiskBytes() << h.GetDiskRaises(),
		},
	})
}

// Output is the object that a committed job stored, or nil.
func (j *Job) Output() *api.Stored {
	for _, run := range j.Earlier {
		if a := run.GetAttempt(); a.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED && !j.History.GetRemoved() {
			return a.GetStored()
		}
	}
	return nil
}
