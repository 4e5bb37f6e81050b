package client

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

var errNoVerdicts = errors.New("a matchmaker of release 0.9 cannot keep the verdict on a map: have the grid's operator upgrade them all, or give check=False")

// refusingOldGrids asks once, before the first request that changes anything, whether a matchmaker from before api.OldestPeer could lead.
// It would accept such a request without the parts that it does not know. So would one of release 0.9 a task that needs a verdict.
func (s *connections) refusingOldGrids(secrets api.SecretsClient) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			submit, _ := req.Any().(*api.SubmitRequest)
			novel := submit.GetSpec().GetNeedsVerdict()
			switch r := req.Any().(type) {
			case *api.SubmitRequest, *api.MergeRequest, *api.ControlRequest, *api.AddDatasetRequest, *api.IssueTokenRequest:
				// Other tokens mean the same to every release, and a grid with no store must issue one while it answers no such call.
				if token, ok := r.(*api.IssueTokenRequest); s.recent.Load() && !novel || ok && token.GetOnlyUser() == "" {
					break
				}
				grid, err := secrets.GetPathKey(ctx, new(api.GetPathKeyRequest))
				switch {
				case err != nil && connect.CodeOf(err) != connect.CodeUnimplemented:
					return nil, err
				case !grid.GetUpgraded():
					return nil, connect.NewWireError(connect.CodeFailedPrecondition, api.TooOld("the grid"))
				case novel && !grid.GetKeepsVerdicts():
					return nil, connect.NewWireError(connect.CodeFailedPrecondition, errNoVerdicts)
				}
				s.recent.Store(true)
			}
			return next(ctx, req)
		}
	}
}
