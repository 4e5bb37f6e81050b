package queue

// prioritise gives a task and its open retries a new priority, and returns how many of their jobs have yet to start.
func (s *step) prioritise(chain []uint64, priority int32) (affected uint32) {
	for _, id := range chain {
		s.change(id, func(p *Progress) { p.Priority = priority }) // even if it has ended, for its later retries
		t := s.open[id]
		if t == nil {
			continue
		}
		affected += t.progress.unended() - t.progress.GetRunning()
		changed := *t.Task // the old one is shared
		changed.Priority, t.Task = int(priority), &changed
		if t.progress.GetHold() == "" {
			s.feed.add(Change{Kind: TaskRunnable, Task: t.Task, Waiting: t.progress.GetWaiting()})
		}
	}
	return affected
}
