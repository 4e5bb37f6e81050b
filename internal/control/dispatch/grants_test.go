package dispatch_test

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/dial"
)

func TestARelaySpeaksOnlyForPilotsThatALeaderHasLetIn(t *testing.T) {
	g := start(t, nil)
	task, p := g.submit(1), g.pilot("p")
	report := g.success(p.take())
	push := func(session *api.Claims, report *api.Report) {
		ask := &api.Ask{Pilot: session, Request: p.request(&api.SyncRequest{Reports: []*api.Report{report}, Leaving: true})}
		must(api.NewDispatchClient(g.relay.Control, dial.MatchmakerURL).Push(t.Context(), &api.PushRequest{Asks: []*api.Ask{ask}}))
	}
	madeUp := g.Session("another", "r0")
	madeUp.Name = "p"
	push(madeUp, &api.Report{Id: report.GetId(), Outcome: api.Outcome_OUTCOME_FAILED})
	push(g.Session("p", "r0"), report)
	g.eventually("the job commits, as the pilot's own report says", func() bool { return g.job(task).State == queue.Committed })
}

func TestACacheIsOrderedAnewOnceTheKeyOfItsOrdersIsRetired(t *testing.T) {
	g := start(t, nil)
	g.register("a")
	c := &teller{g: g, client: g.cache()}
	c.snapshot()
	must(g.Registry.RotateKey(t.Context(), &api.RotateKeyRequest{}))
	g.Settle()
	if c.tell(&api.TellRequest{}).GetNeedSnapshot() {
		t.Error("it starts again while the old key is good")
	}
	g.eventually("the key is retired", func() bool {
		_, err := g.Registry.RotateKey(t.Context(), &api.RotateKeyRequest{Retire: true})
		return err == nil
	})
	g.eventually("it starts again", func() bool { return c.tell(&api.TellRequest{}).GetNeedSnapshot() })
}
