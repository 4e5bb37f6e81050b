package registry_test

import (
	"net/http"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/control/registry"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestALateCopyOfAnAdminsRequestUndoesNothing(t *testing.T) {
	g := nodetest.New(t, nil)
	late := make(chan http.Header, 1) // of the first request
	g.Matchmaker.Mux.HandleFunc(api.AdminRevokeProcedure, func(w http.ResponseWriter, r *http.Request) {
		select {
		case late <- r.Header.Clone():
		default:
		}
		g.Registry.Mount(func(pattern string, h http.Handler, roles ...api.Role) {
			if pattern == "/"+api.AdminName+"/" {
				g.Matchmaker.Guard(h, auth.Control, roles...).ServeHTTP(w, r)
			}
		})
	})
	token := g.Keyring().Sign(auth.Control, &api.Claims{Role: api.Role_ROLE_ADMIN, Name: "admin"})
	c := client.Over(g.Matchmaker.Dialer, g.Matchmaker.MatchmakerAddresses).As(token)
	defer c.Close()
	unban, ban := &api.RevokeRequest{What: &api.RevokeRequest_Unban{Unban: "bob"}}, &api.RevokeRequest{What: &api.RevokeRequest_Ban{Ban: "bob"}}
	for _, req := range []*api.RevokeRequest{unban, ban} {
		_, err := c.Admin.Revoke(t.Context(), req)
		must(t, err)
	}
	ctx, call := connect.NewClientContext(t.Context())
	call.RequestHeader().Set(api.EpochHeader, (<-late).Get(api.EpochHeader))
	web, _, _ := c.Connect()
	_, err := api.NewAdminClient(web, dial.MatchmakerURL).Revoke(ctx, unban)
	if connect.CodeOf(err) != connect.CodeAborted || !slices.Contains(g.Directory().Banned, "bob") {
		t.Errorf("the late copy got %v, and the banned are %v", err, g.Directory().Banned)
	}

	// A request that gave up may still be on its way when its opposite finds nothing to do.
	before := g.Directory().Epoch
	_, err = c.Admin.Revoke(t.Context(), ban)
	if must(t, err); g.Directory().Epoch == before {
		t.Error("a ban of one who is banned outdates no request")
	}
}

func TestANewTokenEvictsNoRunningMatchmaker(t *testing.T) {
	g := nodetest.New(t, nil)
	member := &api.Claims{Role: api.Role_ROLE_MATCHMAKER, Name: "only", Id: "first"} // as the test's log calls itself
	must(t, g.Registry.Log(t.Context(), func(s *registry.State) {
		must(t, s.Admit(member, &api.JoinRequest{Role: member.Role, Address: "127.0.0.1:0"}))
	}))
	_, public, err := auth.NewKey()
	must(t, err)
	member.Id = "second"
	join := func(address string) error {
		_, err := g.Registry.Join(auth.WithCaller(t.Context(), member), &api.JoinRequest{Role: member.Role, Address: address, PublicKey: public, Proves: true})
		return err
	}
	if err := join("127.0.0.1:1"); connect.CodeOf(err) != connect.CodeUnavailable || len(g.Directory().Revoked) > 0 {
		t.Errorf("at another address it got %v, and %v are revoked", err, g.Directory().Revoked)
	}
	must(t, join("127.0.0.1:0"))
}
