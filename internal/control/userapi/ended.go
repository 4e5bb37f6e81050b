package userapi

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
)

// Ended implements api.CustodyHandler.
func (svc *Service) Ended(ctx context.Context, req *api.EndedRequest) (*api.EndedResponse, error) {
	return browse(ctx, svc, func(r pebble.Reader) (*api.EndedResponse, error) {
		resp, tasks := &api.EndedResponse{}, map[uint64]*queue.View{}
		for _, id := range req.GetJobs() {
			v, seen := tasks[id.GetTask()]
			if !seen {
				var err error
				if v, err = queue.Read(r, id.GetTask()); err != nil && !errors.Is(err, record.ErrNotFound) {
					return nil, err
				}
				tasks[id.GetTask()] = v
			}
			if v != nil {
				state, err := v.State(id.GetJob())
				if err != nil {
					return nil, err
				}
				if state == queue.Queued || state == queue.Running || state == queue.Held {
					continue
				}
			}
			resp.Jobs = append(resp.Jobs, id)
		}
		return resp, nil
	})
}
