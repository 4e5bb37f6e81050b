package registry_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestACallerWithNoTokenLearnsNoClientSecret(t *testing.T) {
	g := nodetest.New(t, nil)
	must(t, g.Registry.Log(t.Context(), func(s *registry.State) { s.Directory.Layout.Login = &api.Provider{ClientSecret: "hush"} }))
	_, login := g.Registry.Login(g.Matchmaker.Dialer)
	req, answer := httptest.NewRequestWithContext(t.Context(), http.MethodPost, api.LoginGetProviderProcedure, strings.NewReader("{}")), httptest.NewRecorder()
	req.Header.Set("Content-Type", "application/json")
	login.ServeHTTP(answer, req)
	bugtest.Shows(t, strings.Contains(answer.Body.String(), "hush"), "3413: anybody can read the login's client_secret", answer.Body)
}
