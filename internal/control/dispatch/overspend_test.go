package dispatch

import (
	"testing"

	"example.org/tess/api"
)

func budgeted(b *api.Budget) purse {
	dir := &api.Directory{Layout: &api.Layout{Budgets: []*api.Budget{b}}}
	return purse{&sites{generation: &generation{dir: dir, settings: &api.Settings{LeaseS: 60}}, sched: noSupply{}, byName: map[string]*site{}}, b}
}

func (p purse) arrival(site string, perHour *float64) *pilot {
	return &pilot{name: "f-1", site: p.get(site), request: &api.SyncRequest{Machine: &api.Machine{Total: &api.Resources{Cores: 1}, PerHour: perHour}}}
}

func TestAPilotThatOutlivesItsFactorysStakeJoinsOnlyWithinTheBudget(t *testing.T) {
	for name, budget := range map[string]*api.Budget{"money": {PerHour: new(5.0)}, "cores": {MaxCores: new(uint32(5))}} {
		budget.Sites = []string{"silent", "other"}
		shared := budgeted(budget)
		expect := func(when string, p *pilot, leaves bool) {
			if shared.overdraws(p) != leaves {
				t.Errorf("%s, %s: the pilot leaves: %v", name, when, !leaves)
			}
		}
		held := &api.Holding{Cores: 4, PerHour: 4}
		shared.get("other").factories["g"] = &factory{stake: stake{holding: held}}
		late := shared.arrival("silent", new(1.0))
		expect("with room for it", late, false)
		held.Cores, held.PerHour = 5, 5
		expect("when the others have taken all", late, true)
		expect("at a site with no budget", shared.arrival("free", new(1.0)), false)
		expect("if it was started by hand", shared.arrival("silent", nil), false)
		shared.get("silent").silent["f"] = &factory{}
		expect("while its factory's stake stands", late, false)
		shared.get("silent").factories["f"] = &factory{stake: stake{holding: &api.Holding{Cores: 1, PerHour: 1}}}
		expect("once its factory is back, and the others have taken all", late, true)
	}
}

func TestANewLeaderPricesThePilotsOfAStoppedFactory(t *testing.T) {
	shared := budgeted(&api.Budget{Sites: []string{"dear"}, PerHour: new(20.0)})
	for range 2 {
		if !shared.admit(shared.arrival("dear", new(9.0))) {
			t.Fatal("a pilot within the budget must leave")
		}
	}
	if left := shared.left(0); left.PerHour != 2 {
		t.Errorf("%v is left", left)
	}
}

func TestANewLeaderKeepsPilotsOfTwoPricesThatAreWithinTheBudget(t *testing.T) {
	shared := budgeted(&api.Budget{Sites: []string{"s"}, PerHour: new(20.0)})
	for i, price := range []float64{10, 1, 1, 1, 1, 7} {
		if leaves := !shared.admit(shared.arrival("s", &price)); leaves != (i == 5) {
			t.Errorf("pilot %d leaves: %v", i, leaves)
		}
	}
}

// admit counts a pilot as the leader does, unless it must leave.
func (p purse) admit(arrival *pilot) bool {
	if p.overdraws(arrival) {
		return false
	}
	arrival.enrolled = true
	new(reconciler).recount(arrival)
	return true
}
