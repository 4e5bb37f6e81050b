package client

import (
	"context"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

// Unkept reports whether the stores lacked some change by an admin when the matchmakers confirmed it, through this client or one that shares its connections.
// Such a change is in effect, but a restore would forget it until two stores are up.
func (c *Client) Unkept() bool { return c.unkept.Load() }

func (s *connections) notingUnkept(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		resp, err := next(ctx, req)
		if err == nil && resp.Header().Get(api.UnkeptHeader) != "" {
			s.unkept.Store(true)
		}
		return resp, err
	}
}
