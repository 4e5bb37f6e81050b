package client

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

var errNotUpgraded = errors.New("to run Python functions, or to use --final-exit, --friend-list, --no-job-number or --seeds-per-file, first have the grid's operator upgrade every matchmaker to release 0.9")

var errNoVerdicts = errors.New("a matchmaker of release 0.9 cannot keep the verdict on a map: have the grid's operator upgrade them all, or give check=False")

// refusingOldGrids asks once, before the first request that changes anything, for a call that came with api.OldestPeer.
// An older leader would accept such a request without the parts that it does not know. So would one of release 0.8,
// and such a task is sent only once none of those can lead again.
func (s *connections) refusingOldGrids(secrets api.SecretsClient) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			submit, _ := req.Any().(*api.SubmitRequest)
			novel := submit.GetSpec().Past08() || submit.GetSpec().GetNeedsVerdict()
			switch r := req.Any().(type) {
			case *api.SubmitRequest, *api.MergeRequest, *api.ControlRequest, *api.AddDatasetRequest, *api.IssueTokenRequest:
				// Other tokens mean the same to every release, and a grid with no store must issue one while it answers no such call.
				if token, ok := r.(*api.IssueTokenRequest); s.recent.Load() && !novel || ok && token.GetOnlyUser() == "" {
					break
				}
				if grid, err := secrets.GetPathKey(ctx, new(api.GetPathKeyRequest)); connect.CodeOf(err) == connect.CodeUnimplemented {
					return nil, connect.NewWireError(connect.CodeFailedPrecondition, api.TooOld("the grid"))
				} else if err != nil {
					return nil, err
				} else if submit.GetSpec().GetNeedsVerdict() && !grid.GetKeepsVerdicts() {
					return nil, connect.NewWireError(connect.CodeFailedPrecondition, errNoVerdicts)
				} else if novel && !grid.GetUpgraded() {
					return nil, connect.NewWireError(connect.CodeFailedPrecondition, errNotUpgraded)
				}
				s.recent.Store(true)
			}
			return next(ctx, req)
		}
	}
}
