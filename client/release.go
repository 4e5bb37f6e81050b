package client

import (
	"context"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

// refusingOldGrids asks once, before the first request that changes anything, for a call that came with api.OldestPeer.
// An older leader would accept such a request without the parts that it does not know.
func (s *connections) refusingOldGrids(tasks api.TasksClient) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			switch req.Any().(type) {
			case *api.SubmitRequest, *api.MergeRequest, *api.ControlRequest, *api.AddDatasetRequest, *api.IssueTokenRequest:
				if s.recent.Load() {
					break
				}
				if _, err := tasks.Recall(ctx, new(api.RecallRequest)); connect.CodeOf(err) == connect.CodeUnimplemented {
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
