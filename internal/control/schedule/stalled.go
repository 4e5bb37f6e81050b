package schedule

// FetchStalled reports whether a file that jobs wait for has long made no progress, though its archive is not known to hold it up.
func (s *Scheduler) FetchStalled() bool {
	for _, r := range s.state.Regions {
		for _, t := range r.Stalled {
			if t.Stuck && len(t.File.Readers) > 0 {
				return true
			}
		}
	}
	return false
}
