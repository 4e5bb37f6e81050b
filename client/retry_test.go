package client

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

func TestRetrying(t *testing.T) {
	down := connect.NewWireError(connect.CodeUnavailable, errors.New("no leader"))
	full := connect.NewWireError(connect.CodeResourceExhausted, errors.New("the queue is full"))
	full.Meta().Set("Retry-After", "12")
	for name, c := range map[string]struct {
		answer      func(ctx context.Context, elapsed time.Duration) error
		code        connect.Code
		least, most time.Duration
	}{
		"a final answer is not repeated": {
			func(context.Context, time.Duration) error {
				return connect.NewWireError(connect.CodeNotFound, errors.New("no such task"))
			}, connect.CodeNotFound, 0, 0,
		},
		"a call that the grid lacks is not repeated": {
			func(context.Context, time.Duration) error {
				return connect.NewError(connect.CodeUnimplemented, errors.New("404 Not Found"))
			}, connect.CodeUnimplemented, 0, 0,
		},
		"a failover is ridden out": {
			func(_ context.Context, elapsed time.Duration) error { return failUntil(elapsed, 29*time.Second, down) }, 0, 29 * time.Second, 30 * time.Second,
		},
		"an outage ends it": {
			func(context.Context, time.Duration) error { return down }, connect.CodeUnavailable, 30 * time.Second, 31 * time.Second,
		},
		"a server that never answers ends it": {
			func(ctx context.Context, _ time.Duration) error { <-ctx.Done(); return ctx.Err() }, connect.CodeUnavailable, 30 * time.Second, 33 * time.Second,
		},
		"the time to retry is kept": {
			func(_ context.Context, elapsed time.Duration) error { return failUntil(elapsed, time.Second, full) }, 0, 12 * time.Second, 13 * time.Second,
		},
		"a lasting refusal keeps its code": {
			func(context.Context, time.Duration) error { return full }, connect.CodeResourceExhausted, 30 * time.Second, 31 * time.Second,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				_, err := retrying(DefaultPatience)(func(ctx context.Context, _ connect.AnyRequest) (connect.AnyResponse, error) {
					return nil, c.answer(ctx, time.Since(start))
				})(t.Context(), connect.NewRequest(&api.ShowRequest{}))
				if took := time.Since(start); (err == nil) != (c.code == 0) || err != nil && connect.CodeOf(err) != c.code || took < c.least || took > c.most {
					t.Errorf("got %v after %v", err, took)
				}
			})
		})
	}
}

func failUntil(elapsed, until time.Duration, err error) error {
	if elapsed < until {
		return err
	}
	return nil
}

func TestTheLeaderHasTimeToPlanALargeTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := retrying(DefaultPatience)(func(ctx context.Context, _ connect.AnyRequest) (connect.AnyResponse, error) {
			time.Sleep(5 * time.Minute)
			return nil, ctx.Err()
		})
		for req, plans := range map[connect.AnyRequest]bool{
			connect.NewRequest(&api.SubmitRequest{}): true, connect.NewRequest(&api.PlanRequest{}): true,
			connect.NewRequest(&api.ControlRequest{Action: "retry"}): true, connect.NewRequest(&api.ControlRequest{Action: "cancel"}): false,
		} {
			if _, err := slow(t.Context(), req); (err == nil) != plans {
				t.Errorf("%T %[1]v: %v", req.Any(), err)
			}
		}
	})
}

func TestUnknownOutcomeNamesTheKey(t *testing.T) {
	var used string
	_, err := keyed("", func(key string) (int, error) {
		used = key
		return 0, connect.NewError(connect.CodeUnavailable, errors.New("cut off"))
	})
	if used == "" || !strings.Contains(err.Error(), "--key "+used) || connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("key %q, error %v", used, err)
	}
}

func TestOversizeRequestIsRefusedUnsent(t *testing.T) {
	_, err := retrying(DefaultPatience)(nil)(t.Context(), connect.NewRequest(&api.SubmitRequest{Key: strings.Repeat("k", api.MaxRequest)}))
	if connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "the limit is 64MiB") {
		t.Errorf("got %v", err)
	}
}
