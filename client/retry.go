package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/syntax/units"
)

const longestPause = 500 * time.Millisecond

// RetryAfter returns the time after which a grid that refused a request for now invites it again.
func RetryAfter(err error) (time.Duration, bool) {
	rpc, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return 0, false
	}
	seconds, err := strconv.ParseFloat(rpc.Meta().Get("Retry-After"), 64)
	return api.Duration(seconds), err == nil
}

// retrying repeats a call until it has a final answer or has failed for as long as patience.
// Every call of the API may be repeated.
func retrying(patience time.Duration) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			request, _ := req.Any().(proto.Message)
			size := proto.Size(request)
			if size > api.MaxRequest {
				return nil, connect.NewWireError(connect.CodeInvalidArgument, fmt.Errorf(
					"the request takes %s, and the limit is %s: split it into several", units.Size(size).Human(), units.Size(api.MaxRequest)))
			}
			switch request.(type) {
			case *api.SubmitRequest, *api.MergeRequest: // a person's key may come again, once the cause of a refusal is mended
				req.Header().Set(api.CallHeader, NewKey())
			}
			poll, work := allowance(request, size)
			var giveUp time.Time
			var answer error // the last that a server gave
			for failures := 1; ; failures++ {
				started := time.Now()
				limit := max(patience, DefaultPatience)
				if failures > 1 {
					limit = max(time.Until(giveUp), 2*time.Second)
				}
				try, cancel := context.WithTimeout(ctx, limit+poll+work)
				resp, err := next(try, req)
				cancel()
				if err == nil || dial.Final(err) || ctx.Err() != nil {
					return resp, err
				}
				if connect.CodeOf(err) == connect.CodeUnimplemented {
					return nil, connect.NewWireError(connect.CodeUnimplemented, errors.New("the grid's matchmakers are of an earlier release, which cannot do that"))
				}
				if _, foreign := errors.AsType[*tls.CertificateVerificationError](err); foreign {
					return nil, connect.NewError(connect.CodeUnauthenticated,
						fmt.Errorf("the matchmakers are not those of the configured grid: %s", message(err)))
				}
				if failures == 1 {
					if _, err := proto.Marshal(request); err != nil {
						return nil, connect.NewWireError(connect.CodeInvalidArgument, errors.New("a name, path or value in the request is not UTF-8 text"))
					}
					// Patience counts from the failure, not from the start of a long poll.
					giveUp = started.Add(min(poll, time.Since(started)) + patience)
				}
				if connect.IsWireError(err) {
					answer = err
				}
				if time.Now().After(giveUp) {
					return nil, outOfPatience(cmp.Or(answer, err), patience)
				}
				if err := pause(ctx, err, failures, time.Until(giveUp)); err != nil {
					return nil, err
				}
			}
		}
	}
}

// allowance is how long the grid may rightly hold a request, and work on it, beyond the usual.
func allowance(request proto.Message, size int) (poll, work time.Duration) {
	if r, ok := request.(interface{ GetWaitS() float64 }); ok {
		poll = api.Duration(r.GetWaitS())
	}
	if r, ok := request.(interface{ GetPaths() []string }); ok && len(r.GetPaths()) > 0 {
		work = 24 * time.Hour // the origins list folders, and the leader gives up on one that makes no progress
	}
	if plans(request) {
		work = 20 * time.Minute
	}
	const slowLink = 250_000 // bytes a second
	return poll, work + time.Duration(size)*time.Second/slowLink
}

// plans reports whether a request, however short, may have the leader plan millions of jobs.
func plans(request proto.Message) bool {
	switch r := request.(type) {
	case *api.SubmitRequest, *api.PlanRequest, *api.MergeRequest:
		return true
	case *api.ControlRequest:
		return r.GetAction() == "retry"
	}
	return false
}

func pause(ctx context.Context, cause error, failures int, left time.Duration) error {
	if after, ok := RetryAfter(cause); ok {
		select {
		case <-time.After(min(after, left)):
		case <-ctx.Done():
		}
	}
	return dial.Pause(ctx, failures, longestPause)
}

// outOfPatience gives a wire error if err is one, so that callers can tell a grid that answers from one that does not.
func outOfPatience(err error, patience time.Duration) error {
	rpc, ok := errors.AsType[*connect.Error](err)
	if connect.IsWireError(err) && rpc.Code() != connect.CodeResourceExhausted {
		return connect.NewWireError(connect.CodeUnavailable,
			fmt.Errorf("the grid is unavailable for now (tried for %s): %s", units.Duration(patience).Human(), message(err)))
	}
	if !ok || rpc.Code() != connect.CodeResourceExhausted {
		return connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("the grid is unreachable for now (tried for %s): %s", units.Duration(patience).Human(), message(err)))
	}
	if after, ok := RetryAfter(err); ok {
		return fmt.Errorf("%w; try again in %s", err, units.Duration(after).Human())
	}
	return err
}

func message(err error) string {
	if rpc, ok := errors.AsType[*connect.Error](err); ok && rpc.Message() != "" {
		return rpc.Message()
	}
	return err.Error()
}
