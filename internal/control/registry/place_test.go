package registry_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestASiteCacheMovesWithItsSite(t *testing.T) {
	g := nodetest.New(t, nil)
	put := func(region string) {
		_, err := g.Registry.Apply(t.Context(), &api.ApplyRequest{Layout: &api.Layout{
			Regions: []*api.Region{{Name: "r0"}, {Name: "r1"}}, Sites: []*api.Site{{Name: "lab", Region: region}},
		}})
		must(t, err)
	}
	put("r0")
	n := g.Join(&api.Node{Name: "cache", Role: api.Role_ROLE_SITE_CACHE, Site: "lab"}, "")
	put("r1")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if region := g.Directory().Node("cache").GetRegion(); region != "r1" {
		t.Errorf("it is listed in %s", region)
	} else if err := n.Serve(ctx); !errors.Is(err, node.ErrChanged) {
		t.Errorf("it went on in its old region, and ended with %v", err)
	}
}

func TestANewTokenForAStoreKeepsItsSiteUnlessItNamesAnother(t *testing.T) {
	g := nodetest.New(t, nil)
	g.Join(&api.Node{Name: "store", Role: api.Role_ROLE_STORE, Site: "lab"}, "")
	for given, want := range map[string]string{"": "lab", "annex": "annex"} {
		issued, err := g.Registry.IssueToken(t.Context(), &api.IssueTokenRequest{Role: api.Role_ROLE_STORE, Name: "store", Site: given})
		must(t, err)
		if claims, err := auth.Peek(issued.GetToken()); claims.GetSite() != want {
			t.Errorf("with --site %q it is at %q: %v", given, claims.GetSite(), err)
		}
	}
}
