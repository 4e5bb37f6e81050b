package delivery

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/syntax/units"
)

// keepMs is -1 for ever.
func keepMs(seconds float64) (int64, error) {
	switch {
	case seconds < 0:
		return -1, nil
	case seconds >= 1 && seconds <= api.LongestKeep.Seconds():
		return int64(math.Ceil(seconds * 1000)), nil
	}
	return 0, invalid("a task can be kept from 1s to %s, or forever", units.Duration(api.LongestKeep))
}

// Keep implements api.OutputsHandler.
func (svc *Service) Keep(ctx context.Context, req *api.KeepRequest) (*api.Expiry, error) {
	ms, err := keepMs(req.GetKeepS())
	if err == nil {
		_, err = svc.status(ctx, req.GetTask())
	}
	if err == nil {
		_, err = svc.Front.Propose(ctx, &queue.Command{Kind: &queue.Command_Prolong{Prolong: &queue.Prolong{Task: req.GetTask(), KeepMs: ms}}})
	}
	if err != nil {
		return nil, err
	}
	s, err := svc.status(ctx, req.GetTask())
	return &api.Expiry{KeepS: s.GetExpiry().GetKeepS(), LeftS: s.GetExpiry().GetLeftS()}, err
}

// Expiring reports whether any task's time is running.
func (svc *Service) Expiring() (running bool) {
	_ = svc.Front.Log.View(func(r pebble.Reader) (err error) { // the ordinary sweeps go on
		_, running, err = queue.DueExpiries(r, 0)
		return err
	})
	return running
}

func (svc *Service) keepRoom(ctx context.Context) {
	for {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
		svc.Front.Note(ctx, "log the groups' quotas", svc.LogQuotas(ctx, false))
		svc.Front.Note(ctx, "remove the tasks that have expired", svc.expire(ctx))
	}
}

func (svc *Service) expire(ctx context.Context) error {
	const atOnce = 64
	var due []uint64
	var toRetry map[uint64]bool
	err := svc.Front.Log.View(func(r pebble.Reader) (err error) {
		if due, _, err = queue.DueExpiries(r, atOnce); err == nil && len(due) > 0 {
			toRetry, err = queue.SourcesOfFailures(r, slices.Min(due))
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, task := range due {
		err = errors.Join(err, svc.expireTask(ctx, task, toRetry[task]))
	}
	return err
}

func (svc *Service) expireTask(ctx context.Context, task uint64, toRetry bool) error {
	ctx, err := svc.Front.Log.Pin(ctx) // the lock is this leader's alone
	if err != nil {
		return err
	}
	unlock, err := svc.LockOutputs(ctx, task)
	if err != nil {
		return err
	}
	defer unlock()
	needed, err := frontend.Read(ctx, svc.Front, func(r pebble.Reader) (needed bool, err error) {
		deliveries, err := queue.Deliveries(r, task)
		needed = slices.ContainsFunc(deliveries, svc.leftBehind)
		err = errors.Join(err, catalog.List(r, func(h *catalog.Header) { needed = needed || h.GetSeal().MadeOf(task) }))
		return needed, err
	})
	if err == nil {
		_, err = svc.Front.Propose(ctx, &queue.Command{Kind: &queue.Command_Expire{Expire: &queue.Expire{Task: task, Needed: needed || toRetry}}})
	}
	return err
}

// LogQuotas gives the queue those of grid.yaml if they have changed. With count, it has groups counted even if none has a quota.
func (svc *Service) LogQuotas(ctx context.Context, count bool) error {
	svc.settingQuotas.Lock()
	defer svc.settingQuotas.Unlock()
	wanted := map[string]int64{}
	for _, group := range svc.Front.Directory().GetLayout().GetGroups() {
		if group.GetQuotaBytes() > 0 {
			wanted[group.GetName()] = group.GetQuotaBytes()
		}
	}
	var logged *queue.GroupQuotas
	err := svc.Front.Log.View(func(r pebble.Reader) (err error) {
		logged, err = queue.ReadGroupQuotas(r)
		return err
	})
	if err != nil || maps.Equal(wanted, logged.GetBytes()) && (logged != nil || !count) {
		return err
	}
	_, err = svc.Front.Propose(ctx, &queue.Command{Kind: &queue.Command_GroupQuotas{GroupQuotas: &queue.GroupQuotas{Bytes: wanted}}})
	return err
}

// Quota implements api.OutputsHandler.
func (svc *Service) Quota(ctx context.Context, req *api.QuotaRequest) (*api.QuotaResponse, error) {
	if err := svc.LogQuotas(ctx, true); err != nil {
		return nil, err
	}
	return frontend.Browse(ctx, svc.Front, func(r pebble.Reader) (*api.QuotaResponse, error) {
		users, usersErr := queue.StoredBy(r, queue.ByUser)
		groups, groupsErr := queue.StoredBy(r, queue.ByGroup)
		quotas, err := queue.ReadGroupQuotas(r)
		caller, resp := auth.Caller(ctx), &api.QuotaResponse{}
		names := func(own []string, others ...map[string]int64) []string {
			own = slices.Clone(own)
			for i := 0; i < len(others) && req.GetAll(); i++ {
				own = slices.AppendSeq(own, maps.Keys(others[i]))
			}
			slices.Sort(own)
			return slices.Compact(own)
		}
		each := svc.Front.Directory().GetLayout().GetSettings().GetOutputQuotaBytes()
		for _, name := range names([]string{caller.GetName()}, users) {
			resp.Rows = append(resp.Rows, &api.QuotaRow{Kind: "user", Name: name, StoredBytes: users[name], QuotaBytes: each})
		}
		for _, name := range names(caller.GetGroups(), groups, quotas.GetBytes()) {
			resp.Rows = append(resp.Rows, &api.QuotaRow{Kind: "group", Name: name, StoredBytes: groups[name], QuotaBytes: quotas.GetBytes()[name]})
		}
		return resp, errors.Join(err, usersErr, groupsErr)
	})
}
