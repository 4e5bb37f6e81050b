package schedule

import "testing"

func TestOnlyAFileThatIsNotOnTapeCountsAsStalled(t *testing.T) {
	for _, onTape := range []bool{false, true} {
		g, stalled := newRig(t, Config{Links: links()}), false
		g.hold("a")
		g.join(Machine{Resources: Resources{Cores: 1}, Region: "a"})
		g.submit(Task{User: "u"}, reading(1))
		for range 9 * lease {
			g.Advance(g.state.Now + 1)
			if g.match(); onTape {
				g.SetDelayed("a", []uint64{1})
			}
			stalled = stalled || g.FetchStalled()
		}
		if stalled == onTape {
			t.Errorf("on tape: %t, stalled: %t", onTape, stalled)
		}
	}
}
