package matchmaker

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/syntax/units"
)

func TestEachTroubleTripsItsCheck(t *testing.T) {
	now := time.Now()
	const store, cache, relay = 0, 1, 3
	for name, c := range map[string]struct {
		damage func(*api.GridState, *replica.Status)
		want   []check
	}{
		"healthy":        {func(*api.GridState, *replica.Status) {}, nil},
		"one cache down": {func(s *api.GridState, _ *replica.Status) { s.Nodes[cache].Up = false }, nil},
		"only relay":     {func(s *api.GridState, _ *replica.Status) { s.Nodes[relay].Up = false }, []check{checkServer}},
		"voter down":     {func(_ *api.GridState, g *replica.Status) { g.Members[0].Healthy = false }, []check{checkQuorum}},
		"one vote of many": {func(s *api.GridState, _ *replica.Status) {
			s.Nodes = append(s.Nodes, &api.NodeState{Node: &api.Node{Role: api.Role_ROLE_MATCHMAKER}})
		}, []check{checkVote}},
		"store down":  {func(s *api.GridState, _ *replica.Status) { s.Nodes[store].Up = false }, []check{checkSingleCopy}},
		"one copy":    {func(s *api.GridState, _ *replica.Status) { s.Nodes[store].Status.SingleCopies = 1 }, []check{checkSingleCopy}},
		"nearly full": {func(s *api.GridState, _ *replica.Status) { s.Nodes[store].Status.UsedBytes = 950 }, []check{checkStoreSpace}},
		"stuck":       {func(s *api.GridState, _ *replica.Status) { s.Problems = []string{"x"} }, []check{checkNoCommits}},
		"site":        {func(s *api.GridState, _ *replica.Status) { s.Sites[0].Problem = "x" }, []check{checkSite}},
		"certificate": {func(s *api.GridState, _ *replica.Status) {
			s.Nodes[cache].Status.CertificateExpiresMs = now.Add(units.Day).UnixMilli()
		}, []check{checkCertificate}},
	} {
		state := &api.GridState{Sites: []*api.SiteState{{Name: "s"}}}
		for _, role := range []string{"store", "cache", "cache", "relay"} {
			status := &api.NodeStatus{UsedBytes: 50, FreeBytes: 50, CertificateExpiresMs: now.Add(60 * units.Day).UnixMilli()}
			state.Nodes = append(state.Nodes, &api.NodeState{Node: &api.Node{Role: api.ParseRole(role)}, Up: true, Status: status})
		}
		group := replica.Status{Members: slices.Repeat([]replica.Member{{Voter: true, Healthy: true}}, 3)}
		c.damage(state, &group)
		var got []check
		for _, p := range findProblems(state, evidence{group: group, audit: &audit{}}, now) {
			got = append(got, p.check)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestAGridWithOneStoreFailsTheCheck(t *testing.T) {
	for stores, want := range []int{0, 1, 0} {
		found := evidence{stores: storePoll{stores: make([]*api.Node, stores)}}
		if got := found.furtherCopies(); len(got) != want {
			t.Errorf("with %d stores the problems are %v", stores, got)
		}
	}
}

func TestEachCheckHasAnAlert(t *testing.T) {
	rules, err := os.ReadFile("../../../deploy/alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range checks() {
		if !strings.Contains(string(rules), fmt.Sprintf("tess_grid_problems{check=%q}", c)) {
			t.Errorf("no alert for %s", c)
		}
	}
}

func TestASiteThatLendsNeedsACacheAndARelayThatStays(t *testing.T) {
	const cache, relay = 0, 1
	for name, c := range map[string]struct {
		change func(*api.GridState)
		want   int
	}{
		"served":             {func(*api.GridState) {}, 0},
		"last cache drains":  {func(s *api.GridState) { s.Nodes[cache].Node.Draining = true }, 0},
		"cache is elsewhere": {func(s *api.GridState) { s.Nodes[cache].Node.Region = "us" }, 1},
		"last relay drains":  {func(s *api.GridState) { s.Nodes[relay].Node.Draining = true }, 1},
		"site drains too":    {func(s *api.GridState) { s.Nodes[relay].Node.Draining, s.Sites[0].Draining = true, true }, 0},
		"a drained site's job runs": {func(s *api.GridState) {
			s.Nodes[relay].Node.Draining, s.Sites[0].Draining, s.Sites[0].BusyPilots = true, true, map[string]uint32{"eu": 1}
		}, 1},
		"a moved site's job runs": {func(s *api.GridState) {
			s.Nodes = append(s.Nodes, &api.NodeState{Node: &api.Node{Name: "far", Role: api.Role_ROLE_RELAY, Region: "us", Draining: true}, Up: true})
			s.Sites[0].BusyPilots = map[string]uint32{"us": 1}
		}, 1},
		"a drained site's job keeps its relay": {func(s *api.GridState) { s.Sites[0].Draining, s.Sites[0].BusyPilots = true, map[string]uint32{"eu": 1} }, 0},
		"no pilots":                            {func(s *api.GridState) { s.Nodes, s.Sites[0].Pilots = nil, 0 }, 0},
		"one of two drains": {func(s *api.GridState) {
			s.Nodes = append(s.Nodes, &api.NodeState{Node: &api.Node{Role: api.Role_ROLE_RELAY, Region: "eu", Draining: true}})
		}, 0},
	} {
		state := &api.GridState{Sites: []*api.SiteState{{Name: "s", Region: "eu", Pilots: 1}}}
		for _, role := range []api.Role{api.Role_ROLE_CACHE, api.Role_ROLE_RELAY} {
			state.Nodes = append(state.Nodes, &api.NodeState{Node: &api.Node{Name: role.Word(), Role: role, Region: "eu"}, Up: true})
		}
		c.change(state)
		group := replica.Status{Members: slices.Repeat([]replica.Member{{Voter: true, Healthy: true}}, 3)}
		if got := findProblems(state, evidence{group: group, audit: &audit{}}, time.Now()); len(got) != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
