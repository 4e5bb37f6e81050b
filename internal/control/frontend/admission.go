package frontend

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/syntax/units"
)

// Admission control bounds the leader's memory and work however many submit at once, and keeps one user from taking all of either.
//
// A request's body is read at once or refused at once. It must never wait unread: it would use up the flow-control
// window of its HTTP/2 connection, and stall every other call that a follower forwards over the same one.
// Once read, the request waits a moment for a turn to be decoded and planned. No caller's slowness, in sending or in
// taking the answer, keeps anything that another user needs.
const (
	bodyBudget        = 4 * api.MaxRequest
	bodyBudgetPerUser = api.MaxRequest + 8<<20
	leastBody         = 32 << 10    // stands for the rest of what a waiting request holds
	bodyStall         = time.Minute // after which a caller that sends nothing loses its room
	slowBody          = time.Second // after which one that is still sending may lose it to another
	answerTime        = 10 * time.Minute

	workBudget   = 2 * api.MaxRequest // in bytes of decoded messages
	hugeWork     = workBudget / 8     // requests of more take turns one at a time, beside that budget
	workPerUser  = workBudget / 4
	maxWork      = 512 << 20
	leastWork    = workBudget / 256
	turnsPerUser = 16
	gatePatience = 2 * time.Second

	largeAtOnce = 2        // requests that need more memory than their size shows
	maxQuery    = 16 << 10 // of a request that need not pass admission control
	// A few actions at a time may be so long, which is enough for the most jobs that one may name.
	maxAction, longActions = 2 << 20, 16
)

type admission struct {
	work    *semaphore.Weighted
	huge    *semaphore.Weighted
	large   *semaphore.Weighted
	listing *semaphore.Weighted // as large, for long listings, which go at an archive's pace
	acting  *semaphore.Weighted

	mu      sync.Mutex
	bodies  int64
	reading map[*body]bool
	users   map[string]*applicant // those with a request at admission control or past it
}

type applicant struct {
	name     string
	requests int
	large    *semaphore.Weighted // so that no user has every turn at admission.large
	bodies   int64
	turns    *semaphore.Weighted
	work     *semaphore.Weighted // its share of admission.work
	next     *semaphore.Weighted // held by its one request that waits for admission.work, so that users take turns there
}

func newApplicant(name string) *applicant {
	return &applicant{
		name: name, large: semaphore.NewWeighted(largeAtOnce - 1), turns: semaphore.NewWeighted(turnsPerUser),
		work: semaphore.NewWeighted(workPerUser), next: semaphore.NewWeighted(1),
	}
}

func newAdmission() *admission {
	return &admission{
		work: semaphore.NewWeighted(workBudget), huge: semaphore.NewWeighted(1), large: semaphore.NewWeighted(largeAtOnce), listing: semaphore.NewWeighted(largeAtOnce),
		acting: semaphore.NewWeighted(longActions), reading: map[*body]bool{}, users: map[string]*applicant{},
	}
}

func busy() error { return record.Refuse(record.ErrFull, "the matchmaker is busy with other requests") }

// serve answers a request, unless it must be refused. One that is no submission, and small, passes whatever the load:
// status and cancel must work when submissions do not.
func (g *admission) serve(h http.Handler, w http.ResponseWriter, r *http.Request) (err error) {
	from := node.Unstalled(w, r, bodyStall)
	switch {
	case r.ContentLength > api.MaxRequest:
		return tooLarge()
	case !slices.Contains([]string{"", "identity"}, r.Header.Get("Grpc-Encoding")):
		return invalid("gRPC requests must not be compressed")
	case r.Header.Get("Content-Encoding") == "gzip":
		if from, err = gzip.NewReader(from); err != nil {
			return invalid("the request is not in gzip's format: %v", err)
		}
		r.Header.Del("Content-Encoding")
		r.ContentLength = -1
	}
	switch r.URL.Path {
	case api.TasksSubmitProcedure, api.TasksPlanProcedure, api.TasksMergeProcedure, api.TasksReserveProcedure,
		api.DatasetsAddDatasetProcedure, api.DatasetsListArchiveProcedure:
		return g.pass(h, w, r, from)
	}
	free := maxQuery
	if r.URL.Path == api.TasksControlProcedure && (r.ContentLength < 0 || r.ContentLength >= maxQuery) && g.acting.TryAcquire(1) {
		defer g.acting.Release(1)
		free = maxAction
	}
	start, err := io.ReadAll(io.LimitReader(from, int64(free)))
	if err != nil {
		return err
	}
	if len(start) == free {
		return g.pass(h, w, r, io.MultiReader(bytes.NewReader(start), from))
	}
	r.Body = io.NopCloser(bytes.NewReader(start))
	h.ServeHTTP(w, r)
	return nil
}

// pass serves a request whose body comes from a reader, unless it must be refused for now.
func (g *admission) pass(h http.Handler, w http.ResponseWriter, r *http.Request, from io.Reader) error {
	b := g.enter(auth.Caller(r.Context()).GetName(), w)
	defer g.leave(b)
	data, err := g.read(b, from, r.ContentLength)
	if err != nil {
		return err
	}
	size := decodedSize(r, data)
	if size > maxWork {
		return invalid("the request lists so many jobs, files or words that they would take %s of memory, and the limit is %s: split it",
			units.Size(size).Human(), units.Size(maxWork).Human())
	}
	work, weight, patience := g.work, max(size, leastWork), gatePatience
	if size > hugeWork {
		work, weight, patience = g.huge, 1, 5*gatePatience
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	v := b.user
	if v.turns.Acquire(ctx, 1) != nil {
		return busy()
	}
	defer v.turns.Release(1)
	if v.work.Acquire(ctx, weight) != nil {
		return busy()
	}
	defer v.work.Release(weight)
	if v.next.Acquire(ctx, 1) != nil {
		return busy()
	}
	err = work.Acquire(ctx, weight)
	v.next.Release(1)
	if err != nil {
		return busy()
	}
	answer := answerWriter{w, sync.OnceFunc(func() {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(answerTime)) // without deadlines, the write ends with its connection
		work.Release(weight)
		g.mu.Lock()
		defer g.mu.Unlock()
		g.free(b)
	})}
	defer answer.begin()
	r.Body = io.NopCloser(bytes.NewReader(data))
	h.ServeHTTP(answer, r)
	return nil
}

// answerWriter calls begin before anything is sent, which the caller may take slowly.
type answerWriter struct {
	http.ResponseWriter
	begin func()
}

func (w answerWriter) Write(p []byte) (int, error) {
	w.begin()
	return w.ResponseWriter.Write(p)
}

func (w answerWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() } // the next write fails too

// EnterLarge waits for a turn to use much memory.
func (svc *Server) EnterLarge(ctx context.Context) (leave func(), err error) {
	return svc.admission.enterLarge(ctx)
}

// EnterListing waits for a turn to hold a long listing of the archive.
func (svc *Server) EnterListing(ctx context.Context) (leave func(), err error) {
	return svc.admission.takeTurn(ctx, svc.admission.listing)
}

func (g *admission) enterLarge(ctx context.Context) (leave func(), err error) {
	return g.takeTurn(ctx, g.large)
}

func (g *admission) takeTurn(ctx context.Context, turns *semaphore.Weighted) (leave func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, 5*gatePatience)
	defer cancel()
	g.mu.Lock()
	v := cmp.Or(g.users[auth.Caller(ctx).GetName()], newApplicant(""))
	g.mu.Unlock()
	if v.large.Acquire(ctx, 1) != nil {
		return nil, busy()
	}
	if turns.Acquire(ctx, 1) != nil {
		v.large.Release(1)
		return nil, busy()
	}
	return func() { turns.Release(1); v.large.Release(1) }, nil
}

// Admit puts admission control in front of a handler.
func (svc *Server) Admit(h http.Handler) http.Handler {
	refusals := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := svc.admission.serve(h, w, r); err != nil {
			_ = refusals.Write(w, r, svc.wire(err)) // fails only if the caller has gone
		}
	})
}

// retryAfter is in whole seconds, as HTTP wants, and spread so that the refused do not return together.
func (svc *Server) retryAfter() string {
	seconds := max(int(svc.Directory().Lease().Seconds())/12, 1)
	return strconv.Itoa(seconds + rand.IntN(seconds))
}

// CheckDisk keeps room for the accepted work to finish.
func (svc *Server) CheckDisk() error {
	free, wanted, err := svc.Disk()
	if err != nil {
		return fmt.Errorf("the matchmaker cannot measure its disk: %w", err)
	} else if free < wanted {
		return record.Refuse(record.ErrFull, "the matchmaker has %s of disk left, which it keeps for accepted jobs", units.Size(free).Human())
	} else if svc.Room != nil {
		return svc.Room()
	}
	return nil
}

// Disk returns the bytes that this matchmaker has free, and those below which it takes no new work.
func (svc *Server) Disk() (free, wanted int64, err error) {
	const floor, perJob = 1 << 30, 512
	wanted = perJob * int64(svc.Queue.Unended())
	disk, err := svc.statfs(context.Background())
	if err != nil {
		return 0, max(wanted, 1), err
	}
	return int64(disk.Bavail) * int64(disk.Bsize), min(floor, int64(disk.Blocks)*int64(disk.Bsize)/10) + wanted, nil //nolint:unconvert // not on macOS
}
