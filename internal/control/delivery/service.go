// Package delivery is what the leader does with outputs once they have committed: it has stores copy them to destinations,
// keeps groups' quotas in the log, and removes tasks that have expired. It answers the Outputs service.
//
// The log has which jobs have been delivered. What is under way is only in memory, so a new leader orders it again.
//
// A job's output goes through three states. It is committed, and on the stores. It is delivered, once every file is at the
// destination and has matched its hash. With --drop-copies it is then dropped: every file has been read back, and the log
// has a tombstone for the stores' copies. The invariant is that no copy is dropped before that reading.
//
// Custody ends there. tess cannot lock another's storage, so it does not watch it, and no change to the layout waits for it.
// It adds to a folder, and never replaces or deletes there. It keeps the addresses at which it has left outputs, looks at each
// for whoever reads one, and verifies what it finds. A delivery counts only where it was done: moves.go has that rule.
package delivery

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/turn"
	"example.org/tess/internal/results"
)

// Tasks is the part of that service from which a manifest is made.
type Tasks interface {
	Show(context.Context, *api.ShowRequest) (*api.ShowResponse, error)
	Jobs(context.Context, *api.JobsRequest) (*api.JobsResponse, error)
}

// Config names the parts that a service works with.
type Config struct {
	Front  *frontend.Server
	Tasks  Tasks
	Stores *storeclient.Client
	Known  func(addition uint32) bool // whether every matchmaker knows an addition to the log
	// LockOutputs keeps a dataset from being made of a task's outputs.
	LockOutputs func(ctx context.Context, task uint64) (unlock func(), err error)
}

// A Service must be given each leadership through Lead.
type Service struct {
	Config
	delays sync.Map // by target: why it does not get on
	gates  sync.Map // by destination and url
	moves  moves

	mu    sync.Mutex
	news  map[uint64]bool // tasks; nil unless it leads
	heard chan struct{}

	settingQuotas turn.Lock
}

type target struct {
	task uint64
	to   string
}

// New returns a service.
func New(cfg Config) *Service {
	svc := &Service{Config: cfg, heard: make(chan struct{}, 1)}
	delayed := prometheus.GaugeOpts{Name: "tess_deliveries_delayed", Help: "Deliveries that a destination, a store or a file in the way holds up."}
	promauto.With(cfg.Front.Node.Metrics).NewGaugeFunc(delayed, func() (count float64) {
		for range svc.delays.Range {
			count++
		}
		return count
	})
	return svc
}

// Hear takes queue.News.Deliveries. It does not block.
func (svc *Service) Hear(tasks []uint64) {
	svc.mu.Lock()
	defer svc.mu.Unlock()
	if svc.news == nil || len(tasks) == 0 {
		return
	}
	for _, task := range tasks {
		svc.news[task] = true
	}
	select {
	case svc.heard <- struct{}{}:
	default:
	}
}

func (svc *Service) swapNews(next map[uint64]bool) (news map[uint64]bool) {
	svc.mu.Lock()
	defer svc.mu.Unlock()
	news, svc.news = svc.news, next
	return news
}

// AddDelays says in a status what holds its deliveries up.
func (svc *Service) AddDelays(s *api.TaskStatus) {
	if len(s.GetDeliveries()) > 0 && svc.Front.Log.View(func(r pebble.Reader) error { return svc.doubtMoved(r, s) }) != nil {
		for _, d := range s.GetDeliveries() {
			d.State = api.DeliveryCopying // the caller asks again
		}
	}
	for _, d := range s.GetDeliveries() {
		if why, ok := svc.delays.Load(target{cmp.Or(s.GetRetryOf(), s.GetTask()), d.GetTo()}); ok && d.GetState() == api.DeliveryCopying {
			d.Reason = why.(string)
		}
	}
}

// Arrange gives a new task the delivery and the expiry that its caller asks for. A retry goes where its first task does.
func (svc *Service) Arrange(ctx context.Context, r pebble.Reader, info *queue.Info) (err error) {
	if info.GetRetryOf() != 0 {
		first, err := queue.Read(r, info.GetRetryOf())
		if err == nil {
			info.Delivery = first.Info.GetDelivery()
		}
		return err
	}
	asked, d := info.GetSpec().GetKeeping(), svc.Front.Directory()
	if keep := cmp.Or(asked.GetKeepS(), d.GetLayout().GetSettings().GetKeepOutputsS()); keep != 0 {
		ms, err := keepMs(keep)
		if err != nil {
			return err
		}
		info.KeepMs = max(ms, 0)
	}
	if asked.GetDeliver() != "" {
		if info.Delivery, err = resolve(d, auth.Caller(ctx), asked.GetDeliver()); err != nil {
			return err
		}
	}
	switch to := d.Destination(info.GetDelivery().GetDestination()); {
	case !asked.GetDropCopies():
	case to == nil:
		return invalid("--drop-copies needs --deliver")
	case !to.GetDurable():
		return record.Refuse(record.ErrTooEarly, "the operator has not marked %s as durable, so the stores must keep their copies: leave out --drop-copies", to.GetName())
	default:
		info.Delivery.DropCopies = true
	}
	return nil
}

// CheckRetry refuses a caller who may not now write to every folder that a task is delivered to, since a retry opens them all again.
func (svc *Service) CheckRetry(ctx context.Context, r pebble.Reader, task uint64) error {
	all, err := queue.Deliveries(r, task)
	for _, d := range all {
		if err := checkWriter(svc.Front.Directory(), auth.Caller(ctx), d); err != nil {
			return record.Refuse(record.ErrDenied, "%v: to retry task %d, first give up that delivery with `tess export --cancel`", err, task)
		}
	}
	return err
}

// status is that of a task which the caller may change, and which is no retry.
func (svc *Service) status(ctx context.Context, task uint64) (*api.TaskStatus, error) {
	return frontend.Read(ctx, svc.Front, func(r pebble.Reader) (*api.TaskStatus, error) {
		p, err := queue.ReadProgress(r, task)
		switch {
		case err != nil:
			return nil, err
		case !frontend.MayControl(auth.Caller(ctx), p.GetUser()):
			return nil, record.Refuse(record.ErrDenied, "task %d is another user's", task)
		case p.GetRetryOf() != 0:
			return nil, record.Refuse(record.ErrTooEarly, "task %d is a retry, and so only a part of task %d: name that one", task, p.GetRetryOf())
		}
		return queue.Status(r, task, p)
	})
}

// Export implements api.OutputsHandler.
func (svc *Service) Export(ctx context.Context, req *api.ExportRequest) (*api.DeliveryStatus, error) {
	before, err := svc.status(ctx, req.GetTask())
	if err != nil {
		return nil, err
	}
	d, err := svc.target(auth.Caller(ctx), req, before)
	if err != nil {
		return nil, err
	}
	d.Task, d.AllowEqualInputs = req.GetTask(), req.GetAllowEqualInputs()
	if _, err := svc.Front.Propose(ctx, &queue.Command{Kind: &queue.Command_Export{Export: &queue.Export{Delivery: d, Cancel: req.GetCancel()}}}); err != nil {
		return nil, err
	}
	after, err := svc.status(ctx, req.GetTask())
	return cmp.Or(after.Delivery(d.To()), before.Delivery(d.To()), &api.DeliveryStatus{To: d.To()}), err
}

// target lets a delivery be given up even if its destination is gone, or its owner has left the group.
func (svc *Service) target(caller *api.Claims, req *api.ExportRequest, s *api.TaskStatus) (*queue.Delivery, error) {
	if !req.GetCancel() {
		return resolve(svc.Front.Directory(), caller, req.GetTo())
	}
	if name, folder, _ := strings.Cut(req.GetTo(), ":/"); s.Delivery(req.GetTo()) != nil {
		return &queue.Delivery{Destination: name, Folder: folder}, nil
	}
	return locate(svc.Front.Directory(), caller, req.GetTo())
}

// ListDestinations implements api.OutputsHandler.
func (svc *Service) ListDestinations(ctx context.Context, _ *api.ListDestinationsRequest) (*api.ListDestinationsResponse, error) {
	resp := &api.ListDestinationsResponse{}
	for _, to := range svc.Front.Directory().GetLayout().GetDestinations() {
		resp.Destinations = append(resp.Destinations, &api.OpenDestination{Name: to.GetName(), Folders: homes(to, auth.Caller(ctx)), Durable: to.GetDurable()})
	}
	return resp, nil
}

// Whereabouts implements api.OutputsHandler.
func (svc *Service) Whereabouts(ctx context.Context, req *api.WhereaboutsRequest) (*api.WhereaboutsResponse, error) {
	return frontend.Read(ctx, svc.Front, func(r pebble.Reader) (*api.WhereaboutsResponse, error) { return queue.Whereabouts(r, req.GetObject()) })
}

// CheckRemoval refuses to remove outputs that are on their way to a destination.
func (svc *Service) CheckRemoval(r pebble.Reader, task *queue.View) error {
	s, err := queue.Status(r, task.ID, task.Progress)
	if err == nil {
		err = svc.doubtMoved(r, s)
	}
	for _, d := range s.GetDeliveries() {
		if s.GetCommitted() > 0 && (d.GetState() == api.DeliveryCopying || d.GetState() == api.DeliveryStopped && d.GetRemoved() == 0) {
			return record.Refuse(record.ErrTooEarly, "task %d has not all been delivered to %s: see `tess why %[1]d`, or add --force", task.ID, d.GetTo())
		}
	}
	return err
}

// Announce tells, in the answer to a submission, where the task's outputs go and when it expires.
func (svc *Service) Announce(resp *api.SubmitResponse) *api.SubmitResponse {
	_ = svc.Front.Log.View(func(r pebble.Reader) error { // there may be no such task
		v, err := queue.Read(r, resp.GetTask())
		if err == nil {
			if resp.KeepS = float64(v.Progress.GetKeepMs()) / 1000; v.Info.GetDelivery() != nil {
				resp.DeliversTo = v.Info.GetDelivery().To()
			}
		}
		return err
	})
	if note := resp.ExpiryNote(); note != "" { // a client of release 0.6 shows nothing else
		resp.Warnings = append(slices.Clip(resp.GetWarnings()), note)
	}
	return resp
}

// DescribeJob says where a committed job's outputs have been delivered, and where not yet.
func (svc *Service) DescribeJob(r pebble.Reader, chain queue.Chain, job *queue.Job) (lines []string, err error) {
	task := cmp.Or(chain[0].Info.GetRetryOf(), chain[0].ID)
	all, err := queue.Deliveries(r, task)
	for i := 0; i < len(all) && err == nil && job.Output() != nil && !job.Plan.GetIntermediate(); i++ {
		var done bool
		if done, err = all[i].Has(r, job.Number); done && !svc.leftBehind(all[i]) {
			lines = append(lines, fmt.Sprintf("its outputs are at %s/%s", all[i].To(), results.JobFolder(job.Number)))
			if all[i].GetDropCopies() && !job.History.GetDropped() {
				lines = append(lines, "the stores have kept their copies, since that destination was no longer durable: export the task there again to drop them")
			}
		} else {
			lines = append(lines, fmt.Sprintf("its outputs have yet to reach %s: see `tess why %d`", all[i].To(), task))
		}
	}
	if job.History.GetDropped() {
		lines = append(lines, "the stores have dropped their copies")
	}
	return lines, err
}
