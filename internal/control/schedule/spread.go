package schedule

// GiveWay says whether an attempt that is starting should leave its slot to untouched parts of its task, as api.Binding has it.
func (s *Scheduler) GiveWay(id AttemptID) float64 {
	if v := s.runs[id]; v != nil && v.Rival == nil && v.Job.Divisible() {
		return v.Job.GiveWay()
	}
	return 0
}

// Barren says that a piece, which is about to end, had no entries.
func (s *Scheduler) Barren(id AttemptID) {
	if v := s.runs[id]; v != nil {
		v.Job.Task.Spread.Barren(v.Job)
	}
}
