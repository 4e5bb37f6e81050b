package dispatch

import (
	"cmp"
	"sync"

	"example.org/tess/api"
	"example.org/tess/internal/control/retry"
	"example.org/tess/internal/data/checkpoint"
)

// unsavedAttempts are those that go on with no saves kept, by task. They can be counted from outside the loop.
type unsavedAttempts struct {
	mu     sync.Mutex
	byTask map[uint64]map[*attempt]uint32 // with their jobs' numbers
}

func (u *unsavedAttempts) set(a *attempt, unsaved bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	task := a.id.Task
	if !unsaved {
		if delete(u.byTask[task], a); len(u.byTask[task]) == 0 {
			delete(u.byTask, task)
		}
		return
	}
	if u.byTask[task] == nil {
		u.byTask[task] = map[*attempt]uint32{}
	}
	u.byTask[task][a] = a.id.Job
}

// Unsaved counts the tasks' running attempts whose saves are not being kept, and names the job of one. Between leaders nothing is known.
func (s *Service) Unsaved(tasks []uint64) (attempts, job uint32) {
	r := s.current.Load()
	if r == nil {
		return 0, 0
	}
	r.unsaved.mu.Lock()
	defer r.unsaved.mu.Unlock()
	for _, task := range tasks {
		attempts += uint32(len(r.unsaved.byTask[task]))
		for _, job = range r.unsaved.byTask[task] {
			break
		}
	}
	return attempts, job
}

// hearUnsaved follows a change in whether a's saves are kept. was is what its pilot had said before, if this leader has heard it.
//
// A job whose save is too large for any server has become one that cannot save. If such a job is kept to steady machines,
// it leaves at once, while that costs only what it has done since its last save. If it comes back, it stays.
func (r *reconciler) hearUnsaved(a *attempt, was *api.Usage) {
	a.hearSave(was, a.usage)
	why := cmp.Or(a.usage.GetUnsaved(), a.usage.GetDeclined())
	if why == "" {
		a.keptUntil = a.usage.GetWallS()
	}
	if why == cmp.Or(was.GetUnsaved(), was.GetDeclined()) {
		return
	}
	r.unsaved.set(a, why != "")
	justNow := a.usage.GetWallS()-a.keptUntil < checkpoint.WaitLeases*r.lease()
	if !justNow || a.phase == api.Held_PHASE_UPLOADING || !retry.SaveTooLarge(a.usage) {
		return
	}
	j := r.job(a.wholeJob())
	if j == nil || !j.Piece(a.id.Piece, a.end).Past().MayLeaveUnsaved() {
		return
	}
	u := a.unit(j)
	saved := u.Saves
	u.Saves, u.Done = false, u.Done+usage(a.usage).Computed
	if saved && r.sched.BelongsOnSteady(r.taskSpec(a.task), u) {
		r.abort(a, api.Cause_CAUSE_SAVE_TOO_LARGE, "its saves are too large to keep, so it moves to a machine that is never reclaimed")
	}
}
