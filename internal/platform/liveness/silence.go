package liveness

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"
)

// Behind a full link every server seems silent. A call that is given up still crosses, and the next needs a new handshake, so
// callers that only try again keep the link full for ever. Instead, calls to a server that keeps silent send nothing. They wait
// for one small question, the knock, which is given longer each time. If its answer is slow, calls are for a while as patient as that.

const (
	// knockAfter is how many calls must be given up with no sign of life between them.
	knockAfter = 2
	// longestKnock is as long as a handshake may take.
	longestKnock = 10 * time.Second
	// A knock's answer stands for lagLasts times as long as it took.
	lagLasts = 8
)

// silence is guarded by its server's lock.
type silence struct {
	calls    int           // given up in a row
	heard    int64         // the server's count at the last of them
	knock    chan struct{} // closed when the one that is out ends
	lag      time.Duration // of the last that was answered
	lagUntil time.Time
}

func (s *server) fellSilent() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.silence.calls, s.silence.heard = s.silentCalls()+1, s.heard.Load()
}

// silentCalls needs s.mu.
func (s *server) silentCalls() int {
	if s.silence.heard != s.heard.Load() {
		return 0
	}
	return s.silence.calls
}

// awaitLife returns once a call may be sent, with the patience that it needs.
func (c *Client) awaitLife(ctx context.Context, to *url.URL, patience time.Duration) (time.Duration, error) {
	knock, lag := c.knockIfSilent(to, patience)
	if knock != nil {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer Watch(cancel, Limit{patience, &c.server(to.Host).heard, ErrSilent}).Stop()
		for ; knock != nil; knock, lag = c.knockIfSilent(to, patience) {
			select {
			case <-knock:
			case <-ctx.Done():
				return 0, context.Cause(ctx)
			}
		}
	}
	return max(patience, 2*lag), nil
}

func (c *Client) knockIfSilent(to *url.URL, patience time.Duration) (ended <-chan struct{}, lag time.Duration) {
	s := c.server(to.Host)
	s.mu.Lock()
	defer s.mu.Unlock()
	calls := s.silentCalls()
	if calls < knockAfter {
		if time.Now().Before(s.silence.lagUntil) {
			return nil, s.silence.lag
		}
		return nil, 0
	}
	if s.silence.knock == nil {
		s.silence.knock = make(chan struct{})
		go c.knock(&url.URL{Scheme: to.Scheme, Host: to.Host, Path: healthPath}, max(patience, min(time.Duration(calls)*patience, longestKnock)))
	}
	return s.silence.knock, 0
}

// knock ends a silence unless it meets one. A refused connection will do, since calls are then refused at little cost.
func (c *Client) knock(at *url.URL, patience time.Duration) {
	s := c.server(at.Host)
	took, err := c.timeAnswer(at, patience)
	if err == nil {
		s.noteLag(took)
	}
	s.mu.Lock()
	if failure, ok := errors.AsType[*url.Error](err); ok && !failure.Timeout() {
		s.silence.calls = 0
	}
	close(s.silence.knock)
	s.silence.knock = nil
	s.mu.Unlock()
	if err == nil { // it may only have waited for a cut to end. A second needs one round trip, where the first needed three.
		again, _ := c.timeAnswer(at, patience)
		s.noteLag(min(took, 3*again))
	}
}

func (c *Client) timeAnswer(at *url.URL, patience time.Duration) (time.Duration, error) {
	began := time.Now()
	resp, err := c.send(&http.Request{Method: http.MethodHead, URL: at, Header: http.Header{}}, patience, 0)
	if err == nil {
		resp.Body.Close()
	}
	return min(time.Since(began), patience), err // this process may have been frozen
}

func (s *server) noteLag(lag time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.silence.lag, s.silence.lagUntil = lag, time.Now().Add(lagLasts*lag)
}
