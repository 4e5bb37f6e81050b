package dispatch

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/platform/bugtest"
)

func TestThePilotsOfALongSilentFactoryStillCountAgainstABudget(t *testing.T) {
	ss := &sites{generation: &generation{dir: new(api.Directory), settings: &api.Settings{LeaseS: 60}}, sched: noSupply{}, byName: map[string]*site{}}
	shared := purse{ss, &api.Budget{Sites: []string{"s"}, PerHour: new(5.0)}}
	yetToJoin := &api.Holding{Cores: 5, PerHour: 5}
	ss.get("s").factories["f"] = &factory{until: 1, stake: stake{yetToJoin, schedule.Bid{Cores: 1, PerHour: 1}, 0}}
	before := shared.left(0).PerHour
	for _, ss.now = range []float64{2, 2 + stakeLeases*ss.lease()} {
		ss.sweep()
	}
	after := shared.left(0).PerHour
	bugtest.Shows(t, before == 0 && after == 5, "3526: the whole budget can be spent a second time", []float64{before, after})
}

func TestANewLeaderPricesThePilotsOfAStoppedFactory(t *testing.T) {
	ss := &sites{generation: &generation{dir: new(api.Directory), settings: &api.Settings{LeaseS: 60}}, sched: noSupply{}, byName: map[string]*site{}}
	ss.get("dear").tally.cores = 2
	left := purse{ss, &api.Budget{Sites: []string{"dear"}, PerHour: new(20.0)}}.left(0)
	bugtest.Shows(t, left.PerHour == 20, "4049: a leader that has never heard their factory takes them to cost nothing", left)
}
