package dispatch

import (
	"cmp"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/queue"
)

// jobsPerReader is how many jobs make another goroutine worth its start.
const jobsPerReader = 16

// readAhead starts to read the jobs that the changes say wait, while the loop is busy with its last turn. Every piece that ends
// or is trimmed makes another wait, and reading those took a third of the loop. The function returned waits for them.
//
// They are by change, and each is at least as new as its own; what happened to it later is in later changes.
// One that is nil is left to the loop, which then also meets any error.
func (r *reign) readAhead(changes []queue.Change) func() []*queue.Job {
	var wanted []int
	for i, c := range changes {
		if c.Kind == queue.JobWaiting || c.Kind == queue.PieceWaiting {
			wanted = append(wanted, i)
		}
	}
	jobs := make([]*queue.Job, len(changes))
	var reading sync.WaitGroup
	for some := range slices.Chunk(wanted, max(jobsPerReader, 2*len(wanted)/runtime.GOMAXPROCS(0))) {
		reading.Go(func() {
			slices.SortFunc(some, func(a, b int) int { return cmp.Compare(changes[a].Task.ID, changes[b].Task.ID) })
			_ = r.Log.View(func(db pebble.Reader) (err error) {
				var v *queue.View
				for _, i := range some {
					if v == nil || v.ID != changes[i].Task.ID {
						if v, err = queue.Read(db, changes[i].Task.ID); err != nil {
							return err
						}
					}
					jobs[i], _ = v.Job(changes[i].Job)
				}
				return nil
			})
		})
	}
	return func() []*queue.Job { reading.Wait(); return jobs }
}
