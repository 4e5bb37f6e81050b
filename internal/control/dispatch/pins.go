package dispatch

import (
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// A cache asks before it evicts, and is refused for any file that a live attempt in its region reads. The question
// and every binding are steps of one loop, so a job is bound either before it, and its files stay, or after it,
// by a scheduler that knows them to be gone. Nothing rests on when the pins in the cache's orders arrive.

// pinsPerTurn bounds the time that a turn spends on reading the inputs of an earlier leader's attempts.
const pinsPerTurn = 1000

// judgeEvictions lets c evict from files, so that only some parts of each remain, and returns those that it may not.
func (r *reconciler) judgeEvictions(c *cache, files []uint64, remains map[uint64]uint64) (retained []uint64) {
	if len(files) == 0 || !r.pinInherited(c.region) {
		return files
	}
	for _, file := range files {
		if r.sched.MustKeep(c.name, file) {
			retained = append(retained, file)
		} else {
			r.sched.SetWarmth(c.name, file, remains[file])
		}
	}
	return retained
}

// pinInherited pins for the attempts that an earlier leader bound in a region, and reports whether it has done so for all.
// That is left until a cache there would evict, since by then most of their pilots have reported.
func (r *reconciler) pinInherited(region string) bool {
	ids := r.inherited[region]
	for ; len(ids) > 0 && r.pinsLeft > 0; ids = ids[1:] {
		if a := r.attempts[ids[0]]; a != nil && (!r.sched.Pins(a.id) || a.id.Attempt > 1) { // see pinRedone
			r.pinsLeft--
			r.pin(a, r.job(a.id.JobID))
		}
	}
	r.inherited[region] = ids
	if len(ids) > 0 {
		return false
	}
	delete(r.inherited, region)
	return true
}

// sizesKnown reports whether every cache of a region has given this generation an account of itself.
func (r *reconciler) sizesKnown(region string) bool {
	return !slices.ContainsFunc(r.dir.Servers(api.Role_ROLE_CACHE, region), func(n *api.Node) bool {
		c := r.caches[n.GetName()]
		return c == nil || c.stats == nil
	})
}

// pin keeps the inputs that a, whose job is j, may still read, until the log has ended it.
func (r *reconciler) pin(a *attempt, j *queue.Job) {
	if j == nil {
		return
	}
	u := a.unit(j)
	if reached := max(a.id.Piece, a.usage.GetNextStep()); reached < u.Next {
		a.redoesTo, u.Next = u.Next, reached
	}
	r.sched.Pin(a.pilot.region, r.taskSpec(a.task), u)
}

// pinRedone keeps the inputs of the steps that earlier attempts finished. The scheduler counts on their save, which may not be found.
func (r *reconciler) pinRedone(a *attempt) {
	if a.id.Attempt > 1 && a.steps > 1 {
		if j := r.job(a.id.JobID); j != nil && a.unit(j).Next > a.id.Piece {
			r.pin(a, j)
		}
	}
}

// unpinRedone lets those inputs go once a has got as far as the earlier attempts.
func (r *reconciler) unpinRedone(a *attempt) {
	if a.redoesTo == 0 || a.usage.GetNextStep() < a.redoesTo {
		return
	}
	a.redoesTo = 0
	r.sched.Unpin(a.id)
	if !r.sched.Pins(a.id) {
		r.pin(a, r.job(a.id.JobID))
	}
}
