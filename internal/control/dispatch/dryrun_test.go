package dispatch_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

func TestADryRunNeitherTakesNorGivesUpAPartOfABudget(t *testing.T) {
	g := start(t, nil)
	layout := proto.CloneOf(g.Directory().GetLayout())
	layout.Budgets = []*api.Budget{{Name: "cloud", Sites: []string{"s0"}, MaxCores: new(uint32(1))}}
	must(g.Registry.Apply(t.Context(), &api.ApplyRequest{Layout: layout}))
	g.Settle()
	g.submit(1)
	g.submit(1)
	mayStart := func(factory string, dryRun bool, lendable uint32) uint32 {
		return must(g.Offer(auth.WithCaller(t.Context(), &api.Claims{Site: "s0"}), &api.OfferRequest{
			Factory: factory, DryRun: dryRun, CycleS: 600, Lendable: lendable, Holding: &api.Holding{Startable: lendable},
			Machine: &api.Machine{Tags: api.BuildTags(), Total: &api.Resources{Cores: 1}},
		})).GetMayStart()
	}
	g.eventually("a dry run is told what it would get", func() bool { return mayStart("tried", true, 1) == 1 })
	if got := mayStart("running", false, 1); got != 1 {
		t.Fatalf("after another's dry run, a factory may start %d", got)
	}
	mayStart("running", true, 0)
	if got := mayStart("tried", false, 1); got != 0 {
		t.Errorf("after a dry run beside the factory that has the budget, another may start %d", got)
	}
}
