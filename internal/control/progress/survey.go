// Package progress says how far a task has got, how fast it goes and when it will end.
//
// It reads a bounded number of jobs when somebody asks, so a task that nobody watches costs nothing.
package progress

import (
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

const (
	// mostRead is the most jobs of a task whose figures are exact.
	mostRead = 128
	// Of a larger one, so many are read in each state.
	runningRead, othersRead = 64, 16
)

// A Survey is all of a task's jobs, or some that stand for the others.
type Survey struct {
	status    *api.TaskStatus
	byEntries bool
	exact     bool
	jobs      []job
}

type job struct {
	*queue.Job
	stands float64 // for so many
}

// Read surveys a task. running picks some of the running jobs of one task of the chain.
func Read(chain queue.Chain, status *api.TaskStatus, running func(task uint64, most int) []uint32) (*Survey, error) {
	s := &Survey{status: status, byEntries: chain[0].Info.GetSpec().GetProgram().GetEntries() != "", exact: status.GetTotal() <= mostRead}
	if s.exact {
		return s, s.readFirst(chain, "", status.GetTotal())
	}
	for _, v := range chain {
		from := len(s.jobs)
		for _, number := range running(v.ID, runningRead) {
			j, err := v.Job(number)
			if err != nil {
				return nil, err
			}
			if j.State == queue.Running {
				s.jobs = append(s.jobs, job{j, 1})
			}
		}
		s.standFor(from, v.Progress.GetRunning())
	}
	from := len(s.jobs)
	if err := s.readFirst(chain, queue.Committed, min(status.GetCommitted(), othersRead)); err != nil {
		return nil, err
	}
	s.standFor(from, status.GetCommitted())
	// Those that have run before tend to come first, so these stand only for themselves.
	return s, s.readFirst(chain, queue.Queued, min(status.GetQueued(), othersRead))
}

func (s *Survey) readFirst(chain queue.Chain, state string, n uint32) error {
	if n == 0 {
		return nil
	}
	return chain.Each(0, state, func(v *queue.View, number uint32) (bool, error) {
		j, err := v.Job(number)
		s.jobs, n = append(s.jobs, job{j, 1}), n-1
		return n > 0, err
	})
}

func (s *Survey) standFor(from int, all uint32) {
	for i := from; i < len(s.jobs); i++ {
		s.jobs[i].stands = float64(all) / float64(len(s.jobs)-from)
	}
}

// Exact reports whether every job was read.
func (s *Survey) Exact() bool { return s.exact }

// Stepping lists the live attempts of which only their pilots know how far they have got.
func (s *Survey) Stepping() (live []*api.Attempt) {
	for _, j := range s.jobs {
		for _, run := range j.Earlier {
			if run.Live() && j.Steps.Count() > 1 {
				live = append(live, run.GetAttempt())
			}
		}
	}
	return live
}

// Retrying returns the jobs that were read, are queued or running, and have used a try.
func (s *Survey) Retrying() (jobs []*queue.Job) {
	for _, j := range s.jobs {
		if (j.State == queue.Queued || j.State == queue.Running) && j.History.GetTries() > 0 {
			jobs = append(jobs, j.Job)
		}
	}
	slices.SortFunc(jobs, func(a, b *queue.Job) int { return int(a.Number) - int(b.Number) })
	return jobs
}

// work measures some of a job's steps. Where not all jobs are known, each counts as one.
func (s *Survey) work(j job, first, end uint32) float64 {
	part, whole := float64(end)-float64(first), float64(j.Steps.Count())
	if s.byEntries {
		part = j.Steps.Bytes(j.Sizes, int(first), int(end))
	}
	if s.exact {
		return part
	} else if s.byEntries {
		whole = j.Steps.Bytes(j.Sizes, 0, j.Steps.Count())
	}
	return part / max(whole, 1)
}
