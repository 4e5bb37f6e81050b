package schedule

import "testing"

func TestAJobThatMayDoWithLessDiskGetsAllOfTheLargestMachines(t *testing.T) {
	for least, want := range map[int64]int64{25 * gib: 50 * gib, 51 * gib: 0, 0: 0} {
		g := newRig(t, Config{})
		g.join(Machine{Region: "a", Resources: Resources{Cores: 1, Disk: 30 * gib}})
		g.join(Machine{Region: "a", Resources: Resources{Cores: 1, Disk: 50 * gib}})
		g.submit(Task{User: "u"}, Job{Needs: Needs{Resources: Resources{Disk: 56 * gib}}, LeastDisk: least})
		var got int64
		for range 5 {
			for _, b := range g.match() {
				got = b.Disk
			}
			g.Advance(g.state.Now + lease)
		}
		if got != want {
			t.Errorf("a job that may do with %d bytes gets %d, want %d", least, got, want)
		}
	}
}
