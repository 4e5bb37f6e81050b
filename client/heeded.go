package client

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/novelty"
)

// checkHeeded refuses a request that a leader of release 0.6 would misread, before it has any effect, until no such leader can come.
// Only then is the call that it makes answered.
func (c *Client) checkHeeded(ctx context.Context, request any) error {
	return checkHeeded(ctx, c.Outputs, request)
}

func checkHeeded(ctx context.Context, grid api.OutputsClient, request any) error {
	asked := novelty.In(request)
	if asked == "" {
		return nil
	}
	if _, err := grid.ListDestinations(ctx, &api.ListDestinationsRequest{}); err != nil {
		return fmt.Errorf("ask for %s, which only a grid of release 0.7 has: %w", asked, err)
	}
	return nil
}

// heeding is checkHeeded for an admin, who must not wait for the stores as that call does. A leader that knows the call checks the request itself.
func heeding(grid api.OutputsClient) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			asking, cancel := context.WithTimeout(ctx, 15*time.Second)
			defer cancel()
			if connect.CodeOf(checkHeeded(asking, grid, req.Any())) == connect.CodeUnimplemented {
				return nil, connect.NewWireError(connect.CodeFailedPrecondition, novelty.Refusal(novelty.In(req.Any())))
			}
			return next(ctx, req)
		}
	}
}
