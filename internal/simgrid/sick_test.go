package simgrid

import (
	"testing"

	"example.org/tess/api"
)

// The jobs cannot save, nothing has shown the machine's speed when they start, and no slot is idle until they would have ended there.
func TestJobsOnASickMachineAreRacedOnABusyGrid(t *testing.T) {
	simulate(t, 1, func(g *grid) {
		const pilots, slots = 3, 4
		g.build(shape{matchmakers: 3, origins: 1, regions: 1, pilots: pilots, slots: slots})
		g.sick = g.all("pilot")[0].Name
		u := g.newUser("user")
		long := u.submit(&api.TaskSpec{Program: making("whose", 180), Count: pilots * slots})
		g.awaitStarts(lease, pilots*slots)
		u.submit(&api.TaskSpec{Program: making("whose", 50), Count: 260})
		g.within(20*lease, "the jobs that would take 30 leases end", func() { u.finish(long) })
	})
}
