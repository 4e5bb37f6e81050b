package client

import (
	"context"
	"crypto/rand"
	"errors"
	"strconv"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

// fencing ties each of an admin's changes to the directory as it is when the change is sent. A copy
// of the request that a frozen matchmaker passes on later could otherwise undo the admin's next one.
func fencing(admin api.AdminClient, upkeep api.UpkeepClient) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			req.Header().Set(api.RequestHeader, rand.Text())
			if !changesGrid(req.Any()) || req.Spec().Procedure == api.UpkeepGetDowntimesProcedure {
				return next(ctx, req)
			}
			for {
				var d *api.Directory
				var err error
				if down, ok := req.Any().(*api.Downtime); ok { // its caller may be a site
					d, err = upkeep.GetDowntimes(ctx, down)
				} else {
					d, err = admin.GetDirectory(ctx, new(api.GetDirectoryRequest))
				}
				if err != nil {
					return nil, err
				}
				req.Header().Set(api.EpochHeader, strconv.FormatUint(d.GetEpoch(), 10))
				if resp, err := next(ctx, req); connect.CodeOf(err) != connect.CodeAborted {
					return resp, err
				}
			}
		}
	}
}

// takingTurns does the same for a user's requests that have no key. The first try only learns its turn.
func takingTurns(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if _, is := api.Subject(req.Any()); !is {
			return next(ctx, req)
		}
		for turn := "?"; ; {
			req.Header().Set(api.TurnHeader, turn)
			resp, err := next(ctx, req)
			refusal, _ := errors.AsType[*connect.Error](err)
			if refusal == nil || refusal.Meta().Get(api.TurnHeader) == "" {
				return resp, err
			}
			turn = refusal.Meta().Get(api.TurnHeader)
		}
	}
}

func changesGrid(request any) bool {
	switch r := request.(type) {
	case *api.ApplyRequest:
		return !r.GetDryRun()
	case *api.DrainSiteRequest, *api.Downtime, *api.RevokeRequest, *api.SetNodeStateRequest, *api.RotateKeyRequest, *api.Person,
		*api.PilotRelease, *api.SetReleaseRequest, *api.RemoveReleaseRequest:
		return true
	}
	return false
}
