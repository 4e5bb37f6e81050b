package registry

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
)

func TestTheLoginProviderIsAskedThroughTheProxy(t *testing.T) {
	issuer := httptest.NewServer(http.NotFoundHandler())
	defer issuer.Close()
	var asked atomic.Value
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.Store(r.Host)
		w.WriteHeader(http.StatusForbidden)
	}))
	defer proxy.Close()
	state, err := NewState(&api.Layout{Login: &api.Provider{Issuer: issuer.URL, ClientId: "tess", AllowGroups: []string{"*"}}})
	if err != nil {
		t.Fatal(err)
	}
	dialer, err := dial.New(state.GetCaCertificate(), proxy.URL)
	if err != nil {
		t.Fatal(err)
	}
	machine := NewMachine()
	machine.publish(state)
	_, handler := NewService(machine, nil, nil).Login(dialer)
	req := httptest.NewRequestWithContext(t.Context(), http.MethodPost, api.LoginExchangeProcedure, strings.NewReader("{}"))
	req.Header.Set("Content-Type", "application/json")
	reply := httptest.NewRecorder()
	if handler.ServeHTTP(reply, req); asked.Load() != issuer.Listener.Addr().String() {
		t.Errorf("the proxy was asked for %v, and the login gave %s", asked.Load(), reply.Body)
	}
}
