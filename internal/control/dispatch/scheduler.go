package dispatch

import (
	"example.org/tess/internal/control/schedule"
)

// This is all that the dispatcher asks of the scheduler. Each part tells it of events, which have no answer, and takes decisions
// from it. Questions change nothing.

// fleetScheduler is the reconciler's side.
type fleetScheduler interface {
	Barren(id schedule.AttemptID)
	GiveWay(id schedule.AttemptID) float64
	Life(id schedule.AttemptID) float64
	KeepsBlocks(id schedule.AttemptID) bool
	pilotEvents
	attemptEvents
	decisions
	questions
}

type pilotEvents interface {
	SetPilot(id uint64, m schedule.Machine)
	SetCongested(id uint64, congested bool)
	RemovePilot(id uint64)
	Reclaimed(site string)
}

type attemptEvents interface {
	Adopt(pilot uint64, t schedule.Task, unit schedule.Job, age float64)
	Observe(id schedule.AttemptID, u schedule.Usage)
	SetFork(id schedule.AttemptID, seconds float64, step uint32)
	SetMovable(id schedule.AttemptID, stalled float64)
	Trimmed(id schedule.AttemptID, end uint32)
	Release(id schedule.AttemptID)
	Storing(id schedule.AttemptID, bytes int64)
	End(id schedule.AttemptID, finished *schedule.Usage)
}

type decisions interface {
	Configure(schedule.Config) error
	SetKeeps(region string, keeps, spills bool)
	Limit(jobs map[string]int)
	Advance(now float64)
	Due() float64
	Match() (bound []schedule.Binding, more bool)
	Trims() []schedule.Trim
	Claims(rival func(schedule.AttemptID) (schedule.Job, bool)) []schedule.Race
	Remedies(rival func(schedule.AttemptID) (schedule.Job, bool)) schedule.Remedies
	Repack(region string, patience func(pilot uint64) float64) []schedule.Dismissal
}

type questions interface {
	Counts(id schedule.AttemptID, pilot uint64) bool
	BelongsOnSteady(t schedule.Task, unit schedule.Job) bool
	Resumable(id schedule.AttemptID, on schedule.Machine) bool
	Runnable() bool
	AwaitsSteadyPilots() bool
	Explain(unit schedule.Job) schedule.Wait
}

type backlogScheduler interface {
	OpenTask(schedule.Task)
	CloseTask(id uint64)
	Reread(task uint64)
	SetColumns(task uint64, c schedule.Columns)
	Offer(unit schedule.Job)
	Withdraw(schedule.JobID)
	WithdrawJob(task uint64, job uint32)
	Recall(user string, used float64)
	RecallRuns(task uint64, finished int, seconds float64)

	HasWaiting(task uint64) bool
	Offers(schedule.JobID) bool
}

type cacheScheduler interface {
	AddCache(name, region string)
	RemoveCache(name string)
	SetHeld(cache string, file uint64, held schedule.Held)
	Measured(selection uint64, bytes, of int64)
	SetDelayed(cache string, files []uint64)
	FetchStalled() bool
	PutOff(cache string, files []uint64)
	SetTraffic(cache string, t schedule.Traffic)
	SetServing(cache string, rate float64)
	RecallStaged(region string, in schedule.Input, came schedule.Held, age float64)
	Repin(region string)

	Plan() (orders []schedule.Orders, more bool)
	Unavailable(file uint64) []schedule.JobID

	MostHeld(file uint64) int64
	MustKeep(cache string, file uint64) bool
	Warmth([]schedule.Input) map[string]int64
	LinkRate(region string) float64
	OnOrder(region string) (bytes int64, waitsFor string)
	ReadLimit(region, site string) float64
}

type pinScheduler interface {
	Pin(region string, t schedule.Task, unit schedule.Job)
	Unpin(schedule.AttemptID)

	Pins(schedule.AttemptID) bool
}

type supplyScheduler interface {
	HasPieces(task uint64) bool
	UnfitPieces() (pieces []schedule.JobID, unread []uint64)
	SetSupply(factory string, m schedule.Machine, pilots int)

	Divide(left schedule.Budget, bids []schedule.Bid) []int
	Wanted(factory string, m schedule.Machine, life float64, likely ...schedule.Machine) int
}

// source is all that the scheduler asks of the dispatcher.
type source struct {
	*backlog
	*caches
}
