package userapi

import (
	"context"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/auth"
)

// An upload is kept before its dataset is sealed, so that no dataset ever lacks its files.
// Whatever comes between the two leaves an upload that belongs to nothing, which must be abandoned.

func uploadKeep(ctx context.Context, req *api.AddDatasetRequest) *queue.Keep {
	return &queue.Keep{User: auth.Caller(ctx).GetName(), Object: req.GetUpload().GetStored().GetObject(), Keeper: req.GetKey()}
}

func (svc *Service) listUpload(ctx context.Context, req *api.AddDatasetRequest, l *listing) error {
	u, caller := req.GetUpload(), auth.Caller(ctx)
	if err := svc.checkUpload(u); err != nil {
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
			l.files = append(l.files, f)
		}
	}
	if len(l.aliases) < len(isAlias) {
		return invalid("an alias is no member of the upload %s", u.GetStored().GetObject())
	} else if len(l.aliases) > 0 && !svc.Known(queue.Safeguards) {
		return errUpgrading
	}
	l.seal.Restricted = true
	if !req.GetPrivate() {
		l.seal.Groups = caller.GetGroups()
	}
	keep := uploadKeep(ctx, req)
	l.seal.Upload, l.seal.Keeper = keep.GetObject(), keep.GetKeeper()
	_, err := svc.propose(ctx, &queue.Command{Kind: &queue.Command_Keep{Keep: keep}})
	return err
}

func (svc *Service) abandon(ctx context.Context, keep *queue.Keep) error {
	if !svc.Known(queue.Abandoning) {
		return errUpgrading
	}
	_, err := svc.propose(ctx, &queue.Command{Kind: &queue.Command_Abandon{Abandon: keep}})
	return err
}

// Unreserve implements api.TasksHandler.
func (svc *Service) Unreserve(ctx context.Context, req *api.UnreserveRequest) (*api.UnreserveResponse, error) {
	if len(req.GetObject()) > maxKey {
		return nil, invalid("%.40q is not an upload", req.GetObject())
	}
	return &api.UnreserveResponse{}, svc.abandon(ctx, &queue.Keep{User: auth.Caller(ctx).GetName(), Object: req.GetObject()})
}
