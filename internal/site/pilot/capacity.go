package pilot

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.org/tess/api"
	"example.org/tess/internal/site/job"
)

// room is the machine's cores and memory. The leader binds a job while those that it displaces
// are still saving, so a job waits here until its share is really free.
type room struct {
	total         *api.Resources
	cores, memory *semaphore.Weighted
}

func newRoom(total *api.Resources) *room {
	return &room{total, semaphore.NewWeighted(int64(total.GetCores())), semaphore.NewWeighted(total.GetMemoryBytes())}
}

// occupy waits for room, or for the end of ctx, and returns the function that gives back what it got.
func (r *room) occupy(ctx context.Context, need *api.Resources) (vacate func()) {
	cores, memory := int64(min(need.GetCores(), r.total.GetCores())), min(need.GetMemoryBytes(), r.total.GetMemoryBytes())
	if r.cores.Acquire(ctx, cores) != nil {
		cores = 0
	}
	if r.memory.Acquire(ctx, memory) != nil {
		memory = 0
	}
	return func() {
		r.cores.Release(cores)
		r.memory.Release(memory)
	}
}

// An eviction is the notice that one job gets: the machine's, or the leader's wish for its slot.
type eviction struct {
	machine *notice
	given   context.Context // ends with either, or when the attempt is forgotten
	give    context.CancelFunc

	mu sync.Mutex
	by time.Time // of the leader's
}

func newEviction(ctx context.Context, machine *notice) *eviction {
	e := &eviction{machine: machine}
	e.given, e.give = endingWith(ctx, machine.given)
	return e
}

// displace asks the job to save and be gone within the limit.
func (e *eviction) displace(limit time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.by.IsZero() {
		e.by = time.Now().Add(limit)
	}
	e.give()
}

func (e *eviction) deadline() time.Time {
	e.mu.Lock()
	defer e.mu.Unlock()
	if by := e.machine.deadline(); e.by.IsZero() || !by.IsZero() && by.Before(e.by) {
		return by
	}
	return e.by
}

func (e *eviction) forJob() job.Notice {
	return job.Notice{Given: e.given.Done(), Deadline: e.deadline, Move: func() bool { return !e.machine.came() }}
}

// explain corrects the report of a job that left though its machine stays.
func (e *eviction) explain(report *api.Report) {
	if report.GetOutcome() == api.Outcome_OUTCOME_RECLAIMED && e.given.Err() != nil && !e.machine.came() {
		report.Outcome, report.Reason = api.Outcome_OUTCOME_STOPPED, "it was told to save and give up its slot, for a longer or wider job or to free the machine"
	}
}
