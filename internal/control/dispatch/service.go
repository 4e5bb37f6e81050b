// Package dispatch is the leader's loop. It keeps the pilots' leases, tells the scheduler what the queue,
// the pilots and the caches say, logs the scheduler's proposals, and reveals them once they are logged.
//
// Nothing here is durable. Each leadership starts a new generation from the queue's state, with fresh leases,
// and relays and caches repeat what they last said when they see the generation change.
package dispatch

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/control/archive"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/receipts"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node"
)

// Config names the parts of the matchmaker that the dispatcher uses.
type Config struct {
	Node  *node.Node
	Log   *replica.Replica
	Queue *queue.Queue
	Nodes func() []*api.NodeState // what the servers last said of themselves
	// Copies says whether outputs still have the copies that their receipts speak of. With nil the receipts alone decide.
	Copies func(context.Context, []*api.Stored) []receipts.Verdict
	Known  func(addition uint32) bool // whether every matchmaker knows an addition to the log
	// Logged, if set, is the directory as the log has it. The node's own is a moment behind that.
	Logged func() *api.Directory
	// Secret is as in binding.Builder.
	Secret func() []byte
	// Kept, if set, returns once a restore would bring back all that has been read from the log.
	Kept func(context.Context) error
	// Unkept, if set, reports whether the stores could not keep a new entry. Nothing could be read after one, so what can wait does.
	Unkept func() bool
	// LogsHours says that the log has a hours.Store.
	LogsHours bool
	// Jobs, if set, has the archived jobs whose work bindings offer for reuse. The loop itself never reads it.
	Jobs *archive.Archive
}

// Service implements the Dispatch, Stocks, Warmth and Demand services.
type Service struct {
	cfg     Config
	metrics *metrics
	current atomic.Pointer[reconciler]
	crash   atomic.Pointer[crash] // the newest

	newReconciler func(context.Context, Config, *metrics) (*reconciler, error) // tests give its scheduler bugs
}

// A crash is a panic of the loop.
type crash struct {
	at    time.Time
	cause string
}

// maxRequest bounds a relay's or a cache's request, in bytes.
const maxRequest = 64 << 20

// New returns a dispatcher that refuses calls except while Lead runs.
func New(cfg Config) *Service {
	return &Service{cfg: cfg, metrics: newMetrics(cfg.Node.Metrics), newReconciler: newReconciler}
}

// Mount calls handle for each of the service's paths, with the roles that may use it.
func (s *Service) Mount(handle func(pattern string, h http.Handler, roles ...api.Role)) {
	options := connect.WithHandlerOptions(connect.WithReadMaxBytes(maxRequest), connect.WithCompressMinBytes(maxRequest))
	path, h := api.NewDispatchHandler(s, options)
	handle(path, h, api.Role_ROLE_RELAY)
	path, h = api.NewStocksHandler(stocks{s}, options)
	handle(path, h, api.Role_ROLE_RELAY)
	path, h = api.NewWarmthHandler(s, options)
	handle(path, h, api.Role_ROLE_CACHE)
	path, h = api.NewLiveHandler(s, connect.WithReadMaxBytes(1<<16))
	handle(path, h, api.Role_ROLE_USER, api.Role_ROLE_ADMIN)
	path, h = api.NewDemandHandler(s, connect.WithReadMaxBytes(1<<20))
	handle(path, h, api.Role_ROLE_SITE)
}

// Attempts counts those that are live. It is 0 unless this member leads.
func (s *Service) Attempts() int64 {
	if r := s.current.Load(); r != nil {
		return r.tracked.Load()
	}
	return 0
}

// Turn names the turn that the loop is in, by its generation and its number. It is zero between turns, and unless this member leads.
func (s *Service) Turn() (turn [2]uint64) {
	if r := s.current.Load(); r != nil {
		if n := r.turning.Load(); n != 0 {
			return [2]uint64{r.id, n}
		}
	}
	return turn
}

// Lead dispatches until ctx, which must end with this member's leadership, does.
func (s *Service) Lead(ctx context.Context) {
	inquiry := &inquiry{}
	for failures := 1; ; failures++ {
		err := s.runGeneration(ctx, inquiry)
		if ctx.Err() != nil {
			return
		}
		s.cfg.Node.Log.Warn("the dispatcher starts again", "reason", err)
		if dial.Pause(ctx, failures, dial.MatchmakerSilence) != nil {
			return
		}
	}
}

// runGeneration turns a panic into an error. Its cause may be in the log, and would then end each leader in turn,
// with none left to take the command that cancels it.
func (s *Service) runGeneration(leading context.Context, inquiry *inquiry) (err error) {
	var r *reconciler
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("panic: %v", p)
			s.crash.Store(&crash{time.Now(), err.Error()})
			s.metrics.panics.Inc()
			s.cfg.Node.Log.Error("the dispatcher has crashed; please report this bug", "panic", p, "stack", string(debug.Stack()))
			if r == nil {
				return
			}
			if culprit := inquiry.panicked(r); culprit != 0 {
				s.setAside(leading, culprit)
			}
		}
	}()
	ctx, cancel := context.WithCancel(leading)
	defer cancel()
	if r, err = s.newReconciler(ctx, s.cfg, s.metrics); err != nil {
		return err
	}
	r.inquiry = inquiry
	defer s.current.CompareAndSwap(r, nil)
	joined := false
	defer s.cfg.Queue.Follow(func(changes []queue.Change) {
		if joined {
			jobs := r.readWaiting(changes)
			r.post(func() { r.follow(changes, jobs()) })
			return
		}
		joined = true
		r.post(func() { r.inherit(changes) })
		// Calls are taken only after the queue's state, or a busy pilot could be taken for a free one.
		s.current.Store(r)
	})()
	return r.run()
}

var errNotLeading = errors.New("this matchmaker does not lead")

func (s *Service) leading() (*reconciler, error) {
	if r := s.current.Load(); r != nil {
		return r, nil
	}
	return nil, unavailable(errNotLeading)
}

func unavailable(err error) error { return connect.NewError(connect.CodeUnavailable, err) }

// ask runs fn in the loop, and returns its result.
func ask[T any](ctx context.Context, s *Service, fn func(*reconciler) T) (none T, err error) {
	r, err := s.leading()
	if err != nil {
		return none, err
	}
	result := make(chan T, 1)
	r.post(func() { result <- fn(r) })
	return await(ctx, r, result)
}

func await[T any](ctx context.Context, r *reconciler, result <-chan T) (none T, err error) {
	select {
	case v := <-result:
		return v, nil
	case <-r.ctx.Done():
		return none, unavailable(errNotLeading)
	case <-ctx.Done():
		return none, unavailable(ctx.Err())
	}
}
