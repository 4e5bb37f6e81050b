package dispatch

import (
	"example.org/tess/internal/control/schedule"
)

// A cache asks before it evicts, and is refused for any file that a live attempt in its region reads. The question
// and every binding are steps of one loop, so a job is bound either before it, and its files stay, or after it,
// by a scheduler that knows them to be gone. Nothing rests on when the pins in the cache's orders arrive.

// pinsPerTurn bounds the time that a turn spends on reading the inputs of an earlier leader's attempts.
const pinsPerTurn = 1000

// pins keeps in the caches the inputs of attempts that the scheduler would not keep by itself.
type pins struct {
	*generation
	sched    pinScheduler
	attempts map[schedule.AttemptID]*attempt // the reconciler's
	// inherited lists, by region, the attempts that an earlier leader bound and that this one may not have pinned for.
	inherited map[string][]schedule.AttemptID
	left      int // in this turn
}

// pinInherited pins for the attempts that an earlier leader bound in a region, and reports whether it has done so for all.
// That is left until a cache there would evict, since by then most of their pilots have reported.
func (ps *pins) pinInherited(region string) bool {
	ids := ps.inherited[region]
	for ; len(ids) > 0 && ps.left > 0; ids = ids[1:] {
		if a := ps.attempts[ids[0]]; a != nil && (!ps.sched.Pins(a.id) || a.id.Attempt > 1) { // see pinRedone
			ps.left--
			ps.pin(a)
		}
	}
	ps.inherited[region] = ids
	if len(ids) > 0 {
		return false
	}
	delete(ps.inherited, region)
	return true
}

// pin keeps the inputs that a may still read, until the log has ended it.
func (ps *pins) pin(a *attempt) {
	u, ok := ps.unitOf(a, a.ahead.Load())
	if !ok {
		return
	}
	if reached := max(a.id.Piece, a.usage.GetNextStep()); reached < u.Next {
		a.redoesTo, u.Next = u.Next, reached
	}
	ps.sched.Pin(a.pilot.region, ps.taskSpec(a.task), u)
}

// pinRedone keeps the inputs of the steps that earlier attempts finished. The scheduler counts on their save, which may not be found.
func (ps *pins) pinRedone(a *attempt) {
	if a.id.Attempt > 1 && a.steps > 1 {
		if j := ps.job(a.id.JobID); j != nil && a.unit(j).Next > a.id.Piece {
			ps.pin(a)
		}
	}
}

// unpinRedone lets those inputs go once a has got as far as the earlier attempts.
func (ps *pins) unpinRedone(a *attempt) {
	if a.redoesTo == 0 || a.usage.GetNextStep() < a.redoesTo {
		return
	}
	a.redoesTo = 0
	ps.sched.Unpin(a.id)
	if !ps.sched.Pins(a.id) {
		ps.pin(a)
	}
}
