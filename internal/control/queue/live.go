package queue

// LiveBefore counts the attempts that were bound before a time and have not ended.
func (q *Queue) LiveBefore(ms int64) (attempts int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, t := range q.open {
		for _, h := range t.live {
			for _, run := range h.GetRuns() {
				if run.Live() && run.GetAttempt().GetStartedMs() < ms {
					attempts++
				}
			}
		}
	}
	return attempts
}
