package dial

import (
	"context"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
)

// Pause waits after the given number of failures in a row: about 10 ms after the first, doubling up to
// longest, with jitter. It returns ctx's error if ctx ends first.
func Pause(ctx context.Context, failures int, longest time.Duration) error {
	wait := min(longest, 5*time.Millisecond<<min(max(failures, 0), 20))
	select {
	case <-time.After(wait/2 + rand.N(wait/2+1)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Final reports whether a Connect error is the server's considered answer, which repeating the call cannot change.
func Final(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeAlreadyExists, connect.CodePermissionDenied,
		connect.CodeFailedPrecondition, connect.CodeOutOfRange, connect.CodeUnimplemented, connect.CodeUnauthenticated,
		connect.CodeDataLoss, connect.CodeAborted:
		return connect.IsWireError(err)
	default:
		return false
	}
}

// Retry repeats a Connect call, at most longest apart, until it succeeds, fails finally or ctx ends.
func Retry[Req, Resp any](ctx context.Context, longest time.Duration, call func(context.Context, Req) (Resp, error), req Req) (Resp, error) {
	for failures := 1; ; failures++ {
		resp, err := call(ctx, req)
		if err == nil || Final(err) || Pause(ctx, failures, longest) != nil {
			return resp, err
		}
	}
}
