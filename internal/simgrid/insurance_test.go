package simgrid

import (
	"testing"
	"time"

	"example.org/tess/api"
)

// The long job cannot save, and has run for eight of its nine minutes when its site goes down. To start again would take over ten more.
func TestALongJobOutlivesItsSite(t *testing.T) {
	simulate(t, 1, func(g *grid) {
		const slots, short = 8, 60
		g.build(shape{matchmakers: 3, origins: 1, regions: 2, pilots: 2, slots: slots})
		u, began := g.newUser("user"), time.Now()
		long := u.submit(&api.TaskSpec{Program: making("whose", 9*60), Count: 1})
		g.awaitStarts(lease, 1)
		u.submit(&api.TaskSpec{Program: making("whose", short), Count: 3 * slots * 14 * 60 / short})
		site := u.jobs(long)[0].GetAttempts()[0].GetSite()
		var here, elsewhere []*machine
		for _, m := range g.all("pilot") {
			if m.Site == site {
				here = append(here, m)
			} else {
				elsewhere = append(elsewhere, m)
			}
		}
		time.Sleep(lease)
		g.kill(elsewhere[0]) // which shows that this grid loses machines
		time.Sleep(7 * lease)
		g.kill(here...)
		g.within(8*lease, "the long job ends", func() { u.finish(long) })
		g.note("the long job took %v", time.Since(began))
	})
}
