package userapi

import (
	"cmp"
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/hours"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/syntax/units"
)

// Report implements api.AccountsHandler.
func (svc *Service) Report(ctx context.Context, req *api.HoursRequest) (*api.Hours, error) {
	to := cmp.Or(req.GetToMs(), svc.Log.Now().UnixMilli())
	from := cmp.Or(req.GetFromMs(), to-(24*time.Hour).Milliseconds())
	if to < from {
		return nil, invalid("the period ends before it begins")
	}
	return frontend.Browse(ctx, svc.front, func(pebble.Reader) (h *api.Hours, err error) {
		unlogged := svc.Live.UnloggedHours(ctx)
		err = svc.Log.View(func(r pebble.Reader) error {
			h, err = hours.OfPeriod(r, unlogged, from, to)
			return err
		})
		return h, err
	})
}

// tellHours says where the time went of a task that has ended, and of its retries.
func (svc *Service) tellHours(ctx context.Context, chain queue.Chain, lines *account) (all []*api.TaskHours, err error) {
	var tasks []uint64
	for _, v := range chain {
		if tasks = append(tasks, v.ID); v.Progress.GetEndedMs() == 0 {
			return nil, nil
		}
	}
	unlogged := svc.Live.UnloggedHours(ctx, tasks...)
	err = svc.Log.View(func(r pebble.Reader) error {
		for i, v := range chain {
			h, err := hours.OfTask(r, unlogged, v.ID, v.Progress.GetSubmittedMs(), v.Progress.GetEndedMs())
			if err != nil {
				return err
			}
			if took := units.Duration(api.Duration(h.GetTakenS())).Human(); i == 0 {
				lines.say("it took %s:", took)
			} else {
				lines.say("its retry, task %d, took %s:", v.ID, took)
			}
			for _, line := range hours.Lines(h) {
				lines.say("  %s", line)
			}
			all = append(all, h)
		}
		return nil
	})
	return all, err
}
