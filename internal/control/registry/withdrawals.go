package registry

import (
	"context"
	"slices"

	"example.org/tess/api"
)

// mostWithdrawals keeps users from making the directory, which every server holds, large.
const mostWithdrawals = 4096

// Withdraw has every server refuse the capabilities that have been given for some shares. They expire by untilMs.
func (s *Service) Withdraw(ctx context.Context, shares []uint64, untilMs int64) error {
	_, err := s.change(ctx, func(next *State) error {
		d, now := next.Directory, s.log.Now().UnixMilli()
		d.Withdrawn = slices.DeleteFunc(d.Withdrawn, func(w *api.Withdrawal) bool { return w.UntilMs < now || slices.Contains(shares, w.Share) })
		for _, share := range shares {
			d.Withdrawn = append(d.Withdrawn, &api.Withdrawal{Share: share, Epoch: d.Epoch + 1, UntilMs: untilMs})
		}
		if excess := len(d.Withdrawn) - mostWithdrawals; excess > 0 {
			d.Withdrawn = d.Withdrawn[excess:]
			d.Withdrawn[0].Share = api.AnyShare
		}
		return nil
	})
	return err
}
