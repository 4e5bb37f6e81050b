package dispatch_test

import (
	"net/http"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/node"
)

// Bug 5643. After a long cut a relay's pulls get through, and all that it has to say waits behind other traffic.
func TestARegionIsNotBackAtItsFirstWord(t *testing.T) {
	const lease = time.Second
	pulls := &jam{procedures: []string{api.DispatchPullProcedure}}
	news := &jam{procedures: []string{api.DispatchPushProcedure, api.DispatchAliveProcedure, api.StocksReturnProcedure}}
	g := startBehind(t, &api.Settings{LeaseS: lease.Seconds()}, func(h http.Handler) http.Handler { return pulls.wrap(news.wrap(h)) })
	p := g.pilot("p")
	g.submit(1)
	b := p.take()
	work := func(leases time.Duration) {
		for end := time.Now().Add(leases * lease); time.Now().Before(end); time.Sleep(lease / 20) {
			p.sync(holding(b))
		}
	}
	work(1)
	pulls.on.Lock()
	news.on.Lock()
	work(7)
	pulls.on.Unlock()
	work(3)
	news.on.Unlock()
	p.succeed(b, "a", "b")
	g.expectCommitted(b.GetId().GetTask(), 1)
}

// A second relay says for ever that it has more of its ledger to return.
func TestARelayHoldsItsRegionsLeasesOnlyWhileItsLedgerCrosses(t *testing.T) {
	const lease = time.Second
	g := start(t, &api.Settings{LeaseS: lease.Seconds()})
	dead, idle := g.pilot("dead"), g.pilot("idle")
	g.submit(1)
	dead.sync(holding(dead.take()))
	var last *api.AliveResponse
	bound := func(returns bool) bool {
		last = must(api.NewDispatchClient(g.relay.Control, dial.MatchmakerURL).Alive(t.Context(), &api.AliveRequest{RelaySession: "slow", Owes: true, CompleteTo: last}))
		if returns {
			must(api.NewStocksClient(g.relay.Control, dial.MatchmakerURL).Return(t.Context(), &api.ReturnRequest{RelaySession: "slow"}))
		}
		return len(idle.sync(nil).GetBindings()) > 0
	}
	for end := time.Now().Add(7 * lease); time.Now().Before(end); {
		if bound(true) {
			t.Fatal("a job was bound again, though the ledger may have its report")
		}
	}
	g.eventually("it is bound again", func() bool { return bound(false) })
}

// Bug 8840. The region is heard all the time, through the relay that the harness runs.
func TestARelayThatFallsSilentIsRelievedOfItsOutputsWithinALease(t *testing.T) {
	const lease = 4 * time.Second
	g := start(t, &api.Settings{LeaseS: lease.Seconds()})
	second := g.Join(&api.Node{Name: "second", Role: api.Role_ROLE_RELAY, Region: "r0"}, "")
	parked := &api.Report{Id: g.stocked().GetId(), Outcome: api.Outcome_OUTCOME_SUCCEEDED, Parked: &api.Parked{}}
	carries := func(relay *node.Node) (carry, askAgain bool) {
		leader := api.NewDispatchClient(relay.Control, dial.MatchmakerURL)
		generation := must(leader.Alive(t.Context(), &api.AliveRequest{RelaySession: "run"})).GetGeneration()
		must(leader.Pull(t.Context(), &api.PullRequest{RelaySession: "run", Generation: generation, Line: 1}))
		req := &api.ReturnRequest{RelaySession: "run", Sightings: []*api.Sighting{{Report: parked, Incarnation: 99, Pilot: g.Session("gone", "r0")}}}
		resp := must(api.NewStocksClient(relay.Control, dial.MatchmakerURL).Return(t.Context(), req))
		return resp.GetVerdicts()[0] == api.ReturnResponse_VERDICT_CARRY, resp.GetAskAgain()
	}
	expect := func(when string, relay *node.Node, wantCarry, wantAsk bool) {
		if carry, askAgain := carries(relay); carry != wantCarry || askAgain != wantAsk {
			t.Errorf("%s, %s is to carry: %v, and to ask again: %v", when, relay.Name, carry, askAgain)
		}
	}
	expect("at first", g.relay, true, false)
	expect("while the carrier is heard", second, false, false)
	time.Sleep(3 * lease / 4)
	expect("after its silence", second, true, true)
	expect("after that", second, true, false)
	expect("when it is back", g.relay, false, false)
}
