package datasets

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"unicode"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

const longestGroup = 400

func callerOf(ctx context.Context) *catalog.Caller {
	claims := auth.Caller(ctx)
	return &catalog.Caller{User: claims.GetName(), Groups: claims.GetGroups(), Admin: frontend.IsAdmin(claims)}
}

// checkMember keeps a misspelt group from taking a name away from the colleagues who have it.
func checkMember(caller *catalog.Caller, group string) error {
	if group == "" {
		return nil
	}
	if !caller.GetAdmin() && !slices.Contains(caller.GetGroups(), group) {
		return record.Refuse(record.ErrDenied, "a dataset can be given only to one of your groups, which are %q", caller.GetGroups())
	}
	return checkGroups(group)
}

func checkGroups(groups ...string) error {
	if len(groups) > catalog.MostShares {
		return invalid("a dataset may be shared with at most %d groups", catalog.MostShares)
	}
	for _, group := range groups {
		if group == "" || len(group) > longestGroup || strings.ContainsFunc(group, unicode.IsControl) {
			return invalid("%.100q cannot name a group", group)
		}
	}
	return nil
}

// beginSeal checks that the caller may add a version of a name, and says by what right.
func (svc *Service) beginSeal(ctx context.Context, r pebble.Reader, req *api.AddDatasetRequest) (*catalog.Seal, error) {
	caller := callerOf(ctx)
	if err := checkMember(caller, req.GetGroup()); err != nil {
		return nil, err
	}
	standing, err := catalog.Standing(r, req.GetName(), caller)
	if err != nil {
		return nil, err
	}
	if req.GetPrivate() && (req.GetGroup() != "" || standing.GetGroup() != "" || len(standing.GetSharedWith()) > 0) {
		return nil, record.Refuse(record.ErrDenied, "a group reads every new version of %s, so this one cannot be private: choose another name", req.GetName())
	}
	seal := &catalog.Seal{Admin: caller.GetAdmin(), Group: req.GetGroup(), Extends: req.GetExtends(), Glob: req.GetGlob()}
	if slices.Contains(caller.GetGroups(), standing.GetGroup()) {
		seal.MemberOf = []string{standing.GetGroup()}
	}
	seal.VersionFloor, err = catalog.VersionFloor(r)
	return seal, err
}

// inheritReaders gives a new version the groups that read the last restricted one without a share, in place of those of whoever adds it.
// An extension keeps them all. Other files go only to those of them that would have got them anyway.
func inheritReaders(r pebble.Reader, caller *catalog.Caller, req *api.AddDatasetRequest, l *Listing) error {
	if _, err := catalog.Standing(r, req.GetName(), caller); err != nil || !l.Seal.GetRestricted() || req.GetPrivate() {
		return err
	}
	last, err := catalog.LastRestricted(r, req.GetName())
	if last != nil && (!last.GetRemoved() || caller.Owns(last.GetDataset())) {
		l.Seal.Groups = slices.DeleteFunc(last.GetSeal().GetGroups(), func(group string) bool {
			return (l.Private || req.GetExtends() == 0) && !slices.Contains(l.Seal.GetGroups(), group)
		})
	}
	return err
}

// CheckReader refuses a caller who may not now read a version that a task was submitted with. No share reaches
// one that has been removed, so others than its owners must also be readers of one that remains.
func CheckReader(ctx context.Context, r pebble.Reader, ref string) error {
	h, err := catalog.Recall(r, ref)
	if err = cmp.Or(err, CheckSeer(ctx, h)); err != nil || !h.GetRemoved() || !h.GetSeal().GetRestricted() || callerOf(ctx).Owns(h.GetDataset()) {
		return err
	}
	last, err := catalog.LastRestricted(r, h.GetDataset().GetName())
	if last.GetRemoved() {
		return record.Refuse(record.ErrDenied, "the dataset %s was another user's, and has been removed", ref)
	}
	return cmp.Or(err, CheckSeer(ctx, last))
}

// sharedRefs says what a request to share NAME or NAME@VERSION is logged as. The log takes a bare name for every version that
// the caller has added, so if one of those is no longer theirs, the others are named one by one.
func sharedRefs(r pebble.Reader, caller *catalog.Caller, ref string) ([]string, error) {
	named, err := catalog.Find(r, ref)
	if err = cmp.Or(err, caller.CheckOwns(named)); err != nil || strings.Contains(ref, "@") {
		return []string{ref}, err
	}
	versions, err := catalog.Versions(r, ref)
	var owned []string
	lost := false
	for _, h := range versions {
		if caller.Owns(h.GetDataset()) {
			owned = append(owned, h.Ref())
		} else if h.GetDataset().GetOwner() == caller.GetUser() {
			lost = true
		}
	}
	if lost {
		return owned, err
	}
	return []string{ref}, err
}

// ShareDataset implements api.DatasetsHandler.
func (svc *Service) ShareDataset(ctx context.Context, req *api.ShareDatasetRequest) (*api.ListDatasetsResponse, error) {
	caller := callerOf(ctx)
	if err := checkRef(req.GetName()); err != nil {
		return nil, err
	} else if err := checkMember(caller, req.GetGroup()); err != nil {
		return nil, err
	} else if err := checkGroups(slices.Concat(req.GetWith(), req.GetWithout())...); err != nil {
		return nil, err
	}
	if len(req.GetWithout()) > 0 || req.GetGroup() != "" {
		if err := svc.awaitWithdrawing(ctx); err != nil {
			return nil, err
		}
	}
	svc.rights.Lock()
	defer svc.rights.Unlock()
	var before []*catalog.Header
	refs, err := frontend.Read(ctx, svc.Front, func(r pebble.Reader) (_ []string, err error) {
		name, _, _ := strings.Cut(req.GetName(), "@")
		if before, err = catalog.Versions(r, name); err != nil {
			return nil, err
		}
		return sharedRefs(r, caller, req.GetName())
	})
	resp := &api.ListDatasetsResponse{}
	for i := 0; i < len(refs) && err == nil; i++ {
		known := &api.ShareDatasetRequest{Name: refs[i], With: req.GetWith(), Without: req.GetWithout(), Group: req.GetGroup()}
		var result catalog.Result
		result, err = svc.Front.ProposeCatalog(ctx, &catalog.Command{Kind: &catalog.Command_Share{Share: &catalog.Share{Caller: caller, Request: known}}})
		resp.Datasets = append(resp.Datasets, result.Shared...)
	}
	if err != nil {
		return nil, err
	}
	return resp, svc.withdraw(ctx, func(r pebble.Reader) ([]uint64, error) { return withdrawnBy(r, req, before) })
}
