package registry_test

import (
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node/nodetest"
)

func issue(t *testing.T, g *nodetest.Grid, req *api.IssueTokenRequest) *api.Claims {
	t.Helper()
	issued, err := g.Registry.IssueToken(t.Context(), req)
	if err != nil {
		t.Fatal(err)
	}
	claims, err := auth.Peek(issued.GetToken())
	if err != nil {
		t.Fatal(err)
	}
	return claims
}

func TestARemovedServerHasNoTokenLeft(t *testing.T) {
	g := nodetest.New(t, nil)
	origin, _ := serve(g, &api.Node{Name: "o", Role: api.Role_ROLE_ORIGIN}, "")
	gone, stop := serve(g, cache("a"), "")
	stop()
	stays, _ := serve(g, cache("ab"), "")
	req := &api.IssueTokenRequest{Role: api.Role_ROLE_CACHE, Name: "a", Region: "r0"}
	spare, namesake := issue(t, g, req), issue(t, g, &api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: "a"})
	if _, err := g.Registry.SetNodeState(t.Context(), &api.SetNodeStateRequest{Name: "a", State: api.SetNodeStateRequest_STATE_REMOVED}); err != nil {
		t.Fatal(err)
	}
	g.Settle(origin)
	if _, err := origin.Authorize(gone.Token(auth.Data), auth.Data, api.Role_ROLE_CACHE); err == nil {
		t.Error("the origin serves the removed cache")
	}
	if _, err := origin.Authorize(stays.Token(auth.Data), auth.Data, api.Role_ROLE_CACHE); err != nil {
		t.Errorf("the other cache: %v", err)
	}
	later := issue(t, g, req)
	if d := g.Directory(); !d.Refuses(spare) || d.Refuses(namesake) || d.Refuses(later) {
		t.Errorf("refused: the spare %v, a user of its name %v, a later token %v", d.Refuses(spare), d.Refuses(namesake), d.Refuses(later))
	}
}

func TestABanReachesAdminsButLeavesOne(t *testing.T) {
	g := nodetest.New(t, nil)
	ada, bob := issue(t, g, &api.IssueTokenRequest{Role: api.Role_ROLE_ADMIN, Name: "ada"}), issue(t, g, &api.IssueTokenRequest{Role: api.Role_ROLE_ADMIN, Name: "bob"})
	ban := func(by *api.Claims, name string) error {
		_, err := g.Registry.Revoke(auth.WithCaller(t.Context(), by), &api.RevokeRequest{What: &api.RevokeRequest_Ban{Ban: name}})
		return err
	}
	if ban(ada, "ada") == nil || ban(ada, api.FirstAdmin) == nil {
		t.Error("an admin has banned herself, or the first credential")
	}
	if err := ban(ada, "bob"); err != nil || ban(bob, "ada") == nil {
		t.Errorf("bob is an admin still: %v", err)
	}
}

func TestASessionCarriesTheEndOfItsSitesToken(t *testing.T) {
	g := nodetest.New(t, nil)
	site := issue(t, g, &api.IssueTokenRequest{Role: api.Role_ROLE_SITE, Name: g.Directory().GetLayout().GetSites()[0].GetName(), LifetimeS: 3600})
	resp, err := g.Registry.Enter(auth.WithCaller(t.Context(), site), &api.EnterRequest{Pilot: "p", AllCaches: true})
	if session, _ := auth.Peek(resp.GetSession()); err != nil || session.GetEndsMs() != site.GetExpiresMs() {
		t.Errorf("got %v, %v", session, err)
	}
}

func TestTheTokenThatAMatchmakerRunsOnIsNotRevokedAlone(t *testing.T) {
	g := nodetest.New(t, nil)
	name := g.Matchmaker.Name
	var own string
	if err := g.Registry.Log(t.Context(), func(s *registry.State) { own = s.NodeTokens[name] }); err != nil {
		t.Fatal(err)
	}
	spare := issue(t, g, &api.IssueTokenRequest{Role: api.Role_ROLE_MATCHMAKER, Name: name})
	revoke := func(id string) error {
		_, err := g.Registry.Revoke(t.Context(), &api.RevokeRequest{What: &api.RevokeRequest_TokenId{TokenId: id}})
		return err
	}
	if err := revoke(own); err == nil || !strings.Contains(err.Error(), "tess admin node remove "+name) {
		t.Errorf("the token in use: %v", err)
	}
	if err := revoke(spare.GetId()); err != nil || !g.Directory().Refuses(spare) {
		t.Errorf("a spare token: %v", err)
	}
}

func TestTheOnlyAdminKeepsTheirToken(t *testing.T) {
	g := nodetest.New(t, nil)
	req := &api.IssueTokenRequest{Role: api.Role_ROLE_ADMIN, Name: "ada"}
	revokeOwn := func(c *api.Claims) error {
		_, err := g.Registry.Revoke(auth.WithCaller(t.Context(), c), &api.RevokeRequest{What: &api.RevokeRequest_TokenId{TokenId: c.GetId()}})
		return err
	}
	first, second := issue(t, g, req), issue(t, g, req)
	must(t, revokeOwn(first))
	if err := revokeOwn(second); err == nil || g.Directory().Refuses(second) {
		t.Errorf("the last admin is locked out: %v", err)
	}
}
