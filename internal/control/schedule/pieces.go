package schedule

import "slices"

// A Trim asks a running attempt to give up its steps from End on.
type Trim struct {
	ID  AttemptID
	End uint32
}

// Trims returns those that have been decided since the last call. Call it after Match.
func (s *Scheduler) Trims() (trims []Trim) {
	trims, s.trims = s.trims, nil
	return trims
}

// Trimmed takes the answer to a Trim: the attempt now ends there. The steps that it gave up are offered later.
func (s *Scheduler) Trimmed(id AttemptID, end uint32) {
	if r := s.runs[id]; r != nil {
		r.job.end = end
	}
}

// WithdrawJob forgets all of a job's units that wait.
func (s *Scheduler) WithdrawJob(task uint64, job uint32) {
	if t := s.tasks[task]; t != nil {
		for _, j := range slices.Clone(t.jobs) {
			if j.id.Job == job {
				s.drop(j)
			}
		}
	}
}
