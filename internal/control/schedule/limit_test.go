package schedule

import "testing"

func TestALimitHoldsOneUserUntilItIsLifted(t *testing.T) {
	g := newRig(t, Config{})
	p := g.join(Machine{Resources: Resources{Cores: 8}, Region: "a"})
	g.Limit(map[string]int{"large": 0}) // before the scheduler has heard of them
	large, small := g.submit(Task{User: "large"}, many(3, Job{})...), g.submit(Task{User: "small"}, Job{})
	g.expect([2]uint64{small, p})
	g.Limit(map[string]int{"large": 1})
	g.expect([2]uint64{large, p})
	g.finish(1)
	g.finish(1)
	g.expect() // its one job has been used
	g.Limit(nil)
	g.expect([2]uint64{large, p}, [2]uint64{large, p})
}
