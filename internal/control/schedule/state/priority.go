package state

// Priorities order one user's tasks. A slot chooses its user first, and only then their job by priority (matching/priority.go).

// priorities counts a user's jobs in the window by their tasks' priorities.
type priorities struct {
	jobs map[int]int
	top  int
}

// CountPriority adds j to its user's jobs in the window, or with a sign of -1 takes it off.
func (j *Job) CountPriority(sign int) {
	p, own := &j.Task.Owner.priorities, j.Task.Priority
	if p.jobs == nil {
		p.jobs = map[int]int{}
	}
	p.jobs[own] += sign
	if p.jobs[own] == 0 {
		delete(p.jobs, own)
	}
	if p.jobs[p.top] > 0 {
		p.top = max(p.top, own)
		return
	}
	first := true
	for priority := range p.jobs {
		if first || priority > p.top {
			p.top, first = priority, false
		}
	}
}

// Outranked reports whether j, which waits, should let another waiting job of its user's go first. One that has been begun need not.
func (j *Job) Outranked() bool {
	return j.Task.Priority < j.Task.Owner.priorities.top && !j.Interrupted() && !j.Merge()
}

// HasPriorities reports whether u's waiting jobs differ in priority.
func (u *User) HasPriorities() bool { return len(u.priorities.jobs) > 1 }
