package peertest

import (
	"crypto/rsa"
	"crypto/tls"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

// Element is an ARC compute element with the queue grid, and a mock of a provider whose tokens it takes.
type Element struct {
	*Cluster
	CA, CertificateFile  string
	TokenURL, SecretFile string       // for the client "factory"
	Issued               atomic.Int32 // tokens
}

// ARC starts one. Its jobs run as nobody.
func ARC(t *testing.T) *Element {
	t.Helper()
	c := prepare(t, "arc", "TESS_TEST_ARC", "1, as root with nordugrid-arc-arex installed", 1)
	provider := httptest.NewUnstartedServer(nil)
	issuer := "https://" + provider.Listener.Addr().String()
	e := &Element{Cluster: c.up("PEER_ISSUER=" + issuer), CA: c.top() + "/ca", CertificateFile: c.top() + "/user.pem", TokenURL: issuer + "/token", SecretFile: c.top() + "/secret"}
	c.check(os.WriteFile(e.SecretFile, []byte("hush\n"), 0o600))
	pair, err := tls.LoadX509KeyPair(c.top()+"/issuer.pem", c.top()+"/issuer.pem")
	c.check(err)
	key := pair.PrivateKey.(*rsa.PrivateKey)
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.RS256, Key: jose.JSONWebKey{Key: key, KeyID: "one"}}, nil)
	c.check(err)
	provider.TLS = &tls.Config{Certificates: []tls.Certificate{pair}}
	provider.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var answer any = map[string]string{"issuer": issuer, "jwks_uri": issuer + "/keys"}
		switch _, secret, _ := r.BasicAuth(); {
		case r.URL.Path == "/keys":
			answer = jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: key.Public(), KeyID: "one", Use: "sig"}}}
		case r.URL.Path == "/token" && secret != "hush":
			w.WriteHeader(http.StatusUnauthorized)
		case r.URL.Path == "/token":
			e.Issued.Add(1)
			token, _ := jwt.Signed(signer).Claims(map[string]any{ // or ARC refuses it
				"iss": issuer, "sub": "factory", "aud": r.FormValue("audience"), "scope": r.FormValue("scope"), "exp": time.Now().Add(time.Minute).Unix(),
			}).Serialize()
			answer = map[string]any{"access_token": token, "token_type": "Bearer", "expires_in": 12} // clients renew 10 s early
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(answer)
	})
	provider.StartTLS()
	t.Cleanup(provider.Close)
	return e
}

func (e *Element) ids(folders ...string) (ids []string) {
	seen := map[string]bool{}
	for _, folder := range folders {
		files, _ := filepath.Glob(e.top() + "/control/" + folder + "/job.*.status")
		for _, file := range files {
			if id := strings.Split(filepath.Base(file), ".")[1]; !seen[id] {
				seen[id], ids = true, append(ids, id)
			}
		}
	}
	return ids
}

// Live lists the jobs that have not ended, by the element's own files.
func (e *Element) Live() []string { return e.ids("processing", "accepting") }

// Jobs lists those too that it has yet to clean.
func (e *Element) Jobs() []string { return e.ids("accepting", "processing", "finished") }

// Kill cancels a job, as the site's admin would.
func (e *Element) Kill(id string) {
	_ = e.Command("/usr/lib/arc/gm-jobs", "-c", e.top()+"/arex.cfg", "-k", id).Run() // it may have ended
}

// Inform brings what the element says of its jobs up to date, which it does by itself only once a minute.
func (e *Element) Inform() {
	e.check(e.Command("/usr/share/arc/CEinfo.pl", "--splitjobs", "--config", e.top()+"/arex.cfg").Run())
}
