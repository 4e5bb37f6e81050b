package retry

import (
	"testing"

	"example.org/tess/api"
)

func TestAJobWhoseOnlyMachineNeverStartsItFailsAtMaxWait(t *testing.T) {
	const day, maxWait = 86_400, 7 * 86_400
	for name, c := range map[string]struct {
		change func(first, second, live *api.Attempt)
		fails  bool
	}{
		"it never starts":         {func(_, _, _ *api.Attempt) {}, true},
		"it has time left":        {func(_, _, live *api.Attempt) { live.StartedMs = 6 * day * 1000 }, false},
		"the clock has jumped":    {func(first, _, live *api.Attempt) { first.EndedMs, live.StartedMs = 2*day*1000, 90*day*1000 }, false},
		"there is another host":   {func(_, second, _ *api.Attempt) { second.Host = "b" }, false},
		"it has run meanwhile":    {func(_, second, _ *api.Attempt) { second.Usage = &api.Usage{WallS: 60, CpuS: 50} }, false},
		"its first run took days": {func(first, _, _ *api.Attempt) { first.EndedMs = 2 * day * 1000 }, false},
	} {
		var all []*api.Attempt
		for i := range int64(5) {
			all = append(all, &api.Attempt{
				Id: &api.AttemptID{Attempt: uint32(i + 1)}, Host: "a", StartedMs: 2 * day * 1000 * i, EndedMs: 2 * day * 1000 * i,
				Outcome: api.Outcome_OUTCOME_SYSTEM_FAULT, Cause: api.Cause_CAUSE_MACHINE,
			})
		}
		c.change(all[0], all[1], all[4])
		r := Recast(&api.Report{Id: all[4].GetId()}, api.Cause_CAUSE_MACHINE, "a file system of this machine does not answer")
		if got := (&Past{Own: all, Job: all}).Outwaited(r, maxWait); !Doubtful(r) || (ruleOf(got).job == theJob) != c.fails {
			t.Errorf("%s: it logs %v", name, got)
		}
	}
}
