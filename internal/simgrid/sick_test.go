package simgrid

import (
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/simgrid/simnet"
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

// The files have no checksums, so their first reads wait for the far origin's copies.
func TestAnOriginThatIsSecondsAwayStillHasItsSay(t *testing.T) {
	simulate(t, 1, func(g *grid) {
		g.build(shape{matchmakers: 3, origins: 2, regions: 1, pilots: 1, slots: 4})
		g.shape(&g.all("origin")[1].links, simnet.Link{Delay: 2 * time.Second})
		g.within(3*lease, "the jobs end", func() { g.newUser("user").sumNew(4, 1000) })
	})
}
