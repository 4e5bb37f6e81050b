package datasets

import (
	"context"
	"errors"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

// An upload is kept before its dataset is sealed, so that no dataset ever lacks its files.
// Whatever comes between the two leaves an upload that belongs to nothing, which must be abandoned.

func uploadKeep(ctx context.Context, req *api.AddDatasetRequest) *queue.Keep {
	return &queue.Keep{User: auth.Caller(ctx).GetName(), Object: req.GetUpload().GetStored().GetObject(), Keeper: req.GetKey()}
}

func (svc *Service) listUpload(ctx context.Context, req *api.AddDatasetRequest, l *Listing) error {
	u, caller := req.GetUpload(), auth.Caller(ctx)
	if err := svc.Front.CheckUpload(u); err != nil {
		return err
	}
	isAlias := map[string]bool{}
	for _, f := range req.GetAliases() {
		isAlias[f.GetPath()] = true
	}
	for _, m := range u.GetManifest().GetMembers() {
		if f := queue.MemberFile(u.GetStored(), m); isAlias[f.GetPath()] {
			l.aliases = append(l.aliases, f)
		} else {
			l.Files = append(l.Files, f)
		}
	}
	if len(l.aliases) < len(isAlias) {
		return invalid("an alias is no member of the upload %s", u.GetStored().GetObject())
	}
	l.Seal.Restricted = true
	if !req.GetPrivate() {
		l.Seal.Groups = caller.GetGroups()
	}
	keep := uploadKeep(ctx, req)
	l.Seal.Upload, l.Seal.Keeper = keep.GetObject(), keep.GetKeeper()
	if err := svc.BillGroup(ctx, keep.GetObject()); err != nil {
		if errors.Is(err, record.ErrTooEarly) { // or it would fill its user's quota for a day
			svc.Front.Note(ctx, "free an upload", svc.Front.Abandon(ctx, keep))
		}
		return err
	}
	_, err := svc.Front.Propose(ctx, &queue.Command{Kind: &queue.Command_Keep{Keep: keep}})
	return err
}
