package dispatch

import (
	"runtime"
	"sync"

	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
)

// jobsPerReader is how many jobs make another goroutine worth its start.
const jobsPerReader = 16

// readAhead reads, on several cores, the jobs that the changes will have this turn offer. Every piece that ends or is trimmed
// makes another wait, and reading those one by one took a third of the loop. What fails here is read again, and checked, by job.
func (r *reign) readAhead(changes []queue.Change) {
	var ids []schedule.JobID
	for _, c := range changes {
		if c.Kind == queue.JobWaiting || c.Kind == queue.PieceWaiting {
			ids = append(ids, schedule.JobID{Task: c.Task.ID, Job: c.Job})
		}
	}
	readers := min(len(ids)/jobsPerReader, runtime.GOMAXPROCS(0)/2)
	if readers < 2 {
		return
	}
	jobs := make([]*queue.Job, len(ids))
	var reading sync.WaitGroup
	for reader := range readers {
		reading.Go(func() {
			views := map[uint64]*queue.View{}
			for i := len(ids) * reader / readers; i < len(ids)*(reader+1)/readers; i++ {
				v, err := views[ids[i].Task], error(nil)
				if v == nil {
					v, err = queue.Read(r.db, ids[i].Task)
				}
				if err == nil {
					views[ids[i].Task] = v
					jobs[i], _ = v.Job(ids[i].Job)
				}
			}
		})
	}
	reading.Wait()
	for i, id := range ids {
		r.jobs[id] = jobs[i]
	}
}
