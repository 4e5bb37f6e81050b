// Package userapi answers users, origins and stores on the leading matchmaker: the Tasks, Datasets, Software, Accounts and
// Custody services.
//
// It checks and plans a request from a snapshot, which may be stale, and leaves the decision to the log.
package userapi

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/accounting"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/receipts"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node"
)

// Live is what only the leader's dispatcher knows.
type Live interface {
	// WhyWaiting explains, in a user's words, what a queued or running job waits for.
	WhyWaiting(ctx context.Context, task uint64, job uint32) []string
	// AddUsage fills in what running attempts have used so far.
	AddUsage(ctx context.Context, running []*api.Attempt)
	// Unsaved counts the tasks' running attempts whose saves are not being kept, and names the job of one.
	Unsaved(tasks []uint64) (attempts, job uint32)
	// WarmBytes says how much of the files each region holds.
	WarmBytes(ctx context.Context, files []uint64, sizes []int64) map[string]int64
}

var errUpgrading = errors.New("this must wait until every matchmaker has been upgraded")

// Config names the parts that a service works with.
type Config struct {
	Node      *node.Node
	Log       *replica.Replica // with Queue under queue.Tag, and the catalogue under catalog.Tag
	Queue     *queue.Queue
	Directory func() *api.Directory // the logged one, which may be newer than the node's
	Live      Live
	Archive   *accounting.Archive
	Known     func(addition uint32) bool // whether every matchmaker knows an addition to the log
	Receipts  *receipts.Checker
}

// A Service serves the API.
type Service struct {
	Config
	origins    *http.Client
	stores     *storeclient.Client
	admission  *admission
	browsers   userLines
	copies     copyTurns
	settled    wakeups // by task
	tombstoned wakeups
	trees      *taskSet
	starts     *taskSet
	cutLogs    cutLogs
	outputs    taskLocks
	retries    taskLocks // by original task: see lockRetries
}

// New returns a service, which must be given each leadership through Lead.
func New(cfg Config) *Service {
	n := cfg.Node
	origins := n.Dialer.Bulk(api.Role_ROLE_ORIGIN)
	origins.DisableKeepAlives = true
	svc := &Service{
		Config:    cfg,
		origins:   dial.WithToken(origins, func() string { return n.Token(auth.Data) }),
		stores:    storeclient.New(&http.Client{Transport: n.Dialer.Bulk(api.Role_ROLE_STORE)}, cfg.Directory),
		admission: newAdmission(), trees: newTaskSet(), starts: newTaskSet(),
	}
	svc.stores.GiveUpAfter = storePatience
	cfg.Queue.Listen(func(news queue.News) {
		svc.settled.wake(news.Settled...)
		svc.trees.add(news.Trees)
		svc.starts.add(news.Starts)
		if news.Tombstoned {
			svc.tombstoned.wake(0)
		}
	})
	return svc
}

// Mount calls handle for each of the services' paths, with the roles that may use it.
func (svc *Service) Mount(handle func(pattern string, h http.Handler, roles ...api.Role)) {
	people := []api.Role{api.Role_ROLE_USER, api.Role_ROLE_ADMIN}
	options := connect.WithHandlerOptions(
		connect.WithReadMaxBytes(api.MaxRequest), connect.WithCompressMinBytes(4<<10),
		connect.WithCodec(strictJSON("json")), connect.WithCodec(strictJSON("json; charset=utf-8")),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(svc.keepRefusals), connect.UnaryInterceptorFunc(svc.wordErrors)),
	)
	path, tasks := api.NewTasksHandler(svc, options)
	handle(path, svc.admit(tasks), people...)
	path, datasets := api.NewDatasetsHandler(svc, options)
	handle(path, svc.admit(datasets), people...)
	path, software := api.NewSoftwareHandler(svc, options)
	handle(path, svc.admit(software), people...)
	path, accounts := api.NewAccountsHandler(svc, options)
	handle(path, svc.admit(accounts), append(people, api.Role_ROLE_SITE)...)
	_, custody := api.NewCustodyHandler(svc, options)
	handle(api.CustodySetHashProcedure, custody, api.Role_ROLE_ORIGIN)
	handle(api.CustodyTombstonesProcedure, custody, api.Role_ROLE_STORE)
	handle(api.CustodyEndedProcedure, custody, api.Role_ROLE_STORE, api.Role_ROLE_CACHE)
}

func (svc *Service) wordErrors(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		resp, err := next(ctx, req)
		if err != nil {
			return nil, svc.wire(err)
		}
		return resp, nil
	}
}

// wire gives an error the code that tells its receiver what to do. Whatever is not a refusal may be tried again.
func (svc *Service) wire(err error) *connect.Error {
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

func invalid(format string, args ...any) error {
	return record.Refuse(record.ErrInvalid, format, args...)
}

func (svc *Service) settings() *api.Settings { return svc.Directory().GetLayout().GetSettings() }

// read calls fn with a snapshot that has every acknowledged change.
func read[T any](ctx context.Context, svc *Service, fn func(pebble.Reader) (T, error)) (result T, err error) {
	if err := svc.Log.Barrier(ctx); err != nil {
		return result, err
	}
	err = svc.Log.View(func(r pebble.Reader) (err error) {
		result, err = fn(r)
		return err
	})
	return result, err
}

// browse is read for a listing that may be long. Those take turns, so that most cores are left for matching.
func browse[T any](ctx context.Context, svc *Service, fn func(pebble.Reader) (T, error)) (T, error) {
	return read(ctx, svc, func(r pebble.Reader) (result T, err error) {
		if err := svc.browsers.acquire(ctx, auth.Caller(ctx).GetName(), svc.admission.browsing); err != nil {
			return result, err
		}
		defer svc.admission.browsing.Release(1)
		return fn(r)
	})
}

// settle waits for a command's outcome even if the caller hangs up, so that a lock held around it covers the command.
func (svc *Service) settle(ctx context.Context, tag byte, cmd []byte) (any, error) {
	applied, err := svc.Log.Submit(ctx, tag, cmd).Wait(context.WithoutCancel(ctx))
	if errors.Is(err, replica.ErrTooLarge) {
		err = invalid("the request is %v", err)
	}
	return applied, err
}

// propose logs a command of the queue. A refusal is an error.
func (svc *Service) propose(ctx context.Context, c *queue.Command) (queue.Result, error) {
	cmd, err := queue.Encode(c)
	if err != nil {
		return queue.Result{}, err
	}
	applied, err := svc.settle(ctx, queue.Tag, cmd)
	result, _ := applied.(queue.Result)
	return result, errors.Join(err, result.Err)
}

func (svc *Service) proposeCatalog(ctx context.Context, c *catalog.Command) (catalog.Result, error) {
	cmd, err := catalog.Encode(c)
	if err != nil {
		return catalog.Result{}, err
	}
	applied, err := svc.settle(ctx, catalog.Tag, cmd)
	result, _ := applied.(catalog.Result)
	return result, errors.Join(err, result.Err)
}

func isAdmin(caller *api.Claims) bool { return caller.GetRole() == api.Role_ROLE_ADMIN }

func mayControl(caller *api.Claims, owner string) bool {
	return isAdmin(caller) || caller.GetName() == owner
}

func mayRead(caller *api.Claims, owner string, groups []string) bool {
	return mayControl(caller, owner) || slices.ContainsFunc(caller.GetGroups(), func(g string) bool { return slices.Contains(groups, g) })
}

func checkReader(ctx context.Context, task uint64, p *queue.Progress) error {
	if !mayRead(auth.Caller(ctx), p.GetUser(), p.GetReaders()) {
		return record.Refuse(record.ErrDenied, "task %d is another user's, and is not shared with a group of yours", task)
	}
	return nil
}

// readChain opens a task that the caller may see.
func readChain(ctx context.Context, r pebble.Reader, task uint64) (queue.Chain, error) {
	chain, err := queue.ReadChain(r, task)
	if err != nil {
		return nil, err
	}
	return chain, checkReader(ctx, task, chain[0].Progress)
}
