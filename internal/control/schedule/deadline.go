package schedule

// A job that neither saves nor states its time would be lost on a pilot that is about to end. So it needs the time
// that it is expected to take. That is a guess and must not strand it: the pilots with most time left always fit.

// guessTime sets the time that j needs, unless its user has, and reports whether that is a change.
// The caller places j again.
func (s *Scheduler) guessTime(j *job) bool {
	if j.saves || j.need.time > 0 && !j.guessed || j.reserved != nil || j.task.finished == 0 && j.estimate == 0 {
		return false
	}
	var longest float64
	for _, sh := range j.class.shapes {
		if j.need.disk <= sh.disk {
			longest = max(longest, sh.deadline-s.now)
		}
	}
	guess := min(s.expected(j), longest/2)
	if guess >= j.need.time*0.75 && guess <= j.need.time*1.25 {
		return false
	}
	j.need.time, j.guessed = guess, true
	s.unpost(j)
	return true
}
