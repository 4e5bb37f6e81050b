package matchmaker

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/logtail"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/control/replica/replicatest"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestASoleLeaderServesOnlyThoseWhoseHistoryItHas(t *testing.T) {
	const store, member, user = api.Role_ROLE_STORE, api.Role_ROLE_MATCHMAKER, api.Role_ROLE_USER
	type call struct {
		issued, own *api.Mark // the caller's token, and the leader's
		seen        *api.History
	}
	grid := nodetest.New(t, nil)
	for name, c := range map[string]struct {
		role           api.Role
		call           func(past, later, foreign *api.Mark) call
		refused, stops bool
	}{
		"a user":                     {user, func(past, _, _ *api.Mark) call { return call{issued: past, own: past} }, false, false},
		"a token with no date":       {user, func(_, _, _ *api.Mark) call { return call{} }, false, false},
		"a token of another group":   {user, func(_, _, foreign *api.Mark) call { return call{issued: foreign} }, false, false},
		"a later token":              {user, func(_, later, _ *api.Mark) call { return call{issued: later} }, true, true},
		"its own token is later":     {user, func(_, later, _ *api.Mark) call { return call{own: later} }, true, true},
		"a user's word":              {user, func(_, later, _ *api.Mark) call { return call{seen: &api.History{Newest: later}} }, false, false},
		"a store":                    {store, func(past, _, _ *api.Mark) call { return call{seen: &api.History{Newest: past}} }, false, false},
		"a store after a restore":    {store, func(_, _, foreign *api.Mark) call { return call{seen: &api.History{Newest: foreign}} }, false, false},
		"a store that has seen more": {store, func(_, later, _ *api.Mark) call { return call{seen: &api.History{Newest: later}} }, true, true},
		"a store that has left it": {store, func(past, _, foreign *api.Mark) call {
			return call{seen: &api.History{Newest: foreign, LeftGroups: []uint64{past.Group}}}
		}, true, true},
		"an emptied matchmaker": {member, func(_, _, _ *api.Mark) call { return call{seen: &api.History{}} }, false, false},
		"a restored matchmaker": {member, func(_, _, foreign *api.Mark) call { return call{seen: &api.History{Newest: foreign}} }, true, false},
		"a copy of itself":      {member, func(past, _, _ *api.Mark) call { return call{seen: &api.History{Newest: past, Address: "elsewhere:1"}} }, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			log := replicatest.Start(t, map[byte]replica.Machine{})
			past := registry.Mark(log)
			call := c.call(past, &api.Mark{Group: past.Group, Term: past.Term + 1, Index: past.Index + 1}, &api.Mark{Group: past.Group + 2, Term: 9, Index: 9})
			guard := &historyGuard{replaced: new(logtail.Service).Replaced, node: grid.Matchmaker, log: log, invited: call.own, confirmed: func() *api.Mark { return past }}
			r, answer := httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder()
			auth.SetBearer(r, grid.Keyring().Sign(auth.Control, &api.Claims{Role: c.role, Name: "only", Id: "id", IssuedAt: call.issued}))
			if call.seen != nil {
				api.SetHistory(r.Header, call.seen)
			}
			w, err := guard.admit(answer, r)
			if stops := !log.Status().Leading; (err != nil) != c.refused || stops != c.stops {
				t.Fatalf("it answered %v; it has stopped leading: %v", err, stops)
			}
			w.WriteHeader(http.StatusOK)
			if told := api.HistoryOf(answer.Header()).GetNewest(); c.role == store && err == nil && !proto.Equal(told, past) {
				t.Errorf("the store was told %v, not %v", told, past)
			}
		})
	}
}

func TestALargerGroupStopsOnlyWhenMostServersObject(t *testing.T) {
	grid := nodetest.New(t, nil)
	for _, name := range []string{"a", "b", "c", "d"} {
		grid.Join(&api.Node{Role: api.Role_ROLE_STORE, Name: name}, "")
	}
	grid.Settle()
	guard := newHistoryGuard(grid.Matchmaker, replicatest.Start(t, map[byte]replica.Machine{}), registry.NewMachine(), new(logtail.Service))
	for _, name := range []string{"a", "a", "stranger", "b", "c"} {
		if most := guard.mostObject(name); most != (name == "c") {
			t.Errorf("after %s, most object: %v", name, most)
		}
	}
}

func TestWithMostStatesGoneTheWayOutIsNamed(t *testing.T) {
	empty := replica.Member{Voter: true, Behind: true, Empty: true}
	if err := noLeader(replica.Status{Members: []replica.Member{{Voter: true}, empty, empty}}); !strings.Contains(err.Error(), "tess admin backup FILE --dir") {
		t.Error(err)
	}
}
