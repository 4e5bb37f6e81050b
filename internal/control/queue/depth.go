package queue

// Depth counts unfinished jobs. Blocked ones wait for other jobs or tasks.
type Depth struct{ Waiting, Blocked, Running, Held uint64 }

func (p *Progress) depth() Depth {
	return Depth{uint64(p.GetWaiting()), uint64(p.GetBlocked()), uint64(p.GetRunning()), uint64(p.GetHeld())}
}

// replace changes one task's part of the sum.
func (d *Depth) replace(part *Depth, with Depth) {
	d.Waiting += with.Waiting - part.Waiting
	d.Blocked += with.Blocked - part.Blocked
	d.Running += with.Running - part.Running
	d.Held += with.Held - part.Held
	*part = with
}

// Depth returns the running count of all users' unfinished jobs, and how many tasks those are of.
func (q *Queue) Depth() (jobs Depth, tasks int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.depth, len(q.open)
}
