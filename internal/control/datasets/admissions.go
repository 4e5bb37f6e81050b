package datasets

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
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
	slices.Sort(shares)
	return slices.Compact(shares), nil
}
