// Package frontend is what the leader's answers to users build on: admission under overload, reading and changing the logged state,
// the wording of errors, and the caller's rights.
package frontend

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/control/archive"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/receipts"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/cores"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node"
)

// Limits that every service has.
const (
	MaxKey      = 200    // bytes of a request's key
	LargestPage = 10_000 // items in one answer
)

// DiskPatience is how long a matchmaker waits to hear how much room it has.
const DiskPatience = 5 * time.Second

// ErrUpgrading refuses, for now, what some matchmaker could not apply.
var ErrUpgrading = errors.New("this must wait until every matchmaker has been upgraded")

// Config names the parts of the matchmaker that requests work with.
type Config struct {
	Node      *node.Node
	Log       *replica.Replica // with Queue under queue.Tag, and the catalogue under catalog.Tag
	Queue     *queue.Queue
	Directory func() *api.Directory      // the logged one, which may be newer than the node's
	Known     func(addition uint32) bool // whether every matchmaker knows an addition to the log
	Receipts  *receipts.Checker
	Room      func() error     // if set, it may refuse new work for lack of room elsewhere
	Jobs      *archive.Archive // nil if none are ever archived
}

// A Server is shared by all the services, so that they draw on one budget.
type Server struct {
	Config
	admission *admission
	listings  *sharedTurns
	versions  userLines // by name, which has one owner
	copies    copyTurns
	fences    sync.Map // by fenceKey
	statfs    func(context.Context) (*syscall.Statfs_t, error)
}

// New returns a server.
func New(cfg Config) *Server {
	return &Server{Config: cfg, admission: newAdmission(), listings: newSharedTurns(max(cores.Most()/4, 2)), statfs: liveness.Statfs(cfg.Node.Dir, DiskPatience)}
}

// Options are those of every handler that users call.
func (svc *Server) Options() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(api.MaxRequest), connect.WithCompressMinBytes(4<<10),
		connect.WithCodec(strictJSON("json")), connect.WithCodec(strictJSON("json; charset=utf-8")),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(svc.fenceLateCopies), connect.UnaryInterceptorFunc(svc.keepRefusals), connect.UnaryInterceptorFunc(svc.WordErrors)),
	)
}

// Note logs the failure of a chore that will be tried again.
func (svc *Server) Note(ctx context.Context, what string, err error) {
	if err != nil && ctx.Err() == nil {
		svc.Node.Log.Warn("could not "+what+"; will try again", "error", err)
	}
}

func invalid(format string, args ...any) error {
	return record.Refuse(record.ErrInvalid, format, args...)
}

func (svc *Server) WordErrors(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		resp, err := next(ctx, req)
		if err != nil {
			return nil, svc.wire(err)
		}
		return resp, nil
	}
}

// wire gives an error the code that tells its receiver what to do. Whatever is not a refusal may be tried again.
func (svc *Server) wire(err error) *connect.Error {
	if errors.Is(err, record.ErrFull) || errors.Is(err, replica.ErrBusy) {
		refusal := connect.NewError(connect.CodeResourceExhausted, err)
		refusal.Meta().Set("Retry-After", svc.retryAfter())
		return refusal
	}
	for kind, code := range map[error]connect.Code{
		record.ErrInvalid: connect.CodeInvalidArgument, record.ErrNotFound: connect.CodeNotFound,
		record.ErrDenied: connect.CodePermissionDenied, record.ErrConflict: connect.CodeAlreadyExists,
		record.ErrTooEarly: connect.CodeFailedPrecondition,
	} {
		if errors.Is(err, kind) {
			return connect.NewError(code, err)
		}
	}
	return connect.NewError(connect.CodeUnavailable, err)
}

// Read calls fn with a snapshot that has every acknowledged change. Reading that fails once ctx has ended.
func Read[T any](ctx context.Context, svc *Server, fn func(pebble.Reader) (T, error)) (result T, err error) {
	if err := svc.Log.Barrier(ctx); err != nil {
		return result, err
	}
	view := svc.Log.View
	if told := OutageOf(ctx).Told; told != nil {
		view = told.View
	}
	err = view(func(r pebble.Reader) (err error) {
		result, err = fn(svc.Jobs.Beside(ctx, heeding{r, ctx}))
		return err
	})
	return result, err
}

// heeding ends the work of a caller who has gone.
type heeding struct {
	pebble.Reader
	ctx context.Context
}

func (h heeding) Get(key []byte) ([]byte, io.Closer, error) {
	if err := h.ctx.Err(); err != nil {
		return nil, nil, err
	}
	return h.Reader.Get(key)
}

func (h heeding) NewIter(o *pebble.IterOptions) (*pebble.Iterator, error) {
	if err := h.ctx.Err(); err != nil {
		return nil, err
	}
	return h.Reader.NewIter(o)
}

// View is the log's, with the archived jobs too. It may wait for the stores until ctx ends.
func (svc *Server) View(ctx context.Context, fn func(pebble.Reader) error) error {
	return svc.Log.View(func(r pebble.Reader) error { return fn(svc.Jobs.Beside(ctx, r)) })
}

// Glance is View with the short patience of archive.Archive.Glance.
func (svc *Server) Glance(fn func(pebble.Reader) error) error { return svc.Jobs.Glance(svc.Log, fn) }

// Browse is Read for a listing that may be long. Those take turns, so that most cores are left for matching.
func Browse[T any](ctx context.Context, svc *Server, fn func(pebble.Reader) (T, error)) (T, error) {
	return Read(ctx, svc, func(r pebble.Reader) (result T, err error) {
		err = svc.listings.do(ctx, auth.Caller(ctx).GetName(), func() (err error) {
			result, err = fn(r)
			return err
		})
		return result, err
	})
}

// settle waits for a command's outcome even if the caller hangs up, so that a lock held around it covers the command.
func (svc *Server) settle(ctx context.Context, tag byte, cmd []byte) (any, error) {
	applied, err := svc.Log.Submit(ctx, tag, cmd).Wait(context.WithoutCancel(ctx))
	if errors.Is(err, replica.ErrTooLarge) {
		err = invalid("the request is %v", err)
	}
	return applied, err
}

// Propose logs a command of the queue. A refusal is an error.
func (svc *Server) Propose(ctx context.Context, c *queue.Command) (queue.Result, error) {
	cmd, err := queue.Encode(c)
	if err != nil {
		return queue.Result{}, err
	}
	applied, err := svc.settle(ctx, queue.Tag, cmd)
	result, _ := applied.(queue.Result)
	return result, errors.Join(err, result.Err)
}

// ProposeCatalog logs each command once the one before has been accepted, and encodes the next meanwhile. The result is that of the last.
func (svc *Server) ProposeCatalog(ctx context.Context, commands ...*catalog.Command) (result catalog.Result, _ error) {
	var logging errgroup.Group
	for _, c := range commands {
		cmd, err := catalog.Encode(c)
		if err = cmp.Or(logging.Wait(), err); err != nil {
			return result, err
		}
		logging.Go(func() error {
			applied, err := svc.settle(ctx, catalog.Tag, cmd)
			result, _ = applied.(catalog.Result)
			return errors.Join(err, result.Err)
		})
	}
	err := logging.Wait()
	return result, err
}
