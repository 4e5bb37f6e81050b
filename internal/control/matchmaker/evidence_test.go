package matchmaker

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
)

func TestAMemberThatCannotCountStoresIsNotTakenToReachNone(t *testing.T) {
	// An empty message is what release 0.5 says of stores.
	old := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Type", "application/proto") }))
	defer old.Close()
	member := &api.Node{Address: old.Listener.Addr().String()}
	o := &overview{node: &node.Node{Keys: auth.NewKeyring(auth.DeriveKeys(api.Role_ROLE_MATCHMAKER, 1, []byte("key")))}, peers: old.Client().Transport.(*http.Transport)}
	if got := o.storesReachedBy(t.Context(), member); got != untold {
		t.Errorf("it reaches %d", got)
	}
	old.Close()
	if got := o.storesReachedBy(t.Context(), member); got != 0 {
		t.Errorf("one that is down reaches %d", got)
	}
}

// oneServer is a network in which only that address answers.
type oneServer string

func (s oneServer) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host != string(s) {
		return nil, http.ErrServerClosed
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestAnOriginThatReportsAndDoesNotAnswerIsAProblem(t *testing.T) {
	server := func(name string, role api.Role, up bool) *api.NodeState {
		return &api.NodeState{Node: &api.Node{Name: name, Role: role, Address: name + ":1"}, Up: up}
	}
	problems := (&overview{origins: oneServer("sound:1")}).unreachedOrigins(t.Context(), []*api.NodeState{
		server("sound", api.Role_ROLE_ORIGIN, true), server("cut-off", api.Role_ROLE_ORIGIN, true),
		server("down", api.Role_ROLE_ORIGIN, false), server("cache", api.Role_ROLE_CACHE, true),
	})
	if len(problems) != 1 || !strings.Contains(problems[0].text, "origin cut-off") {
		t.Errorf("the problems are %v", problems)
	}
}
