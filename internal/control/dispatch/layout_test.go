package dispatch_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

func (g *grid) changeLayout(edit func(*api.Layout)) {
	layout := proto.CloneOf(g.Directory().GetLayout())
	edit(layout)
	must(g.Registry.Apply(g.t.Context(), &api.ApplyRequest{Layout: layout}))
	g.Settle(g.relay)
}

func TestThePilotsOfARemovedSiteAreShownAsDraining(t *testing.T) {
	g := start(t, nil)
	g.changeLayout(func(l *api.Layout) { l.Sites = l.Sites[1:] })
	g.submit(1)
	g.pilot("p").until("the site is shown", nil, func(r *api.SyncResponse) bool {
		if len(r.Bindings) > 0 {
			t.Fatal("it got a job")
		}
		state, _ := g.Live(t.Context())
		return slices.ContainsFunc(state.GetSites(), func(s *api.SiteState) bool { return s.Name == "s0" && s.Draining && s.Pilots == 1 })
	})
}

func TestThePilotsOfAMovedSiteFinishAndAreDismissed(t *testing.T) {
	g := start(t, nil)
	task, p := g.submit(1), g.pilot("p")
	b := p.take()
	g.changeLayout(func(l *api.Layout) { l.Sites[0].Region = "r1" })
	p.succeed(b, "a", "b")
	g.expectCommitted(task, 1)
	p.until("it is dismissed", nil, (*api.SyncResponse).GetDismissed)
}
