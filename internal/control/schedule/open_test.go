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
