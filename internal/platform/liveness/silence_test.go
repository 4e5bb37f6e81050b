package liveness

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// queue is a link on which each request waits for some time.
type queue struct{ wait, requests atomic.Int64 }

func (q *queue) RoundTrip(r *http.Request) (*http.Response, error) {
	q.requests.Add(1)
	select {
	case <-time.After(time.Duration(q.wait.Load())):
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
}

func TestCallersThatTryAgainDoNotKeepALinkFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var link queue
		c := NewClient(&http.Client{Transport: &link})
		answered := func(wait time.Duration, calls int) (n int) {
			link.wait.Store(int64(wait))
			for range calls {
				if _, err := c.Fetch(t.Context(), Request{Method: http.MethodGet, Address: "server", Path: "/"}, time.Second); err == nil {
					n++
				}
			}
			return n
		}
		if n := answered(time.Hour, 100); n > 0 || link.requests.Load() > 20 {
			t.Errorf("100 calls to a silent server sent %d requests, and had %d answers", link.requests.Load(), n)
		}
		if n := answered(3*time.Second, 50); n < 20 {
			t.Errorf("only %d of 50 calls got through a slow link", n)
		}
		if n := answered(0, 50); n < 45 {
			t.Errorf("only %d of 50 calls got through a sound link", n)
		}
		time.Sleep(time.Minute)
		began := time.Now()
		if answered(time.Hour, 1); time.Since(began) > 2*time.Second {
			t.Errorf("long after, a silence took %s to notice", time.Since(began))
		}
	})
}
