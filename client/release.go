package client

import (
	"context"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

// refusingOldGrids asks once, before the first request that changes anything, for a call that came with api.OldestPeer.
// An older leader would accept such a request without the parts that it does not know.
func (s *connections) refusingOldGrids(secrets api.SecretsClient) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			switch r := req.Any().(type) {
			case *api.SubmitRequest, *api.MergeRequest, *api.ControlRequest, *api.AddDatasetRequest, *api.IssueTokenRequest:
				// Other tokens mean the same to every release, and a grid with no store must issue one while it answers no such call.
				if token, ok := r.(*api.IssueTokenRequest); s.recent.Load() || ok && token.GetOnlyUser() == "" {
					break
				}
				if _, err := secrets.GetPathKey(ctx, new(api.GetPathKeyRequest)); connect.CodeOf(err) == connect.CodeUnimplemented {
					return nil, connect.NewWireError(connect.CodeFailedPrecondition, api.TooOld("the grid"))
				} else if err != nil {
					return nil, err
				}
				s.recent.Store(true)
			}
			return next(ctx, req)
		}
	}
}
