package schedule

import "testing"

func TestAnOutputOnItsWayHoldsOnlyItsOwnDisk(t *testing.T) {
	g := newRig(t, Config{})
	pilot := g.join(Machine{Region: "a", Resources: Resources{Cores: 4, Memory: 4 * gib, Disk: 10 * gib}})
	task := g.submit(Task{User: "u"}, many(5, Job{Needs: Needs{Resources: Resources{Cores: 1, Disk: 10*gib - 1000}}})...)
	one := [2]uint64{task, pilot}
	g.expect(one)
	for range 2 { // pilots repeat themselves
		g.Storing(g.running[0].ID, 600)
	}
	g.expect(one)
	g.Storing(g.running[1].ID, 600)
	g.expect()
	g.finish(1)
	g.finish(1)
	g.expect(one)
}
