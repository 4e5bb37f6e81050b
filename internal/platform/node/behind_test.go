package node_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

// withCertificate is a leader that gives every server one certificate.
type withCertificate struct {
	api.GridHandler
	certificate []byte
}

func (w withCertificate) Join(ctx context.Context, req *api.JoinRequest) (*api.Grant, error) {
	grant, err := w.GridHandler.Join(ctx, req)
	if err == nil {
		grant.Certificate = w.certificate
	}
	return grant, err
}

func TestAServerReportsThoughEachNewCertificateIsDueForRenewal(t *testing.T) {
	g := nodetest.New(t, nil)
	leader, behind := withCertificate{GridHandler: g.Registry}, time.Now().AddDate(0, 0, -35)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(behind))
		ca, _ := auth.NewCA() // Issue fails if either of these has
		_, public, _ := auth.NewKey()
		var err error
		if leader.certificate, err = ca.Issue(api.Role_ROLE_ORIGIN, "o", "127.0.0.1", public); err != nil {
			t.Fatal(err)
		}
	})
	n := g.Join(&api.Node{Name: "o", Role: api.Role_ROLE_ORIGIN}, "")
	reported := func(name string) func() bool {
		return func() bool {
			return slices.ContainsFunc(g.Registry.Nodes(), func(s *api.NodeState) bool { return s.Node.Name == name && s.Up })
		}
	}
	waittest.Until(t, "the matchmaker has joined, which the handler below refuses it", reported(g.Matchmaker.Name))
	_, handler := api.NewGridHandler(leader)
	g.Matchmaker.Handle(api.GridJoinProcedure, handler, auth.Control, api.Role_ROLE_ORIGIN)
	g.Run(n, func(ctx context.Context) error { return n.Serve(ctx) })
	waittest.Until(t, "its report", reported("o"))
}
