package matchmaker

import (
	"net/http"
	"strings"
	"testing"

	"example.org/tess/api"
)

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
