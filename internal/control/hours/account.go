package hours

// An account follows one open task.
type account struct {
	task        uint64
	submittedMs int64
	ended       bool

	running, uploading, queued int
	at                         float64 // up to when its time has been shared out
	weight                     float64 // the seconds of that which one job that was unfinished all along would have had
	waited                     float64 // of its time, that which the next visit is to explain
	why                        []share // its jobs waited, at the last visit

	// These have yet to be posted. The two that every event changes are kept out of the rest's map.
	runningS, uploadS float64
	sums              sums
	posted            float64
}

// A share is the part of something that has one cause.
type share struct {
	key
	part float64
}

// advance shares out the time up to now.
func (a *account) advance(now float64) {
	dt, jobs := now-a.at, a.running+a.uploading+a.queued
	if a.at = now; jobs == 0 {
		a.sums.add(key{kind: Held}, dt)
		return
	}
	each := dt / float64(jobs)
	a.weight += each
	a.waited += each * float64(a.queued)
	a.runningS += each * float64(a.running)
	a.uploadS += each * float64(a.uploading)
}

// explain puts what a's jobs have waited down to its causes.
func (a *account) explain() {
	for _, s := range a.why {
		a.sums.addFew(s.key, s.part*a.waited)
	}
	a.waited = 0
}

// move puts time that was counted as running down to another cause.
func (a *account) move(to key, seconds float64) {
	a.runningS -= seconds
	a.sums.addFew(to, seconds)
}

// Update takes word that something has happened to a task, after the planner has.
func (c *Clerk) Update(task uint64, submittedMs int64, now float64) {
	c.account(task, submittedMs, now).queued = c.planner.Queued(task)
}

// account returns a task's, advanced to now.
func (c *Clerk) account(task uint64, submittedMs int64, now float64) *account {
	a := c.accounts[task]
	if a == nil {
		a = &account{task: task, submittedMs: submittedMs, at: now, posted: now}
		c.accounts[task], c.roll = a, append(c.roll, a)
	}
	a.advance(now)
	return a
}

// Close takes word that a task has ended.
func (c *Clerk) Close(task uint64, now float64) {
	a := c.accounts[task]
	if a == nil {
		return
	}
	if a.advance(now); a.why == nil { // it came and went between two visits
		a.why = c.likeOthers(nil, 1, 1)
	}
	a.explain()
	c.post(a, now)
	a.ended = true
	delete(c.accounts, task)
}

// post moves a's sums to the open entry.
func (c *Clerk) post(a *account, now float64) {
	if c.tasks[a.task] == nil {
		c.tasks[a.task] = &sums{firstMs: a.submittedMs}
	}
	a.sums.add(key{kind: Running}, a.runningS)
	a.sums.add(key{kind: Upload}, a.uploadS)
	a.runningS, a.uploadS = 0, 0
	for k, seconds := range a.sums.rows {
		c.tasks[a.task].addFew(k, seconds)
	}
	clear(a.sums.rows)
	a.posted = now
}
