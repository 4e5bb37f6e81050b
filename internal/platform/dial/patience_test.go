package dial

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

// A wire carries the answers of one line one after another, at 64 kB a second. The path is an answer's length in seconds, or /stuck.
type wire struct{ busy chan struct{} }

func (w wire) RoundTrip(r *http.Request) (*http.Response, error) {
	length, err := time.ParseDuration(r.URL.Path[1:])
	turn := w.busy
	if err != nil {
		turn = nil
	}
	select {
	case turn <- struct{}{}:
	case <-r.Context().Done():
		return nil, context.Cause(r.Context())
	}
	body, out := io.Pipe()
	go func() {
		defer func() { <-w.busy }()
		for ; length > 0 && r.Context().Err() == nil; length -= time.Second {
			time.Sleep(time.Second)
			_, _ = out.Write(make([]byte, 64_000))
		}
		out.CloseWithError(context.Cause(r.Context()))
	}()
	return &http.Response{Body: body}, nil
}

func TestACallIsGivenUpOnlyWhenNothingMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ls := &lines{open: func() http.RoundTripper { return wire{make(chan struct{}, 1)} }}
		call := func(line int, path string, size int) (time.Duration, error) {
			began := time.Now()
			req, _ := http.NewRequestWithContext(OnLine(WithPatience(t.Context(), 6*time.Second), line), http.MethodPost, MatchmakerURL+path, bytes.NewReader(make([]byte, size)))
			resp, err := ls.RoundTrip(req)
			if err == nil {
				_, err = io.Copy(io.Discard, resp.Body)
				resp.Body.Close()
			}
			return time.Since(began), err
		}
		var calls sync.WaitGroup
		defer calls.Wait()
		for _, c := range []struct {
			name, path  string
			line, size  int
			fails       bool
			least, most time.Duration
		}{
			{"a long answer", "/10m", 1, 0, false, 600, 600},
			{"one that is queued behind it", "/1s", 1, 0, false, 601, 601},
			{"one on another line", "/1s", 2, 0, false, 1, 1},
			{"a stuck call", "/stuck", 2, 0, true, 6, 7},
			{"a large request", "/stuck", 3, 1 << 20, true, 70, 90},
		} {
			calls.Go(func() {
				if took, err := call(c.line, c.path, c.size); errors.Is(err, context.DeadlineExceeded) != c.fails || took < c.least*time.Second || took > c.most*time.Second {
					t.Errorf("%s took %s: %v", c.name, took, err)
				}
			})
			synctest.Wait()
		}
	})
}

// A bloated connection takes all that is written at once, and sends it slowly, with one hitch after which its peer pings.
type bloated struct {
	net.Conn
	queue chan []byte
}

func (c bloated) Write(p []byte) (int, error) {
	c.queue <- bytes.Clone(p)
	return len(p), nil
}

type bloating struct{ net.Listener }

func (l bloating) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	c := bloated{conn, make(chan []byte, 1000)}
	go func() {
		for sent := 0; err == nil && sent < 1<<20; {
			p := <-c.queue
			time.Sleep(time.Duration(len(p)) * 3 * time.Second >> 20)
			if sent < 50_000 && sent+len(p) >= 50_000 {
				time.Sleep(MatchmakerSilence * 2 / 5)
			}
			_, _ = conn.Write(p)
			sent += len(p)
		}
	}()
	return c, err
}

func TestAConnectionLastsWhileItsPingWaitsBehindData(t *testing.T) {
	ca, _ := auth.NewCA()
	private, public, _ := auth.NewKey()
	key, _ := x509.ParsePKCS8PrivateKey(private)
	certificate, _ := ca.Issue(api.Role_ROLE_MATCHMAKER, "m", "127.0.0.1", public)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 2<<20)) }))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}}
	server.EnableHTTP2, server.Listener = true, bloating{server.Listener}
	server.StartTLS()
	defer server.Close()
	d, _ := New(ca.Certificate, "")
	req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, MatchmakerURL, nil)
	resp, err := d.Matchmakers(func() []string { return []string{server.Listener.Addr().String()} }).RoundTrip(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	// The link dies after a megabyte, and that must still be noticed.
	if n, err := io.Copy(io.Discard, resp.Body); n < 1e6 || err == nil {
		t.Errorf("%d bytes came: %v", n, err)
	}
}

func TestABatchFollowsWhatTheLinkCarries(t *testing.T) {
	var b Batch
	for _, rate := range []int{100_000, 100 << 20, 300_000, 1000} {
		for range 8 {
			b.Carried(b.Size(), 150*time.Millisecond+time.Duration(b.Size())*time.Second/time.Duration(rate))
			b.Carried(100, 150*time.Millisecond)
		}
		if want := min(max(2*rate, LeastBatch), MostBatch); b.Size() > want || b.Size() < want*3/4 {
			t.Errorf("at %d bytes a second a batch has %d", rate, b.Size())
		}
	}
}
