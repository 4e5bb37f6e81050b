package schedule

import "testing"

func TestSmallTasksThatOutlastTheirForecastsStopGoingFirst(t *testing.T) {
	g := newRig(t, Config{})
	g.join(Machine{Resources: Resources{Cores: 16}, Region: "a"})
	busy := g.submit(Task{User: "carol"}, many(10_000, Job{Estimate: 20})...)
	g.match()
	for range 50 {
		g.submit(Task{User: "bob"}, many(20, Job{Estimate: 0.01})...)
	}
	alices := g.submit(Task{User: "alice"}, many(21, Job{Estimate: 0.01})...)
	g.match()
	g.CloseTask(busy)
	for range 6 {
		for _, b := range g.match() {
			if b.ID.Task == alices {
				return
			}
		}
		g.Advance(g.state.Now + 100)
		for len(g.running) > 0 {
			g.finish(100)
		}
	}
	t.Error("alice got no slot while 80 of bob's jobs ran")
}
