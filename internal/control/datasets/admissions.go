package datasets

import (
	"context"
	"errors"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/platform/auth"
)

// mostAdmissions keeps a capability short enough for a cache to take, if its task reads very many datasets.
const mostAdmissions = 32

// Admitted returns a context whose capabilities end when the caller's groups may no longer read a version.
// The directory must have been taken before the header was read.
func Admitted(ctx context.Context, d *api.Directory, h *catalog.Header) context.Context {
	caller, dataset := proto.CloneOf(auth.Caller(ctx)), h.GetDataset()
	withoutGroups := &catalog.Caller{User: caller.GetName(), Admin: callerOf(ctx).GetAdmin()}
	if !h.GetSeal().GetRestricted() || withoutGroups.Owns(dataset) || len(caller.GetAdmissions()) == mostAdmissions {
		return ctx
	}
	a := &api.Admission{Epoch: d.GetEpoch()}
	for _, group := range caller.GetGroups() {
		if slices.Contains(h.Readers(), group) {
			a.Shares = append(a.Shares, api.ShareID(h.Ref(), group))
		}
	}
	caller.Admissions = append(caller.Admissions, a)
	return auth.WithCaller(ctx, caller)
}

// withdrawnBy lists the shares that a request has ended, or had ended before it was repeated. before holds the versions as it found them.
func withdrawnBy(r pebble.Reader, req *api.ShareDatasetRequest, before []*catalog.Header) (shares []uint64, _ error) {
	for _, old := range before {
		now, err := catalog.Recall(r, old.Ref())
		if err != nil {
			return nil, err
		}
		for _, group := range append(old.Readers(), req.GetWithout()...) {
			if !slices.Contains(now.Readers(), group) {
				shares = append(shares, api.ShareID(old.Ref(), group))
			}
		}
	}
	if len(shares) == 0 {
		return nil, nil
	}
	name, _, _ := strings.Cut(req.GetName(), "@")
	lapsed, err := lapsedShares(r, name)
	return slices.Compact(slices.Sorted(slices.Values(append(shares, lapsed...)))), err
}

// lapsedShares lists the shares of a name's removed versions that no longer let a group read by themselves, as CheckReader judges.
func lapsedShares(r pebble.Reader, name string) (shares []uint64, _ error) {
	last, err := catalog.LastRestricted(r, name)
	if last == nil || err != nil {
		return nil, err
	}
	versions, err := catalog.EveryVersion(r, name)
	for _, h := range versions {
		for _, group := range mayLapse(h) {
			if h.GetRemoved() && (last.GetRemoved() || !slices.Contains(last.Readers(), group)) {
				shares = append(shares, api.ShareID(h.Ref(), group))
			}
		}
	}
	return shares, err
}

// mayLapse lists the groups that can lose a version by its removal.
func mayLapse(h *catalog.Header) []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(h.Readers()))), func(group string) bool {
		return !h.GetSeal().GetRestricted() || group == h.GetDataset().GetGroup()
	})
}

// withdraw ends the capabilities of the shares that list finds.
func (svc *Service) withdraw(ctx context.Context, list func(pebble.Reader) ([]uint64, error)) error {
	ended, err := frontend.Read(ctx, svc.Front, list)
	if err != nil || len(ended) == 0 || svc.Withdraw == nil {
		return err
	}
	return svc.Withdraw(ctx, ended, svc.Front.ReadEndMs())
}

// Each withdrawal sends every server and pilot a new directory, so a user may make only one a second, after a burst.
const withdrawalsPerS, withdrawalBurst = 1, 60

// awaitWithdrawing comes before a command that may end a share, since its withdrawal must then follow at once.
func (svc *Service) awaitWithdrawing(ctx context.Context) error {
	limiter, _ := svc.withdrawing.LoadOrStore(auth.Caller(ctx).GetName(), rate.NewLimiter(withdrawalsPerS, withdrawalBurst))
	if limiter.(*rate.Limiter).Wait(ctx) != nil {
		return connect.NewError(connect.CodeUnavailable, errors.New("you are removing or unsharing more than one dataset a second"))
	}
	return nil
}

// awaitRemoving is awaitWithdrawing, if some version of a name has a share that lapsedShares could list.
func (svc *Service) awaitRemoving(ctx context.Context, ref string) error {
	name, _, _ := strings.Cut(ref, "@")
	versions, err := frontend.Read(ctx, svc.Front, func(r pebble.Reader) ([]*catalog.Header, error) { return catalog.EveryVersion(r, name) })
	if err != nil || !slices.ContainsFunc(versions, func(h *catalog.Header) bool { return len(mayLapse(h)) > 0 }) {
		return err
	}
	return svc.awaitWithdrawing(ctx)
}
