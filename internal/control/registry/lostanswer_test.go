package registry_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestARotationWhoseAnswerIsLostMakesOneKey(t *testing.T) {
	g := nodetest.New(t, nil)
	var admin http.Handler
	g.Registry.Mount(func(pattern string, h http.Handler, roles ...api.Role) {
		if pattern == "/"+api.AdminName+"/" {
			admin = g.Matchmaker.Guard(h, auth.Control, roles...)
		}
	})
	var lost atomic.Bool
	g.Matchmaker.Mux.HandleFunc(api.AdminRotateKeyProcedure, func(w http.ResponseWriter, r *http.Request) {
		if lost.Swap(true) {
			admin.ServeHTTP(w, r)
			return
		}
		admin.ServeHTTP(httptest.NewRecorder(), r)
		w.WriteHeader(http.StatusServiceUnavailable)
	})
	token := g.Keyring().Sign(auth.Control, &api.Claims{Role: api.Role_ROLE_ADMIN, Name: "admin"})
	c := client.Over(g.Matchmaker.Dialer, g.Matchmaker.MatchmakerAddresses).As(token)
	defer c.Close()
	before := len(g.Directory().GetKeyIds())
	resp, err := c.Admin.RotateKey(t.Context(), &api.RotateKeyRequest{})
	must(t, err)
	bugtest.Shows(t, len(resp.GetKeyIds()) > before+1, "1291: it makes a second key", resp)
}
