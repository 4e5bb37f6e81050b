package matchmaker

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A tally counts the calls to each member. The member "frozen" never answers.
type tally struct {
	mu    sync.Mutex
	calls map[string]int
}

func (c *tally) RoundTrip(r *http.Request) (*http.Response, error) {
	c.mu.Lock()
	c.calls[r.Host]++
	c.mu.Unlock()
	if r.Host == "frozen" {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{Body: http.NoBody}, nil
}

func TestEachTransportStaysConnectedToTheOthersThoughOneIsFrozen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*reconnectEvery-time.Second)
		defer cancel()
		log, calls := &tally{calls: map[string]int{}}, &tally{calls: map[string]int{}}
		keepConnected(ctx, "self", func() []string { return []string{"frozen", "other", "self"} }, log, calls)
		if want := map[string]int{"frozen": 3, "other": 3}; !maps.Equal(log.calls, want) || !maps.Equal(calls.calls, want) {
			t.Errorf("the transports made the calls %v and %v", log.calls, calls.calls)
		}
	})
}
