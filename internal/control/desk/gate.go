package desk

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"example.org/tess/api"
	"example.org/tess/internal/auth"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/node"
	"example.org/tess/internal/units"
)

// The gate bounds the leader's memory and work however many submit at once, and keeps one user from taking all of either.
//
// A request's body is read at once or refused at once. It must never wait unread: it would use up the flow-control
// window of its HTTP/2 connection, and stall every other call that a follower forwards over the same one.
// Once read, the request waits a moment for a turn to be decoded and planned.
const (
	bodyBudget        = 4 * api.MaxRequest
	bodyBudgetPerUser = api.MaxRequest + 8<<20
	leastBody         = 32 << 10    // stands for the rest of what a waiting request holds
	bodyStall         = time.Minute // after which a caller that sends nothing loses its room

	workBudget   = 2 * api.MaxRequest // in decompressed bytes
	leastWork    = workBudget / 256
	turnsPerUser = 16
	gatePatience = 2 * time.Second

	largeAtOnce = 2 // requests that need more memory than their size shows
	maxQuery    = 8 << 20
)

type gate struct {
	work     *semaphore.Weighted
	large    *semaphore.Weighted
	browsing *semaphore.Weighted

	mu     sync.Mutex
	bodies int64
	users  map[string]*visitor // those with a request at the gate or past it
}

type visitor struct {
	bodies int64
	turns  *semaphore.Weighted
	next   *semaphore.Weighted // held by its one request that waits for gate.work, so that users take turns there
}

func newGate() *gate {
	return &gate{
		work: semaphore.NewWeighted(workBudget), large: semaphore.NewWeighted(largeAtOnce),
		browsing: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/4, 2))), users: map[string]*visitor{},
	}
}

func busy() error { return record.Refuse(record.ErrFull, "the matchmaker is busy with other requests") }

// hold makes room for a body, without waiting. It returns nil if there is none.
func (g *gate) hold(user string, size int64) (v *visitor, leave func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if v = g.users[user]; v == nil {
		v = &visitor{turns: semaphore.NewWeighted(turnsPerUser), next: semaphore.NewWeighted(1)}
	}
	if g.bodies+size > bodyBudget || v.bodies+size > bodyBudgetPerUser {
		return nil, nil
	}
	g.users[user], g.bodies, v.bodies = v, g.bodies+size, v.bodies+size
	return v, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.bodies, v.bodies = g.bodies-size, v.bodies-size; v.bodies == 0 {
			delete(g.users, user)
		}
	}
}

// pass serves a request, unless it must be refused for now.
func (g *gate) pass(h http.Handler, w http.ResponseWriter, r *http.Request) error {
	size := r.ContentLength
	if size > api.MaxRequest {
		return invalid("the request has %s, and the limit is %s", units.Size(size).Human(), units.Size(api.MaxRequest).Human())
	} else if size < 0 {
		size = api.MaxRequest
	}
	v, leave := g.hold(auth.Caller(r.Context()).GetName(), max(size, leastBody))
	if v == nil {
		return busy()
	}
	defer leave()
	body := bytes.NewBuffer(make([]byte, 0, max(r.ContentLength, 0)+bytes.MinRead))
	if _, err := body.ReadFrom(io.LimitReader(node.Unstalled(w, r, bodyStall), api.MaxRequest+1)); err != nil {
		return err
	}
	if r.Body, size = io.NopCloser(body), int64(body.Len()); r.Header.Get("Content-Encoding") != "" {
		size *= 8
	}
	size = min(max(size, leastWork), api.MaxRequest)

	ctx, cancel := context.WithTimeout(r.Context(), gatePatience)
	defer cancel()
	if v.turns.Acquire(ctx, 1) != nil {
		return busy()
	}
	defer v.turns.Release(1)
	if v.next.Acquire(ctx, 1) != nil {
		return busy()
	}
	err := g.work.Acquire(ctx, size)
	if v.next.Release(1); err != nil {
		return busy()
	}
	defer g.work.Release(size)
	h.ServeHTTP(w, r)
	return nil
}

// enterLarge waits for a turn to use much memory.
func (g *gate) enterLarge(ctx context.Context) (leave func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, 5*gatePatience)
	defer cancel()
	if g.large.Acquire(ctx, 1) != nil {
		return nil, busy()
	}
	return func() { g.large.Release(1) }, nil
}

func (d *Desk) admit(h http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case api.TasksSubmitProcedure, api.TasksPlanProcedure, api.TasksMergeProcedure, api.TasksReserveProcedure,
			api.DatasetsAddDatasetProcedure, api.DatasetsListArchiveProcedure:
			if err := d.gate.pass(h, w, r); err != nil {
				_ = refusals.Write(w, r, d.wire(err)) // fails only if the caller has gone
			}
		default: // status and cancel must work when submissions do not
			http.MaxBytesHandler(h, maxQuery).ServeHTTP(w, r)
		}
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
