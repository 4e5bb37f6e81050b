package simgrid

import (
	"encoding/base64"
	"fmt"
	"os"
	"time"

	"testing"

	"example.org/tess/api"
)

// Each of these faults once outlasted its trigger. They keep the ratio of bytes to a link's rate that did it, on a small grid.

func heavyJobs(tag string, count, bytes int) (jobs []*api.JobSpec) {
	for i := range count {
		jobs = append(jobs, &api.JobSpec{Args: []string{base64.StdEncoding.EncodeToString([]byte(noise(fmt.Sprint(tag, i), bytes*3/4)))}})
	}
	return jobs
}

func (g *grid) awaitStarts(limit time.Duration, jobs int) {
	g.eventually(limit, "every slot has a job", func() error {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.seen["starts"] < jobs {
			return fmt.Errorf("%d of %d have started", g.seen["starts"], jobs)
		}
		return nil
	})
}

// The bindings are 12 MB, and a connection that loses 1% carries about 130 kB a second.
func TestABurstOfBindingsCrossesALossyLink(t *testing.T) {
	simulate(t, 1, func(g *grid) {
		const pilots, slots = 4, 48
		g.build(shape{matchmakers: 3, origins: 1, regions: 1, pilots: pilots, slots: slots})
		u, lossy := g.newUser("user"), farLink()
		lossy.Loss = 0.01
		g.shape(g.regions["r0"], lossy)
		time.Sleep(lease / 2)
		task := u.submit(&api.TaskSpec{Program: making("whose", 100_000), Jobs: heavyJobs("", pilots*slots, 64<<10)})
		g.awaitStarts(5*lease, pilots*slots)
		u.losesNone(task)
	})
}

// One relay restarts, and then large outputs fill a thin link for minutes. The pilots that run other jobs all live.
func TestLivingPilotsKeepTheirJobsOnAFullLink(t *testing.T) {
	simulate(t, 1, func(g *grid) {
		const pilots, slots, skims = 16, 16, 4
		g.build(shape{matchmakers: 3, origins: 1, regions: 1, pilots: pilots, slots: slots})
		u, thin := g.newUser("user"), farLink()
		long := u.submit(&api.TaskSpec{Program: making("whose", 100_000), Count: pilots*slots - skims})
		g.awaitStarts(lease, pilots*slots-skims)
		thin.Rate, thin.Queue, thin.Loss = 60e3, 2*time.Second, 0.002
		g.shape(g.regions["r0"], thin)
		relay := g.all("relay")[0]
		g.kill(relay)
		time.Sleep(lease / 4)
		g.start(relay)
		skim := u.submit(&api.TaskSpec{Program: making("fill", 1, "{job}", 12<<20), Count: skims})
		time.Sleep(4 * lease)
		g.shape(g.regions["r0"], farLink())
		g.within(3*lease, "the outputs have crossed", func() { u.finish(skim) })
		u.losesNone(skim)
		u.losesNone(long)
	})
}

// The log grows by more than is kept of it while the state crosses to the store, though the link has twice its rate.
func TestAReturningStoreCatchesUpWithAGrowingLog(t *testing.T) {
	if os.Getenv("TESS_SIM_SEEDS") == "" {
		t.Skip("it moves gigabytes; it runs with TESS_SIM_SEEDS")
	}
	simulate(t, 1, func(g *grid) {
		g.build(shape{matchmakers: 3, origins: 1, regions: 1})
		u, store := g.newUser("user"), g.all("store")[2]
		submit := func() uint64 {
			return u.submit(&api.TaskSpec{Program: making("whose", 1), Jobs: heavyJobs(u.fresh(""), 100, 50e3)})
		}
		churn := func(seconds int) { // adds 5 MB a second to the log, and nothing to the state
			for tick := time.Tick(time.Second); seconds > 0; seconds-- {
				task := submit()
				u.control(task, "cancel")
				u.control(task, "rm")
				<-tick
			}
		}
		for range 60 {
			submit()
		}
		thin := nearLink()
		thin.Rate = 10e6
		g.shape(&store.links, thin)
		g.kill(store)
		churn(30)
		g.start(store)
		churn(130)
		g.kill(g.all("store")[0])
		g.within(5*time.Second, "a submission is confirmed without another store", func() { submit() })
	})
}
