// Package userapi answers users, origins and stores on the leading matchmaker: the Tasks, Software, Accounts and Custody
// services. It mounts the Datasets service too, which package datasets implements.
//
// It checks and plans a request from a snapshot, which may be stale, and leaves the decision to the log.
package userapi

import (
	"context"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/accounting"
	"example.org/tess/internal/control/archive"
	"example.org/tess/internal/control/datasets"
	"example.org/tess/internal/control/delivery"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/hours"
	"example.org/tess/internal/control/progress"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/receipts"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
)

// Live is what only the leader's dispatcher knows.
type Live interface {
	// WhyWaiting explains, in a user's words, what a queued or running job waits for.
	WhyWaiting(ctx context.Context, task uint64, job uint32) []string
	// AddUsage fills in what running attempts have used so far.
	AddUsage(ctx context.Context, running []*api.Attempt)
	// Held returns what the pilots of running attempts have said of them, if possible within fresh.
	Held(ctx context.Context, running []*api.Attempt, fresh time.Duration) map[*api.Attempt]*api.Held
	// Unsaved counts the tasks' running attempts whose saves are not being kept, and names the job of one.
	Unsaved(tasks []uint64) (attempts, job uint32)
	// UnloggedHours is as hours.Clerk.Unlogged.
	UnloggedHours(ctx context.Context, tasks ...uint64) []*hours.Entry
	datasets.Live
}

// Config names the parts that a service works with.
type Config struct {
	Node      *node.Node
	Log       *replica.Replica // with Queue under queue.Tag, and the catalogue under catalog.Tag
	Queue     *queue.Queue
	Directory func() *api.Directory // the logged one, which may be newer than the node's
	Live      Live
	Archive   *accounting.Archive
	Jobs      *archive.Archive           // as in frontend.Config
	Known     func(addition uint32) bool // whether every matchmaker knows an addition to the log
	Receipts  *receipts.Checker
	Room      func() error // if set, it may refuse new work for lack of room elsewhere

	Withdraw func(ctx context.Context, shares []uint64, untilMs int64) error // as in datasets.Config
}

// A Service serves the API.
type Service struct {
	Config
	Datasets   *datasets.Service
	front      *frontend.Server
	delivery   *delivery.Service
	stores     *storeclient.Client
	settled    wakeups // by task
	tombstoned wakeups
	trees      *taskSet
	starts     *taskSet
	figures    progress.Memo
	cutLogs    cutLogs
	cancelled  chan struct{}
	outputs    taskLocks
	retries    taskLocks // by original task: see lockRetries
}

// New returns a service, which must be given each leadership through Lead.
func New(cfg Config) *Service {
	n := cfg.Node
	toStores := &http.Client{Transport: n.Dialer.Bulk(api.Role_ROLE_STORE)}
	svc := &Service{
		Config: cfg,
		front:  frontend.New(frontend.Config{Node: n, Log: cfg.Log, Queue: cfg.Queue, Directory: cfg.Directory, Known: cfg.Known, Receipts: cfg.Receipts, Room: cfg.Room, Jobs: cfg.Jobs}),
		stores: storeclient.New(toStores, cfg.Directory),
		trees:  newTaskSet(), starts: newTaskSet(), cancelled: make(chan struct{}, 1),
	}
	logQuotas := func(ctx context.Context) error { return svc.delivery.LogQuotas(ctx, false) }
	svc.Datasets = datasets.New(datasets.Config{LogQuotas: logQuotas, Front: svc.front, Live: cfg.Live, Outputs: svc.holdOutputs, Warnings: datasetWarnings, Withdraw: cfg.Withdraw})
	svc.delivery = delivery.New(delivery.Config{Front: svc.front, Tasks: svc, Known: cfg.Known, Stores: storeclient.New(toStores, cfg.Directory), LockOutputs: svc.outputs.lock})
	svc.stores.GiveUpAfter = storePatience
	cfg.Queue.Listen(func(news queue.News) {
		svc.settled.wake(news.Settled...)
		svc.trees.add(news.Trees)
		svc.starts.add(news.Starts)
		svc.delivery.Hear(news.Deliveries)
		if news.Tombstoned {
			svc.tombstoned.wake(0)
		}
	})
	return svc
}

// Mount calls handle for each of the services' paths, with the roles that may use it.
func (svc *Service) Mount(handle func(pattern string, h http.Handler, roles ...api.Role)) {
	people := []api.Role{api.Role_ROLE_USER, api.Role_ROLE_ADMIN}
	options := svc.front.Options()
	path, tasks := api.NewTasksHandler(svc, options)
	handle(path, svc.front.Admit(tasks), people...)
	path, sets := api.NewDatasetsHandler(svc.Datasets, options)
	handle(path, svc.front.Admit(sets), people...)
	path, software := api.NewSoftwareHandler(svc, options)
	handle(path, svc.front.Admit(software), people...)
	path, accounts := api.NewAccountsHandler(svc, options)
	handle(path, svc.front.Admit(accounts), append(people, api.Role_ROLE_SITE)...)
	path, outputs := api.NewOutputsHandler(svc.delivery, options)
	handle(path, svc.front.Admit(outputs), people...)
	handle(api.OutputsWhereaboutsProcedure, outputs, api.Role_ROLE_STORE)
	_, keepers := api.NewCustodyHandler(custody{svc, svc.Datasets}, options)
	handle(api.CustodySetHashProcedure, keepers, api.Role_ROLE_ORIGIN)
	handle(api.CustodyTombstonesProcedure, keepers, api.Role_ROLE_STORE)
	handle(api.CustodyDropCopiesProcedure, keepers, api.Role_ROLE_STORE)
	handle(api.CustodyEndedProcedure, keepers, api.Role_ROLE_STORE, api.Role_ROLE_CACHE)
}

// custody is one service on the wire, of which the datasets answer a part.
type custody struct {
	*Service
	hashes
}

type hashes interface {
	SetHash(context.Context, *api.SetHashRequest) (*api.SetHashResponse, error)
}

// Disk returns the bytes that this matchmaker has free, and those below which it takes no new work.
func (svc *Service) Disk() (free, wanted int64, err error) { return svc.front.Disk() }

func invalid(format string, args ...any) error {
	return record.Refuse(record.ErrInvalid, format, args...)
}

func (svc *Service) settings() *api.Settings { return svc.Directory().GetLayout().GetSettings() }

func checkReader(ctx context.Context, task uint64, p *queue.Progress) error {
	if !frontend.MayRead(auth.Caller(ctx), p.GetUser(), p.GetReaders()) {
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

// UnreadMoves is that of delivery.Service.
func (svc *Service) UnreadMoves(ctx context.Context) []string { return svc.delivery.UnreadMoves(ctx) }
