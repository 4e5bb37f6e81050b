package node_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

// Bug 8825. A matchmaker asks for no certificate, so this caller looks to it just as another server does.
func TestAFullMatchmakerClosesNoConnectionBetweenItsCalls(t *testing.T) {
	var full atomic.Bool
	var refusals atomic.Int64
	g := nodetest.New(t, nil)
	n := g.Join(&api.Node{Name: "m", Role: api.Role_ROLE_MATCHMAKER}, "")
	n.SetSeats(func() int {
		if full.Load() {
			refusals.Add(1)
			return 0
		}
		return 100
	})
	g.Run(n, func(ctx context.Context) error { return n.Serve(ctx) })
	conn, err := tls.Dial("tcp", n.Address, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // the test's own server
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	call := func() {
		t.Helper()
		fmt.Fprint(conn, "GET /healthz HTTP/1.1\r\nHost: m\r\n\r\n")
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal(err)
		}
		reply.Body.Close()
	}
	call()
	time.Sleep(time.Second) // for so long every new connection keeps its seat
	full.Store(true)
	newcomer, err := net.Dial("tcp", n.Address)
	if err != nil {
		t.Fatal(err)
	}
	defer newcomer.Close()
	waittest.Until(t, "the newcomer to be kept waiting", func() bool { return refusals.Load() > 10 })
	call()
}
