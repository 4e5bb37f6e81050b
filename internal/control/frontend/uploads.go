package frontend

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/receipts"
	"example.org/tess/internal/platform/auth"
)

// CheckUpload makes sure that two stores hold what the manifest says.
func (svc *Server) CheckUpload(u *api.Upload) error {
	if err := svc.Node.Keys.CheckStored(u.GetStored(), u.GetStored().GetObject()); errors.Is(err, auth.ErrNewerKey) {
		return err
	} else if err != nil {
		return invalid("the upload is not proved to be stored: %v", err)
	}
	if !bytes.Equal(u.GetManifest().Hash(), u.GetStored().GetManifestHash()) {
		return invalid("the manifest is not that of the upload %s", u.GetStored().GetObject())
	}
	u.Stored.Regions = nil                                                             // only the leader says that
	switch svc.Receipts.Check(context.Background(), []*api.Stored{u.GetStored()})[0] { // which bounds its own wait
	case receipts.Kept:
		return nil
	case receipts.Gone:
		return invalid("the stores have lost the upload %s: send it again", u.GetStored().GetObject())
	default:
		return fmt.Errorf("the upload %s is not on two stores that answer", u.GetStored().GetObject())
	}
}

func (svc *Server) Abandon(ctx context.Context, keep *queue.Keep) error {
	_, err := svc.Propose(ctx, &queue.Command{Kind: &queue.Command_Abandon{Abandon: keep}})
	return err
}
