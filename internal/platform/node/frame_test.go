package node_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/node/nodetest"
)

// A trickle passes only its first bytes each way, which stand for those that a thin link carries before a ping is due.
type trickle struct {
	net.Conn
	in  io.Reader
	out int
}

func (c *trickle) Read(p []byte) (int, error) { return c.in.Read(p) }

func (c *trickle) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p[:min(len(p), c.out)])
	if c.out -= n; c.out == 0 {
		c.Close()
		return n, net.ErrClosed
	}
	return n, err
}

func TestALargeMessageShowsLifeLongBeforeItsEnd(t *testing.T) {
	const carried, size = 64 << 10, 1 << 20
	g, arrived := nodetest.New(t, nil), make(chan int64, 1)
	n := g.Join(&api.Node{Name: "origin", Role: api.Role_ROLE_ORIGIN}, "")
	n.Mux.HandleFunc("GET /large", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, size)) })
	n.Mux.HandleFunc("POST /large", func(_ http.ResponseWriter, r *http.Request) { got, _ := io.Copy(io.Discard, r.Body); arrived <- got })
	g.Run(n, func(ctx context.Context) error { return n.Serve(ctx) })
	transport := n.Dialer.Control(n.Role, time.Hour)
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := n.Dialer.DialContext(ctx, network, address)
		return &trickle{conn, io.LimitReader(conn, carried), carried}, err
	}
	call := func(method, path string, body io.Reader) (got int64) {
		req, _ := http.NewRequestWithContext(t.Context(), method, "https://"+n.Address+path, body)
		if resp, err := transport.RoundTrip(req); err == nil {
			defer resp.Body.Close()
			got, _ = io.Copy(io.Discard, resp.Body)
		}
		return got
	}
	if call(http.MethodGet, "/large", nil) == 0 {
		t.Error("the caller has seen nothing of the answer")
	}
	call(http.MethodGet, "/healthz", nil) // which brings the server's settings
	if call(http.MethodPost, "/large", strings.NewReader(string(make([]byte, size)))); <-arrived == 0 {
		t.Error("the server has seen nothing of the request")
	}
}
