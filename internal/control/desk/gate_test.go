package desk

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

// Each request is at work for 150 ms, so a newcomer that waited behind all the others would be refused.
func TestANewcomerWaitsForOneRequestOfEachUserWhoFloods(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const users = 400
		g := newGate()
		send := func(user string) error {
			r := httptest.NewRequestWithContext(auth.WithCaller(t.Context(), &api.Claims{Name: user}), http.MethodPost, "/", strings.NewReader("x"))
			return g.pass(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(150 * time.Millisecond) }), httptest.NewRecorder(), r)
		}
		var flood sync.WaitGroup
		defer flood.Wait()
		for i := range users * turnsPerUser {
			flood.Go(func() { _ = send(strconv.Itoa(i % users)) })
		}
		synctest.Wait()
		if err := send("newcomer"); err != nil {
			t.Error(err)
		}
	})
}

var errWaiting = errors.New("still waiting")

// pipeWriter answers a request whose body comes through conn.
type pipeWriter struct {
	http.ResponseWriter
	conn net.Conn
}

func (w pipeWriter) SetReadDeadline(t time.Time) error { return w.conn.SetReadDeadline(t) }

func TestFrozenCallersDoNotKeepTheGateShutAndSlowOnesPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate()
		send := func(user string, write func(net.Conn)) error {
			near, far := net.Pipe()
			t.Cleanup(func() { far.Close() })
			go write(far)
			r := httptest.NewRequestWithContext(auth.WithCaller(t.Context(), &api.Claims{Name: user}), http.MethodPost, "/", near)
			return g.pass(http.NotFoundHandler(), pipeWriter{httptest.NewRecorder(), near}, r)
		}
		slowly := func(c net.Conn) {
			for range 5 {
				time.Sleep(bodyStall / 2)
				_, _ = c.Write([]byte("x")) // pass reports what fails
			}
			c.Close()
		}
		for user := range bodyBudget / api.MaxRequest {
			go func() { _ = send(strconv.Itoa(user), func(net.Conn) {}) }()
		}
		synctest.Wait()
		if err := send("other", func(net.Conn) {}); !errors.Is(err, record.ErrFull) {
			t.Errorf("with the gate full of frozen callers: %v", err)
		}
		time.Sleep(bodyStall + time.Second)
		if err := send("other", slowly); err != nil {
			t.Error(err)
		}
	})
}
