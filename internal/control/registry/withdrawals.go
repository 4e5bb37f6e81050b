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
		next.BeforeWithdrawals = next.lastFenced()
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

// lastFenced is the epoch of the last change that outdates admins' requests. Withdrawals do not, or any user could keep a ban from passing.
func (s *State) lastFenced() uint64 {
	d := s.Directory
	if n := len(d.Withdrawn); n > 0 && d.Withdrawn[n-1].Epoch == d.Epoch {
		return s.BeforeWithdrawals
	}
	return d.Epoch
}
