package simgrid

import (
	"slices"
	"testing"
	"time"

	"example.org/tess/api"
)

func (g *grid) in(region, role string) []*machine {
	return slices.DeleteFunc(g.all(role), func(m *machine) bool { return m.Region != region })
}

func (g *grid) cutOff(region string) {
	g.net.Cut(func(from, to string) bool { return (g.named[from].Region == region) != (g.named[to].Region == region) })
}

// ranOnce checks that no job of a task has had a second attempt.
func (u *user) ranOnce(task uint64) {
	for _, job := range u.jobs(task) {
		if len(job.GetAttempts()) != 1 {
			u.failf("job %d has had the attempts %v", job.GetJob(), job.GetAttempts())
		}
	}
}

// Bug 7403. The other region has room for all the jobs.
func TestLivingJobsOutlastRelaysThatRestartAsACutEnds(t *testing.T) {
	simulate(t, 1, func(g *grid) {
		const pilots, slots = 6, 16
		g.build(shape{matchmakers: 3, origins: 1, regions: 2, pilots: pilots, slots: slots})
		u, others := g.newUser("user"), g.in("r1", "pilot")
		g.kill(others...)
		time.Sleep(lease)
		long := u.submit(&api.TaskSpec{Count: pilots * slots, Program: making("whose", 100_000), Needs: &api.Needs{EstimateS: 20_000}})
		g.awaitStarts(lease, pilots*slots)
		for _, m := range others {
			g.start(m)
		}
		time.Sleep(lease / 4)
		g.cutOff("r0")
		time.Sleep(6 * lease)
		u.ranOnce(long)
		g.kill(g.in("r0", "relay")...)
		for _, m := range g.in("r0", "relay") {
			g.start(m)
		}
		g.net.Cut(nil)
		time.Sleep(4 * lease)
		u.ranOnce(long)
		u.losesNone(long)
	})
}

// Bug 7402. The leader refuses ledgers until it has stores.
func TestParkedOutputsOutlastTheirPilotsThoughTheStoresReturnLast(t *testing.T) {
	simulate(t, 1, func(g *grid) {
		const slots = 4
		g.build(shape{matchmakers: 3, origins: 1, regions: 1, pilots: 2, slots: slots})
		u, busy, idle := g.newUser("user"), g.all("pilot")[0], g.all("pilot")[1]
		g.kill(idle)
		time.Sleep(lease)
		task := u.submit(&api.TaskSpec{Count: slots, Program: making("whose", 30)})
		g.awaitStarts(lease, slots)
		g.start(idle)
		time.Sleep(lease / 6)
		g.kill(slices.Concat(g.all("matchmaker"), g.all("store"))...)
		time.Sleep(3 * lease)
		g.kill(busy)
		for _, m := range g.all("matchmaker") {
			g.start(m)
		}
		time.Sleep(7 * lease)
		for _, m := range g.all("store") {
			g.start(m)
		}
		g.within(2*lease, "the jobs have committed", func() { u.finish(task) })
		u.ranOnce(task)
	})
}

// Its pilots and one relay are gone for good.
func TestTheJobsOfPilotsThatDiedInACutRunAgainAfterIt(t *testing.T) {
	simulate(t, 1, func(g *grid) {
		const slots = 4
		g.build(shape{matchmakers: 3, origins: 1, regions: 1, pilots: 2, slots: slots})
		u := g.newUser("user")
		u.submit(&api.TaskSpec{Count: 2 * slots, Program: making("whose", 100_000)})
		g.awaitStarts(lease, 2*slots)
		time.Sleep(lease / 4)
		g.cutOff("r0")
		g.kill(append(g.all("pilot"), g.all("relay")[0])...)
		time.Sleep(6 * lease)
		g.net.Cut(nil)
		for _, m := range g.all("pilot") {
			g.start(m)
		}
		g.awaitStarts(3*lease/2, 4*slots)
	})
}
