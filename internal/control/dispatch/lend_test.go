package dispatch_test

import (
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/stock"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/dial"
)

// handoutFor returns a real ticket's handout to a pilot whose site has a token, and the id of the relay's own token.
func (g *grid) handoutFor(siteToken string) (_ *api.Binding, relayToken string) {
	g.submit(1)
	p, stocks, ledger := g.pilot("p"), api.NewStocksClient(g.relay.Control, dial.MatchmakerURL), stock.Open(nil)
	busy := p.take()
	spec := &api.TaskSpec{Program: &api.Program{Command: []string{"true"}}, Needs: &api.Needs{Resources: &api.Resources{Cores: 1}, EstimateS: 600}}
	g.command(&queue.Command{Kind: &queue.Command_Submit{Submit: &queue.Submit{
		Info: &queue.Info{User: "ada", Spec: spec, Span: 90, Total: 90}, Seal: &queue.Seal{}, MaxQueued: 100, MaxQueuedPerUser: 100,
	}}})
	p.until("a ticket", holding(busy), func(*api.SyncResponse) bool {
		listed := must(stocks.List(g.t.Context(), &api.ListStockRequest{}))
		tickets := must(stocks.Fetch(g.t.Context(), ledger.Listed(listed))).GetTickets()
		relayToken, _, _ = strings.Cut(listed.GetSigner(), "/")
		return ledger.Add(tickets) && len(tickets) > 0
	})
	ask := &api.Ask{Pilot: &api.Claims{Id: siteToken, Site: "s0", Region: "r0"}, Request: p.request(nil)}
	ask.Request.Local = &api.Local{Alone: true, Keepers: []uint64{0}, Free: ask.GetRequest().GetMachine().GetTotal()}
	ledger.Hear(0, ask)
	return ledger.Hand(0, ask, stock.Post{Directory: g.Directory(), Random: func() uint64 { return 1 }, Lend: auth.Lend})[0], relayToken
}

func TestAHandoutsCapabilitiesEndWithItsSitesToken(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 6})
	b, _ := g.handoutFor("site")
	for audience, capability := range map[auth.Audience]string{auth.Store: b.GetOutputCapability(), auth.Data: b.GetCheckpointCapability()} {
		claims := must(g.Keyring().Verify(audience, capability))
		if !(&api.Directory{Revoked: []string{"site"}}).Refuses(claims) || (&api.Directory{Revoked: []string{"other"}}).Refuses(claims) {
			t.Errorf("%v does not end with the site's token alone", claims)
		}
		for _, altered := range []string{strings.TrimSuffix(capability, "~site"), strings.TrimSuffix(capability, "site"), capability + "2"} {
			if _, err := g.Keyring().Verify(audience, altered); err == nil {
				t.Errorf("%s is taken", altered)
			}
		}
	}
}

func TestAHandoutOutlastsItsRelaysToken(t *testing.T) {
	g := start(t, &api.Settings{LeaseS: 6})
	b, relayToken := g.handoutFor("site")
	claims := must(g.Keyring().Verify(auth.Store, b.GetOutputCapability()))
	bugtest.Shows(t, (&api.Directory{Revoked: []string{relayToken}}).Refuses(claims), "2500: a job cannot store its output once the relay that started it is removed", claims)
}
