package delivery

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

// Verify implements api.OutputsHandler. A delivery reads back every file that is there and copies what is not, so this only opens
// deliveries again. The log has how far each is and at which url, and so a second call goes on where the first was stopped.
func (svc *Service) Verify(ctx context.Context, req *api.VerifyRequest) (*api.VerifyResponse, error) {
	to := svc.Front.Directory().Destination(req.GetDestination())
	if !frontend.IsAdmin(auth.Caller(ctx)) {
		return nil, record.Refuse(record.ErrDenied, "only an admin may verify a whole destination: `tess export` verifies one task")
	} else if to == nil {
		return nil, record.Refuse(record.ErrNotFound, "there is no destination %q: see `tess quota`", req.GetDestination())
	}
	sole, err := frontend.Browse(ctx, svc.Front, func(r pebble.Reader) ([]*queue.Delivery, error) { return onlyCopiesAt(r, to.GetName()) })
	if err != nil {
		return nil, err
	}
	resp := &api.VerifyResponse{}
	for _, d := range slices.Backward(sole) {
		if d.GetClosed() && d.GetStopped() == "" && d.GetUrl() == to.GetUrl() && !req.GetAgain() {
			resp.Verified++
			continue
		}
		if d.GetClosed() || req.GetAgain() || cmp.Or(d.GetUrl(), to.GetUrl()) != to.GetUrl() {
			// It goes on dropping copies only if it has not been given up.
			again := &queue.Delivery{Task: d.GetTask(), Destination: d.GetDestination(), Folder: d.GetFolder(), AllowEqualInputs: d.GetAllowEqualInputs()}
			if _, err := svc.Front.Propose(ctx, &queue.Command{Kind: &queue.Command_Export{Export: &queue.Export{Delivery: again}}}); err != nil {
				return nil, err
			}
		}
		resp.Exports = append(resp.Exports, &api.ExportRequest{Task: d.GetTask(), To: d.To()})
	}
	return resp, nil
}

// onlyCopiesAt returns the deliveries that drop their copies to a destination, newest first.
func onlyCopiesAt(r pebble.Reader, destination string) (sole []*queue.Delivery, _ error) {
	err := queue.List(r, "", 0, func(task uint64, p *queue.Progress) (bool, error) {
		if p.GetDeliveries() == 0 || p.GetRetryOf() != 0 {
			return true, nil
		}
		chain, err := queue.ReadChain(r, task)
		if err != nil {
			return false, err
		}
		asked := chain[0].Info.GetDelivery()
		if !asked.GetDropCopies() || asked.GetDestination() != destination {
			return true, nil
		}
		if dropped, err := hasDropped(chain); !dropped {
			return true, err
		}
		d := proto.CloneOf(asked) // if it has been given up
		d.Task, d.Closed = task, true
		all, err := queue.Deliveries(r, task)
		if i := slices.IndexFunc(all, func(d *queue.Delivery) bool { return d.To() == asked.To() }); i >= 0 {
			d = all[i]
		}
		sole = append(sole, d)
		return true, err
	})
	return sole, err
}

func hasDropped(chain queue.Chain) (dropped bool, _ error) {
	err := chain.Each(0, queue.Committed, func(v *queue.View, number uint32) (bool, error) {
		job, err := v.Job(number)
		dropped = err == nil && job.History.GetDropped() && job.Output() != nil
		return !dropped, err
	})
	return dropped, err
}
