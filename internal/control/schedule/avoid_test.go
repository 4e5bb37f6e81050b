package schedule

import "testing"

func TestAJobGoesBackToWhereItRanOutOfTimeRatherThanWhereItFailed(t *testing.T) {
	for _, hosts := range [][]string{{"a/x", "a/y", "a/z"}, {"a/x", "a/x", "a/x"}} {
		eachPolicy(t, func(t *testing.T, g *rig) {
			bad := g.join(Machine{Region: "a", Cores: 8, Place: Place{Host: hosts[0]}})
			good := g.join(Machine{Region: "a", Cores: 1, Place: Place{Host: hosts[1]}})
			failed := Job{Avoid: []Place{g.state.Pilots[good].Machine.Place, g.state.Pilots[bad].Machine.Place}, Outgrew: 1}
			g.expect([2]uint64{g.submit(Task{User: "u"}, failed), good})
			g.finish(1)
			fresh := g.join(Machine{Region: "a", Cores: 1, Place: Place{Host: hosts[2]}})
			g.expect([2]uint64{g.submit(Task{User: "u"}, failed, failed), fresh})
		})
	}
}
