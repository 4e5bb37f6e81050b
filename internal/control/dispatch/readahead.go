package dispatch

import (
	"cmp"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
)

// jobsPerReader is how many jobs make another goroutine worth its start.
const jobsPerReader = 16

// readWaiting starts to read the jobs that the changes say wait, while the loop is busy with its last turn. Every piece that ends
// or is trimmed makes another wait, and reading those took a third of the loop.
// Each job is at least as new as its change; what happened to it later is in later changes.
func (g *generation) readWaiting(changes []queue.Change) func() []*queue.Job {
	ids := make([]schedule.JobID, len(changes))
	for i, c := range changes {
		if c.Kind == queue.JobWaiting || c.Kind == queue.PieceWaiting {
			ids[i] = schedule.JobID{Task: c.Task.ID, Job: c.Job}
		}
	}
	return g.readAhead(ids)
}

// readInherited reads the jobs that enrolling the pilots will tell the scheduler of. After an election that is all that run.
func (r *reconciler) readInherited(pilots []*pilot) {
	var attempts []*attempt
	var ids []schedule.JobID
	for _, p := range pilots {
		for _, a := range p.attempts {
			if p.fresh && !p.enrolled && a.job == nil && !p.reports(a) && !r.sched.Counts(a.id, p.id) {
				attempts, ids = append(attempts, a), append(ids, a.id.JobID)
			}
		}
	}
	if len(ids) > jobsPerReader {
		for i, j := range r.readAhead(ids)() {
			attempts[i].job = j
		}
	}
}

// reports tells whether p's request ends a.
func (p *pilot) reports(a *attempt) bool {
	return slices.ContainsFunc(p.request.GetReports(), func(report *api.Report) bool { return attemptID(report.GetId()) == a.id })
}

// readAhead reads jobs on other cores, but for ids that are zero. The function returned waits for them.
// One that is nil is left to the loop, which then also meets any error.
func (g *generation) readAhead(ids []schedule.JobID) func() []*queue.Job {
	var wanted []int
	for i, id := range ids {
		if id.Task != 0 {
			wanted = append(wanted, i)
		}
	}
	slices.SortFunc(wanted, func(a, b int) int { return cmp.Compare(ids[a].Task, ids[b].Task) })
	jobs := make([]*queue.Job, len(ids))
	var reading sync.WaitGroup
	for some := range slices.Chunk(wanted, max(jobsPerReader, 2*len(wanted)/runtime.GOMAXPROCS(0))) {
		reading.Go(func() {
			_ = g.Log.View(func(db pebble.Reader) (err error) {
				var v *queue.View
				for _, i := range some {
					if v == nil || v.ID != ids[i].Task {
						if v, err = queue.Read(db, ids[i].Task); err != nil {
							return err
						}
					}
					jobs[i], _ = v.Job(ids[i].Job)
				}
				return nil
			})
		})
	}
	return func() []*queue.Job { reading.Wait(); return jobs }
}
