package schedule

import "testing"

func TestSmallTasksThatOutlastTheirForecastsStopGoingFirst(t *testing.T) {
	g := newRig(t, Config{})
	g.join(Machine{Resources: Resources{Cores: 16}, Region: "a"})
	for range 50 {
		g.submit(Task{User: "bob"}, many(20, Job{Estimate: 0.01})...)
	}
	alices := g.submit(Task{User: "alice"}, many(10_000, Job{Estimate: 20})...)
	for range 5 {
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
