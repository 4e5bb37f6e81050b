package liveness

import (
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// halting answers at once, with a body that ends after a pause.
type halting struct {
	pause time.Duration
	says  string
}

func (h halting) RoundTrip(r *http.Request) (*http.Response, error) {
	body, w := io.Pipe()
	time.AfterFunc(h.pause, func() { w.Close() })
	context.AfterFunc(r.Context(), func() { w.CloseWithError(context.Canceled) })
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{HaltingHeader: {h.says}}, Body: body}, nil
}

func TestABodyThatIsSaidToHaltIsWaitedForUntilItIsStuck(t *testing.T) {
	for server, want := range map[halting]error{{5 * time.Second, ""}: ErrSilent, {5 * time.Second, "1"}: nil, {time.Hour, "1"}: ErrSilent} {
		synctest.Test(t, func(t *testing.T) {
			if _, err := NewClient(&http.Client{Transport: server}).Fetch(t.Context(), Request{Address: "store"}, time.Second); !errors.Is(err, want) {
				t.Errorf("%+v: %v", server, err)
			}
		})
	}
}
