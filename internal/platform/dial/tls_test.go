package dial

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

func TestACertificateIsJudgedByEitherClockAndByItsRoleAndAuthority(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ca, err := auth.NewCA()
	check(err)
	stranger, err := auth.NewCA()
	check(err)
	private, public, err := auth.NewKey()
	check(err)
	key, err := x509.ParsePKCS8PrivateKey(private)
	check(err)
	certificate, err := ca.Issue(api.Role_ROLE_CACHE, "cache-0", "127.0.0.1", public)
	check(err)
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}}
	server.StartTLS()
	defer server.Close()

	const cache, store = api.Role_ROLE_CACHE, api.Role_ROLE_STORE
	for name, c := range map[string]struct {
		trusts   auth.CA
		wants    api.Role
		daysOff  [2]int // the machine's clock, and the steady one
		accepted bool
	}{
		"right clocks":          {ca, cache, [2]int{0, 0}, true},
		"a jump ahead":          {ca, cache, [2]int{100, 0}, true},
		"a jump back":           {ca, cache, [2]int{-1000, 0}, true},
		"a correction":          {ca, cache, [2]int{0, -20_000}, true},
		"an expired one":        {ca, cache, [2]int{100, 100}, false},
		"another role":          {ca, store, [2]int{0, 0}, false},
		"another role, jumping": {ca, store, [2]int{100, 0}, false},
		"another grid":          {stranger, cache, [2]int{0, 0}, false},
	} {
		d, err := New(c.trusts.Certificate, "")
		check(err)
		for i, now := range d.clocks {
			d.clocks[i] = func() time.Time { return now().AddDate(0, 0, c.daysOff[i]) }
		}
		conn, err := tls.Dial("tcp", server.Listener.Addr().String(), d.TLS(c.wants))
		if _, refused := errors.AsType[*tls.CertificateVerificationError](err); c.accepted && err != nil || !c.accepted && !refused {
			t.Errorf("%s: %v", name, err)
		}
		if err == nil {
			conn.Close()
		}
	}
}
