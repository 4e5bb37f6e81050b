package schedule

import "slices"

// A task that is submitted after its data has come and gone forces a refetch, which all the tasks that wait with it can share.
// So while tasks keep returning to old data, a region whose allowance (ledger.go) is at risk lingers: its link waits until they stop.

// noteReturn notes the submission of j, if it reads what some region has had.
func (p *planner) noteReturn(j *job) {
	if j.task.Submitted > p.returned && slices.ContainsFunc(j.inputs, func(in input) bool { return p.fetched(in.file) }) {
		p.returned = j.task.Submitted
	}
}

// lull is how much longer links may linger, if no further task returns.
// A link that has more to carry than it can never does, since its oldest job has waited too long.
func (p *planner) lull() float64 {
	return min(p.returned+p.overdue()-p.now, lingerWaits*p.overdue()-p.pending.oldest)
}

// lingers reports whether r's link waits for the lull. It still serves jobs that are in a hurry.
func (p *planner) lingers(r *region) bool {
	total := r.ledger.total()
	if p.lull() <= 0 || float64(total.first+total.again+r.flying) < fullShare*float64(r.space) {
		return false
	}
	atRisk := float64(total.again)
	if r.ledger.pages[1].first < r.space { // until a page has shown how much of what goes is asked for again, all of it may be
		atRisk += p.alone() * float64(max(total.first+r.flying-r.space, 0))
	}
	return atRisk > lingerShare*p.distinct(r)
}
