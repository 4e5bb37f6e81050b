package desk

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/units"
)

// MaxRequest is the largest request, in bytes.
const MaxRequest = 64 << 20

// The gate bounds the leader's memory however many submit at once. A request takes a share of a budget before its
// body is read. It waits a moment for that, and is then refused with a time to retry.
const (
	budget       = 128 << 20
	leastShare   = 256 << 10 // so at most 512 at once
	gatePatience = 2 * time.Second
	maxAtGate    = 4096
	largeAtOnce  = 2 // requests that need more memory than their size shows
	maxQuery     = 8 << 20
)

type gate struct {
	budget  *semaphore.Weighted
	large   *semaphore.Weighted
	waiting atomic.Int64
}

func newGate() *gate {
	return &gate{budget: semaphore.NewWeighted(budget), large: semaphore.NewWeighted(largeAtOnce)}
}

func (g *gate) enter(ctx context.Context, s *semaphore.Weighted, share int64, patience time.Duration) (leave func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	defer g.waiting.Add(-1)
	if g.waiting.Add(1) > maxAtGate || s.Acquire(ctx, share) != nil {
		return nil, record.Refuse(record.ErrFull, "the matchmaker is busy with other requests")
	}
	return func() { s.Release(share) }, nil
}

// enterLarge waits for a turn to use much memory.
func (g *gate) enterLarge(ctx context.Context) (leave func(), err error) {
	return g.enter(ctx, g.large, 1, 5*gatePatience)
}

func (d *Desk) admit(h http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case api.TasksSubmitProcedure, api.TasksPlanProcedure, api.TasksMergeProcedure, api.TasksReserveProcedure,
			api.DatasetsAddDatasetProcedure, api.DatasetsListArchiveProcedure:
		default: // status and cancel must work when submissions do not
			http.MaxBytesHandler(h, maxQuery).ServeHTTP(w, r)
			return
		}
		share := r.ContentLength
		if share < 0 {
			share = MaxRequest / 8
		} else if r.Header.Get("Content-Encoding") != "" {
			share *= 8
		}
		leave, err := d.gate.enter(r.Context(), d.gate.budget, min(max(share, leastShare), MaxRequest), gatePatience)
		if err != nil {
			_ = refusals.Write(w, r, d.wire(err)) // fails only if the caller has gone
			return
		}
		defer leave()
		h.ServeHTTP(w, r)
	})
}

// retryAfter is in whole seconds, as HTTP wants, and spread so that the refused do not return together.
func (d *Desk) retryAfter() string {
	seconds := max(int(d.Directory().Lease().Seconds())/12, 1)
	return strconv.Itoa(seconds + rand.IntN(seconds))
}

// checkDisk keeps room for the accepted work to finish.
func (d *Desk) checkDisk() error {
	const floor, perJob = 1 << 30, 512
	var disk syscall.Statfs_t
	if err := syscall.Statfs(d.Node.Dir, &disk); err != nil {
		return err
	}
	free, total := disk.Bavail*uint64(disk.Bsize), disk.Blocks*uint64(disk.Bsize)
	if free < min(floor, total/10)+perJob*d.Queue.Unended() {
		return record.Refuse(record.ErrFull, "the matchmaker has %s of disk left, which it keeps for accepted jobs", units.Size(free).Human())
	}
	return nil
}
