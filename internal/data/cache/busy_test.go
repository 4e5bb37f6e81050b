package cache

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.org/tess/internal/platform/outlier"
)

func TestOnlyACacheWhoseRequestsWaitBehindPlentyOfItsOwnBytesIsBusy(t *testing.T) {
	r := newRegion(t, 3600, 1, 1, 1<<30)
	c, bar := r.caches["c0"], outlier.Of(time.Millisecond, 1<<40) // which every sample lags
	r.origins[0].crawls.Store(true)
	for _, is := range []struct {
		lag     time.Duration
		sending float64
		slow    bool
	}{{time.Second, 0.5, false}, {time.Second, 0.1, true}, {0, 0.5, true}} {
		c.link.mu.Lock()
		c.link.lag = is.lag
		c.link.mu.Unlock()
		c.standing.sending.Store(int64(is.sending * bar.Rate()))
		if _, slow := c.wayInLags(t.Context(), block, bar); slow != is.slow {
			t.Errorf("%+v: its way in was slow: %v", is, slow)
		}
	}
}

func TestAPeerWhoseOwnProbesComeGetsTwiceAsManyTries(t *testing.T) {
	r := newRegion(t, 3600, 0, 1, 1<<30)
	for calls, want := range map[bool]int{false: 2, true: 4} {
		p := new(peer)
		m := newMembers(r.caches["c0"].node, nil, func() bool { return false })
		m.peers["other"], m.readNote = p, func(http.Header, bool) note { return note{From: "other"} }
		for !p.gone && p.failures < 10 {
			if calls {
				m.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, membersPath, nil))
			}
			m.note("other", p, errors.New("lost"), time.Now().Add(-time.Minute), time.Second)
		}
		if p.failures != want {
			t.Errorf("it was taken over after %d lost probes, want %d", p.failures, want)
		}
	}
}
