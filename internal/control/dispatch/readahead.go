package dispatch

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/platform/cores"
)

// jobsPerReader is how many jobs make another goroutine worth its start.
const jobsPerReader = 16

// beside calls do with each number below n, in about that order, on up to half of the cores. The function returned waits for that.
// A call that panics leaves its work to the loop, which then meets the same and can start again.
func beside(n int, do func(i int)) (wait func()) {
	var next atomic.Int64
	var working sync.WaitGroup
	for range min(n, max(cores.Most()/2, 1)) {
		working.Go(func() {
			defer func() { _ = recover() }()
			for i := next.Add(1); i <= int64(n); i = next.Add(1) {
				do(int(i - 1))
			}
		})
	}
	return working.Wait
}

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
	jobs := make([]*queue.Job, len(ids))
	wait := g.readAhead(ids, func(i int, j *queue.Job) { jobs[i] = j })
	return func() []*queue.Job { wait(); return jobs }
}

// A readUnit describes the steps that an attempt had when its job was read.
type readUnit struct {
	unit schedule.Job
	end  uint32
}

// readUnits starts to give some attempts theirs.
func (g *generation) readUnits(attempts []*attempt) (wait func()) {
	ids, ends := make([]schedule.JobID, len(attempts)), make([]uint32, len(attempts))
	for i, a := range attempts {
		ids[i], ends[i] = a.id.JobID, a.end
	}
	return g.readAhead(ids, func(i int, j *queue.Job) {
		attempts[i].ahead.Store(&readUnit{unit(ids[i].Task, j.Piece(ids[i].Piece, ends[i])), ends[i]})
	})
}

// unitOf describes what a runs, unless its task has been removed. What was read ahead may be nil.
func (g *generation) unitOf(a *attempt, ahead *readUnit) (_ schedule.Job, ok bool) {
	if ahead != nil && ahead.end == a.end {
		return a.running(ahead.unit), true
	}
	if j := g.job(a.id.JobID); j != nil {
		return a.unit(j), true
	}
	return schedule.Job{}, false
}

// readForEnrolment reads the jobs that enrolling the pilots will tell the scheduler of. After the loss of a relay those are many.
func (r *reconciler) readForEnrolment(pilots []*pilot) {
	var attempts []*attempt
	for _, p := range pilots {
		if !p.fresh || p.enrolled {
			continue
		}
		for _, a := range p.attempts {
			if a.ahead.Load() == nil && !p.reports(a) && !r.sched.Counts(a.id, p.id) {
				attempts = append(attempts, a)
			}
		}
	}
	if len(attempts) > jobsPerReader {
		r.readUnits(attempts)()
	}
}

// reports tells whether p's request ends a.
func (p *pilot) reports(a *attempt) bool {
	return slices.ContainsFunc(p.request.GetReports(), func(report *api.Report) bool { return attemptID(report.GetId()) == a.id })
}

// readAhead reads jobs on other cores, but for ids that are zero, and calls found there with each. The function returned waits for them.
// One that is not found is left to the loop, which then also meets any error.
func (g *generation) readAhead(ids []schedule.JobID, found func(i int, j *queue.Job)) (wait func()) {
	var wanted []int
	for i, id := range ids {
		if id.Task != 0 {
			wanted = append(wanted, i)
		}
	}
	slices.SortFunc(wanted, func(a, b int) int {
		return cmp.Or(cmp.Compare(ids[a].Task, ids[b].Task), cmp.Compare(ids[a].Job, ids[b].Job))
	})
	chunks := slices.Collect(slices.Chunk(wanted, min(max(jobsPerReader, 2*len(wanted)/cores.Most()), maxOps)))
	return beside(len(chunks), func(chunk int) {
		_ = g.Log.View(func(db pebble.Reader) (err error) {
			var v *queue.View
			for _, i := range chunks[chunk] {
				if v == nil || v.ID != ids[i].Task {
					if v, err = queue.Read(db, ids[i].Task); err != nil || g.ctx.Err() != nil {
						return err
					}
				}
				if j, err := v.Job(ids[i].Job); err == nil {
					found(i, j)
				}
			}
			return nil
		})
	})
}
