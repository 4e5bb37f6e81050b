package frontend

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/platform/auth"
)

type keyedRequest interface {
	proto.Message
	GetKey() string
}

type requestDigest [sha256.Size]byte

// keepRefusals makes a keyed request's refusal final. A copy of the request may still be on its way, say in a frozen
// follower, and by the time it comes the reason may be gone: an rm that was refused would then remove the outputs.
//
// Copies take turns, and a turn lasts until all that it has proposed is settled. So no copy takes effect between
// another's refusal and the logging of it, and the refusal is logged only in the leadership that decided it.
func (svc *Server) keepRefusals(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		keyed, ok := req.Any().(keyedRequest)
		if !ok || keyed.GetKey() == "" {
			return next(ctx, req)
		}
		user := auth.Caller(ctx).GetName()
		digest, err := digestOf(keyed, user, req.Spec().Procedure, req.Header().Get(api.CallHeader))
		if err != nil {
			return nil, svc.wire(err)
		}
		leave, err := svc.copies.enter(ctx, digest)
		if err != nil {
			return nil, svc.wire(err)
		}
		defer leave()
		if ctx, err = svc.Log.Pin(ctx); err != nil {
			return nil, svc.wire(err)
		}
		if err := svc.earlierRefusal(digest); err != nil {
			return nil, err
		}
		resp, err := next(ctx, req)
		if refused, ok := errors.AsType[*connect.Error](err); ok && final(refused.Code()) {
			refusal := &queue.Refusal{User: user, Request: digest[:], Code: uint32(refused.Code()), Message: fmt.Sprintf("%.1000s", refused.Message())}
			if _, err := svc.Propose(ctx, &queue.Command{Kind: &queue.Command_Refusal{Refusal: refusal}}); err != nil {
				return nil, svc.wire(err)
			}
		}
		return resp, err
	}
}

func final(code connect.Code) bool {
	return code != connect.CodeUnavailable && code != connect.CodeResourceExhausted
}

func digestOf(request proto.Message, sender ...string) (requestDigest, error) {
	encoded, err := record.Encode(request)
	return sha256.Sum256(fmt.Appendf(nil, "%x %q", sha256.Sum256(encoded), sender)), err
}

// earlierRefusal needs no barrier: a leader has applied all that earlier leaders logged, and all of each copy's turn.
func (svc *Server) earlierRefusal(digest requestDigest) error {
	var refusal *queue.Refusal
	err := svc.Log.View(func(r pebble.Reader) (err error) {
		refusal, err = queue.Refused(r, digest[:])
		return err
	})
	switch {
	case err != nil:
		return svc.wire(err)
	case refusal == nil:
		return nil
	}
	return connect.NewError(connect.Code(refusal.GetCode()), fmt.Errorf("%s (the first answer under this key: use another to ask again)", refusal.GetMessage()))
}

// copyTurns lets one copy of each request run at a time.
type copyTurns struct{ running sync.Map }

func (c *copyTurns) enter(ctx context.Context, digest requestDigest) (leave func(), err error) {
	done := make(chan struct{})
	for {
		other, taken := c.running.LoadOrStore(digest, done)
		if !taken {
			return func() { c.running.Delete(digest); close(done) }, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
