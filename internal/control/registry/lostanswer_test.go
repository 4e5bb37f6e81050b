package registry_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node/nodetest"
)

// losingFirstAnswer returns an admin whose first call of a procedure takes effect, and is not answered.
func losingFirstAnswer(t *testing.T, procedure string) api.AdminClient {
	g := nodetest.New(t, nil)
	var admin http.Handler
	g.Registry.Mount(func(pattern string, h http.Handler, roles ...api.Role) {
		if pattern == "/"+api.AdminName+"/" {
			admin = g.Matchmaker.Guard(h, auth.Control, roles...)
		}
	})
	var lost atomic.Bool
	g.Matchmaker.Mux.HandleFunc(procedure, func(w http.ResponseWriter, r *http.Request) {
		if lost.Swap(true) {
			admin.ServeHTTP(w, r)
			return
		}
		admin.ServeHTTP(httptest.NewRecorder(), r)
		w.WriteHeader(http.StatusServiceUnavailable)
	})
	token := g.Keyring().Sign(auth.Control, &api.Claims{Role: api.Role_ROLE_ADMIN, Name: "admin"})
	c := client.Over(g.Matchmaker.Dialer, g.Matchmaker.MatchmakerAddresses).As(token)
	t.Cleanup(func() { c.Close() })
	return c.Admin
}

func TestARotationWhoseAnswerIsLostMakesOneKey(t *testing.T) {
	admin := losingFirstAnswer(t, api.AdminRotateKeyProcedure)
	for want := 2; want <= 3; want++ {
		if resp, err := admin.RotateKey(t.Context(), &api.RotateKeyRequest{}); err != nil || len(resp.GetKeyIds()) != want {
			t.Errorf("want %d keys, got %v, %v", want, resp, err)
		}
	}
}

func TestAnIssueWhoseAnswerIsLostMakesOneToken(t *testing.T) {
	admin := losingFirstAnswer(t, api.AdminIssueTokenProcedure)
	for want := 1; want <= 2; want++ {
		issued, err := admin.IssueToken(t.Context(), &api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: "ada"})
		must(t, err)
		claims, err := auth.Peek(issued.GetToken())
		must(t, err)
		list, err := admin.ListTokens(t.Context(), new(api.ListTokensRequest))
		if err != nil || len(list.GetTokens()) != want || claims.GetId() != issued.GetId() {
			t.Errorf("want %d tokens, got %v, %v; the last is %v", want, list, err, claims)
		}
		_, err = admin.Revoke(t.Context(), &api.RevokeRequest{What: &api.RevokeRequest_TokenId{TokenId: issued.GetId()}})
		must(t, err)
	}
}
