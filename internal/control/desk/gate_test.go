package desk

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"example.org/tess/api"
	"example.org/tess/internal/auth"
	"example.org/tess/internal/control/record"
)

func TestAFloodIsBoundedLeavesNoBodyUnreadAndLetsOthersPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood, size = 200, 1 << 20
		g, text := newGate(), strings.Repeat("x", size)
		var working, refused, unread atomic.Int64
		release := make(chan struct{})
		send := func(user string, h http.HandlerFunc) error {
			ctx, body := auth.WithCaller(context.Background(), &api.Claims{Name: user}), strings.NewReader(text)
			r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", body)
			done := make(chan error, 1)
			go func() { done <- g.pass(h, httptest.NewRecorder(), r) }()
			synctest.Wait()
			if len(done) == 0 && body.Len() > 0 {
				unread.Add(1)
			}
			select {
			case err := <-done:
				return err
			default:
				return errWaiting
			}
		}
		for range flood {
			if err := send("flood", func(http.ResponseWriter, *http.Request) { working.Add(1); <-release }); errors.Is(err, record.ErrFull) {
				refused.Add(1)
			}
		}
		if working.Load() != turnsPerUser || refused.Load() != flood-bodyBudgetPerUser/size || unread.Load() != 0 {
			t.Errorf("%d are at work, %d were refused and %d wait unread", working.Load(), refused.Load(), unread.Load())
		}
		if err := send("other", func(http.ResponseWriter, *http.Request) {}); err != nil {
			t.Errorf("another user: %v", err)
		}
		close(release)
		synctest.Wait()
		if g.bodies != 0 || len(g.users) != 0 {
			t.Errorf("the gate still holds %d bytes for %d users", g.bodies, len(g.users))
		}
	})
}

var errWaiting = errors.New("still waiting")
