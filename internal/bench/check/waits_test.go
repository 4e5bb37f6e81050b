package check

import "testing"

func TestSettledWaitsLeaveOutAPilotsStartAndJobsKeptOffIt(t *testing.T) {
	late := func(st *story) { st.b.Attempts[0].BoundS = 1 } // so that job a, at 0.5 s, is the pilot's first
	for name, c := range map[string]struct {
		change func(*story)
		want   float64
	}{
		"the pilot has had a job": {func(*story) {}, 0.5},
		"it has not":              {late, 0},
		"the job cannot save":     {func(st *story) { st.s.Jobs[0].Checkpoints = false }, 0},
	} {
		st := newStory()
		c.change(st)
		if r := st.judge(); r.SlotWaitP99S != 0.5 || r.SettledWaitP99S != c.want {
			t.Errorf("%s: the wait is %g s and the settled one %g s, want 0.5 and %g", name, r.SlotWaitP99S, r.SettledWaitP99S, c.want)
		}
	}
}
