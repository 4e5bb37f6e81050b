package node_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/folder"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

func need[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// invite issues a token that the grid lists.
func invite(t *testing.T, g *nodetest.Grid, who *api.Node, matchmaker string) string {
	invitation := need(auth.ReadInvitation(g.Invitation(who)))
	issued := need(g.Registry.IssueToken(t.Context(), &api.IssueTokenRequest{Role: who.Role, Name: who.Name, Site: who.Site}))
	invitation.Token, invitation.Matchmakers = issued.Token, []string{matchmaker}
	return need(auth.FormatInvitation(invitation))
}

func TestANewTokenBringsBackAnOldFolder(t *testing.T) {
	g := nodetest.New(t, nil)
	store := &api.Node{Name: "store", Role: api.Role_ROLE_STORE, Site: "here"}
	start := func(dir, token string) *node.Node {
		n := need(node.Start(t.Context(), store.Role, node.Options{Dir: dir, Join: token, Listen: need(node.FreeAddresses(1))[0]}))
		t.Cleanup(n.Close)
		return n
	}
	serve := func(n *node.Node) (stop func()) {
		stop = g.Run(n, func(ctx context.Context) error { return n.Serve(ctx) })
		waittest.Until(t, "it is listed", func() bool {
			listed := g.Directory().Node(store.Name)
			return listed.GetAddress() == n.Address && listed.GetSite() == store.Site
		})
		return stop
	}
	old := g.Join(store, "")
	old.Close()
	spare := invite(t, g, store, g.Matchmaker.Address)
	first := need(g.Registry.ListTokens(t.Context(), new(api.ListTokensRequest))).Tokens[0].IssuedMs
	var present string
	waittest.Until(t, "a later token is issued", func() bool {
		present = invite(t, g, store, g.Matchmaker.Address)
		tokens := need(g.Registry.ListTokens(t.Context(), new(api.ListTokensRequest))).Tokens
		return tokens[len(tokens)-1].IssuedMs > first
	})
	disk := t.TempDir()
	need(0, folder.Mark(disk))
	successor := start(disk, present)
	stop := serve(successor)
	g.Settle()
	staysOut := func(token, which, cause string) {
		t.Helper()
		replaced := start(old.Dir, token)
		defer replaced.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := replaced.Serve(ctx); connect.CodeOf(err) != connect.CodePermissionDenied || !strings.Contains(err.Error(), cause) {
			t.Fatalf("with %s, a replaced server got %v", which, err)
		}
	}
	later := invite(t, g, store, g.Matchmaker.Address)
	staysOut(later, "a new token while its successor runs", "is running at")
	stop()
	staysOut(spare, "an earlier token than its successor's", "a later token")
	staysOut(present, "its successor's token", "issue a new one")

	// The old disk is put into the successor's machine.
	back := need(node.Start(t.Context(), store.Role, node.Options{Dir: old.Dir, Join: present, Listen: successor.Address}))
	stop = serve(back)
	g.Settle(back)
	stop()
	store.Site = "there"
	moved := start(old.Dir, invite(t, g, store, g.Matchmaker.Address))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := moved.Serve(ctx)
	if listed := g.Directory().Node(store.Name); !errors.Is(err, node.ErrChanged) || listed.GetAddress() != moved.Address || listed.GetSite() != store.Site {
		t.Fatalf("given another site, it is listed as %v, and ended with %v", listed, err)
	}
	moved.Close()

	again := start(old.Dir, invite(t, g, &api.Node{Name: store.Name, Role: store.Role}, g.Matchmaker.Address))
	serve(again)
	if err := g.Registry.AwaitFresh(t.Context(), time.Now()); err != nil || g.Directory().Node(store.Name).GetSite() != store.Site {
		t.Errorf("a spare token that names no site left %v: %v", g.Directory().Node(store.Name), err)
	}
}

func TestAnEmptiedMatchmakerFindsThoseThatCallIt(t *testing.T) {
	g := nodetest.New(t, nil)
	who, addresses := &api.Node{Name: "member", Role: api.Role_ROLE_MATCHMAKER}, need(node.FreeAddresses(2))
	o := node.Options{Dir: t.TempDir(), Join: invite(t, g, who, addresses[0]), Listen: addresses[1]}
	started := make(chan error, 1)
	go func() {
		n, err := node.Start(t.Context(), who.Role, o)
		if err == nil {
			n.Close()
		}
		started <- err
	}()
	peer := tls.Dialer{Config: g.Matchmaker.Dialer.TLS(who.Role)}
	g.Matchmaker.Introduce(peer.Config)
	waittest.Until(t, "it joins", func() bool {
		if conn, err := peer.DialContext(t.Context(), "tcp", o.Listen); err == nil {
			conn.Close()
		}
		return len(started) > 0
	})
	if err := <-started; err != nil {
		t.Error(err)
	}
}

func TestAMatchmakersCertificateNamesTheHostThatItListensOn(t *testing.T) {
	g := nodetest.New(t, nil)
	for role, want := range map[api.Role]bool{api.Role_ROLE_MATCHMAKER: true, api.Role_ROLE_STORE: false} {
		n := g.Join(&api.Node{Name: role.Word() + "-1", Role: role, Address: fmt.Sprint("localhost:", nodetest.FreePorts(t, 1))}, "")
		if err := need(n.TLS().GetCertificate(nil)).Leaf.VerifyHostname("localhost"); (err == nil) != want {
			t.Errorf("a %s: %v", role.Word(), err)
		}
	}
}

// Whoever answers may have a wrong clock, by which it dates the certificate.
func TestAMatchmakerThatHasTheKeysKeepsItsCertificate(t *testing.T) {
	g := nodetest.New(t, nil)
	who := &api.Node{Name: "member", Role: api.Role_ROLE_MATCHMAKER}
	n := need(node.Start(t.Context(), who.Role, node.Options{Dir: t.TempDir(), Join: g.Invitation(who), Listen: need(node.FreeAddresses(1))[0]}))
	defer n.Close()
	before := need(n.TLS().GetCertificate(nil)).Leaf
	n.AskForKeys(t.Context())
	if !need(n.TLS().GetCertificate(nil)).Leaf.Equal(before) {
		t.Error("it took a new certificate")
	}
}
