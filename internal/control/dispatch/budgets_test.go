package dispatch

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule"
)

type noSupply struct{ supplyScheduler }

func (noSupply) SetSupply(string, schedule.Machine, int) {}

func TestASilentFactoryKeepsItsPartOfABudgetForAWhile(t *testing.T) {
	ss := &sites{generation: &generation{dir: new(api.Directory), settings: &api.Settings{LeaseS: 60}}, sched: noSupply{}, byName: map[string]*site{}}
	shared := purse{ss, &api.Budget{Sites: []string{"s"}, PerHour: new(5.0)}}
	ss.get("s").factories["f"] = &factory{until: 1, stake: stake{&api.Holding{Cores: 1, PerHour: 1}, schedule.Bid{Cores: 1, PerHour: 1}, 2}}
	for _, c := range []struct{ now, left float64 }{{0, 2}, {2, 2}, {ss.lease(), 2}, {2 + stakeLeases*ss.lease(), 5}} {
		ss.now = c.now
		if ss.sweep(); shared.left(0).PerHour != c.left {
			t.Errorf("after %v s, %v is left", c.now, shared.left(0))
		}
	}
}

func TestPilotsKeepTheirPriceAfterTheirFactoryIsForgotten(t *testing.T) {
	ss := &sites{generation: &generation{dir: new(api.Directory), settings: &api.Settings{LeaseS: 60}}, sched: noSupply{}, byName: map[string]*site{}}
	shared := purse{ss, &api.Budget{Sites: []string{"dear"}, PerHour: new(20.0)}}
	ss.get("dear").factories["f"] = &factory{until: 1, stake: stake{&api.Holding{Cores: 2, PerHour: 18}, schedule.Bid{Cores: 1, PerHour: 9}, 0}}
	ss.now = 2 + stakeLeases*ss.lease()
	ss.sweep()
	ss.get("dear").tally.cores = 2
	if left := shared.left(0); left.PerHour != 2 {
		t.Errorf("%v is left", left)
	}
}
