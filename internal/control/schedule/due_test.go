package schedule

import (
	"slices"
	"testing"
)

func TestADueJobMovesToARegionThatNearlyHoldsItOnceThatIsHeardFrom(t *testing.T) {
	for _, late := range []string{"pilot", "cache"} {
		t.Run(late, func(t *testing.T) {
			g := newRig(t, Config{Links: links()})
			g.hold("a")
			g.hold("b")
			g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
			var pilot uint64
			news := []func(){
				func() { g.hold("b", 1, 2, 3, 4, 5, 6, 7) },
				func() { pilot = g.join(Machine{Resources: Resources{Cores: 1}, Region: "b"}) },
			}
			if late == "cache" {
				slices.Reverse(news)
			}
			news[0]()
			task := g.submit(Task{User: "u"}, reading(1, 2, 3, 4, 5, 6, 7, 8))
			g.pass(2)
			if first := g.ordered("a"); len(first) != 1 {
				t.Fatalf("the first region ordered %v", first)
			}
			news[1]()
			g.hold("a", 1)
			g.pass(3)
			g.ordered("a")
			if got := g.ordered("b"); !slices.Equal(got, []uint64{8}) {
				t.Fatalf("the region that lacks one file ordered %v", got)
			}
			g.hold("b", 8)
			g.expect([2]uint64{task, pilot})
			g.audit()
		})
	}
}
