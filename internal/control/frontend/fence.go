package frontend

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

// fencesPerUser bounds the memory of one user's subjects. Two that share a fence only wait for each other.
const fencesPerUser = 64

type fenceKey struct {
	user   string
	number uint32
}

type fence struct {
	lock   *semaphore.Weighted
	passed uint64
}

// fenceLateCopies lets a request with an api.TurnHeader through only if none on its subject has succeeded since its user was told that turn,
// and the leadership is the same. So nothing of it need be logged.
func (svc *Server) fenceLateCopies(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		subject, is := api.Subject(req.Any())
		if !is || req.Header().Get(api.TurnHeader) == "" {
			return next(ctx, req)
		}
		ctx, err := svc.Log.Pin(ctx)
		if err != nil {
			return nil, svc.wire(err)
		}
		key := fenceKey{auth.Caller(ctx).GetName(), crc32.ChecksumIEEE([]byte(subject)) % fencesPerUser}
		shared, _ := svc.fences.LoadOrStore(key, &fence{lock: semaphore.NewWeighted(1)})
		f := shared.(*fence)
		if err := f.lock.Acquire(ctx, 1); err != nil {
			return nil, svc.wire(err)
		}
		defer f.lock.Release(1)
		if turn := fmt.Sprint(svc.Log.Status().Term, ".", f.passed); turn != req.Header().Get(api.TurnHeader) {
			refusal := connect.NewError(connect.CodeAborted, errors.New("the request is out of turn"))
			refusal.Meta().Set(api.TurnHeader, turn)
			return nil, refusal
		}
		resp, err := next(ctx, req)
		if err == nil {
			f.passed++
		}
		return resp, err
	}
}
