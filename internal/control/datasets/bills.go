package datasets

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/auth"
)

func (svc *Service) bill(ctx context.Context, b *queue.Bill) error {
	b.User = auth.Caller(ctx).GetName()
	_, err := svc.Front.Propose(ctx, &queue.Command{Kind: &queue.Command_Bill{Bill: b}})
	return err
}

// BillGroup makes the caller's uploads count for their first group, as their outputs do. It refuses if that has reached its quota.
func (svc *Service) BillGroup(ctx context.Context, objects ...string) error {
	groups := auth.Caller(ctx).GetGroups()
	if len(groups) == 0 {
		return nil
	}
	if err := svc.LogQuotas(ctx); err != nil { // one may just have been set
		return err
	}
	return svc.bill(ctx, &queue.Bill{Objects: objects, Group: groups[0]})
}

// Relieve is called before the caller's quota may stop something of so many bytes. It has the groups that the caller has left pay
// for what the caller uploaded to their datasets. That cannot be done sooner, since only a caller's token shows their groups.
func (svc *Service) Relieve(ctx context.Context, bytes int64) error {
	caller, quota := callerOf(ctx), svc.Front.Directory().GetLayout().GetSettings().GetOutputQuotaBytes()
	if quota <= 0 || svc.Front.Queue.Storer(caller.GetUser()).Stored+bytes < quota {
		return nil
	}
	bills, err := frontend.Read(ctx, svc.Front, func(r pebble.Reader) (bills []*queue.Bill, failure error) {
		err := catalog.List(r, func(h *catalog.Header) {
			if d, object := h.GetDataset(), h.GetSeal().GetUpload(); object != "" && d.GetOwner() == caller.GetUser() && !caller.Owns(d) {
				pays, err := queue.UserPaysFor(r, object)
				if failure = errors.Join(failure, err); pays {
					bills = append(bills, &queue.Bill{Objects: []string{object}, Group: d.GetGroup(), GroupAlone: true})
				}
			}
		})
		return bills, errors.Join(err, failure)
	})
	for i := 0; i < len(bills) && err == nil; i++ {
		err = svc.bill(ctx, bills[i])
	}
	return err
}
