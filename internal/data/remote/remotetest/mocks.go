package remotetest

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/internal/data/remote"
)

func save(t testing.TB, text []byte) string {
	file := t.TempDir() + "/file"
	check(t, os.WriteFile(file, text, 0o600))
	return file
}

// Authority returns a file by which a test's TLS server is trusted.
func Authority(t testing.TB, server *httptest.Server) string {
	return save(t, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
}

type pipes struct {
	conns chan net.Conn
	open  context.Context
	close context.CancelFunc
}

func (p pipes) Accept() (net.Conn, error) {
	select {
	case c := <-p.conns:
		return c, nil
	case <-p.open.Done():
		return nil, net.ErrClosed
	}
}

func (p pipes) Close() error { p.close(); return nil }

func (pipes) Addr() net.Addr { return &net.TCPAddr{} }

// InMemory serves https://example.com and https://127.0.0.1 on every port with no socket, and so can run in virtual time.
func InMemory(t testing.TB, handler http.Handler) remote.Access {
	p := pipes{conns: make(chan net.Conn)}
	p.open, p.close = context.WithCancel(t.Context())
	server := &httptest.Server{Listener: p, Config: &http.Server{Handler: handler}, TLS: &tls.Config{SessionTicketsDisabled: true}}
	server.StartTLS()
	t.Cleanup(server.Close)
	return remote.Access{CA: Authority(t, server), Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		context.AfterFunc(p.open, func() { _ = near.Close() })
		select {
		case p.conns <- far:
			return near, nil
		case <-p.open.Done():
			return nil, net.ErrClosed
		}
	}}
}

// A Provider gives tokens by the client credentials grant of RFC 6749.
type Provider struct {
	Life  time.Duration
	Down  atomic.Bool
	Given atomic.Int64

	expiry sync.Map
}

// Client returns the file of the provider's one client.
func (*Provider) Client(t testing.TB, url string) string {
	return save(t, []byte("token_url: "+url+"\nclient_id: tess\nclient_secret: s3cret\nscope: storage.read:/ storage.stage:/\naudience: archive\n"))
}

func (p *Provider) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	id, secret, _ := r.BasicAuth()
	switch asked := fmt.Sprintln(id, secret, r.PostFormValue("grant_type"), r.PostFormValue("scope"), r.PostFormValue("audience")); {
	case p.Down.Load():
		w.WriteHeader(http.StatusServiceUnavailable)
		_, _ = fmt.Fprint(w, r.PostForm) // as a careless proxy might
	case asked != "tess s3cret client_credentials storage.read:/ storage.stage:/ archive\n":
		w.WriteHeader(http.StatusUnauthorized)
		_, _ = fmt.Fprint(w, `{"error": "invalid_client"}`)
	default:
		token := fmt.Sprint("token-", p.Given.Add(1))
		p.expiry.Store(token, time.Now().Add(p.Life))
		_ = json.NewEncoder(w).Encode(map[string]any{"access_token": token, "token_type": "Bearer", "expires_in": int(p.Life.Seconds())})
	}
}

// Revoke spoils every token given so far.
func (p *Provider) Revoke() { p.expiry.Clear() }

// Guard serves the provider at /token, and all else only to the bearers of its live tokens.
func (p *Provider) Guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		expiry, given := p.expiry.Load(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
		switch {
		case r.URL.Path == "/token":
			p.ServeHTTP(w, r)
		case given && time.Now().Before(expiry.(time.Time)):
			next.ServeHTTP(w, r)
		default:
			w.WriteHeader(http.StatusUnauthorized)
		}
	})
}
