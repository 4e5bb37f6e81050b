package schedule

import (
	"testing"

	"example.org/tess/internal/platform/bugtest"
)

func TestSeveralTasksSoftwareFitsAPilotsDiskTogether(t *testing.T) {
	g := newRig(t, Config{})
	g.join(Machine{Resources: Resources{Cores: 4, Disk: 10 * gib}, Region: "a"})
	for _, user := range []string{"a", "b", "c", "d"} {
		g.submit(Task{User: user, Software: 8 * gib}, Job{Needs: Needs{Resources: Resources{Disk: gib}}})
	}
	bound := g.match()
	bugtest.Shows(t, len(bound) > 1, "3612: each task's software is compared with the disk by itself", len(bound))
}

func TestAForkIsTakenUpWhereNoSecondSlotComesFree(t *testing.T) {
	g := uneven{rig: newRig(t, Config{})}
	g.join(Machine{Region: "r", Resources: Resources{Cores: 1}})
	g.submit(Task{User: "ada"}, Job{Estimate: 3600, Saves: true, Fork: 600})
	g.match()
	all := g.remedies(30)
	bugtest.Shows(t, len(all.Races)+len(all.Moves)+len(g.Claims(nextAttempt)) == 0, "4431: with one slot, the save that may be further on is dropped", all)
}
