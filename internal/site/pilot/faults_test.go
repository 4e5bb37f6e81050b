package pilot_test

import (
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
)

// checkEach checks that every job of a task printed its own number, and ended as said.
func checkEach(t *testing.T, g *gridtest.Grid, task string, jobs int, want func(outcomes string) bool) {
	t.Helper()
	g.Run("wait", task, "--timeout", "2m")
	g.Run("get", task, task)
	for job := range jobs {
		got, _ := os.ReadFile(g.Work + "/" + task + "/" + strconv.Itoa(job) + "/stdout")
		if how := outcomes(attempts(t, g, task, uint32(job))); string(got) != strconv.Itoa(job)+"\n" || !want(how) {
			t.Errorf("job %d printed %q after %s", job, got, how)
		}
	}
}

func once(outcomes string) bool { return outcomes == "SUCCEEDED" }

func TestLostRepliesRunNoJobTwice(t *testing.T) {
	t.Parallel()
	g := startGrid(t, 0)
	var mu sync.Mutex
	var broken atomic.Int64
	random := rand.New(rand.NewPCG(1, 2))
	cut := func() bool {
		mu.Lock()
		defer mu.Unlock()
		lose := random.IntN(20) == 0
		if lose {
			broken.Add(1)
		}
		return lose
	}
	startPilot(t, g, "lossy", "--proxy", g.LossyProxy(func() func() bool { return cut }))
	checkEach(t, g, g.Run("submit", "--count", "200", "--", "echo", "{job}"), 200, once)
	if broken.Load() < 20 {
		t.Errorf("only %d replies were lost", broken.Load())
	}
}

func TestFrozenRelayCostsNoLease(t *testing.T) {
	t.Parallel()
	g := startGrid(t, 2)
	for _, relay := range []string{"r0-relay-0", "r0-relay-1"} {
		// The jobs outlast a lease, so they are lost unless their pilots renew elsewhere.
		g.Signal(relay, syscall.SIGSTOP)
		checkEach(t, g, g.Run("submit", "--count", "8", "--", "sh", "-c", "sleep 7; echo {job}"), 8, once)
		g.Signal(relay, syscall.SIGCONT)
	}
}

func TestRegionThatIsCutOffKeepsItsWork(t *testing.T) {
	t.Parallel()
	g := startGrid(t, 2)
	mark := "807.00" + strconv.Itoa(os.Getpid())
	task := g.Run("submit", "--count", "8", "--", "sh", "-c", "trap : WINCH; sleep "+mark+" & wait; echo {job}")
	g.Eventually("all jobs run", func() bool { return len(sleepers(mark)) == 8 })
	g.Kill("r0-relay-0")
	g.Kill("r0-relay-1")
	// The outage lasts a lease and a half, and the jobs end a third of the way through it.
	time.Sleep(3 * time.Second)
	for _, id := range sleepers(mark) {
		shell, err := syscall.Getpgid(id)
		must(t, err)
		must(t, syscall.Kill(shell, syscall.SIGWINCH)) // most other signals would spoil the run
	}
	time.Sleep(6 * time.Second)
	must(t, g.Start("r0-relay-1"))
	checkEach(t, g, task, 8, once)
}

func TestMachineThatFailsEveryJobBesideTheDataFailsNoTask(t *testing.T) {
	t.Parallel()
	software := t.TempDir()
	must(t, os.WriteFile(software+"/lib", nil, 0o644))
	shape := gridtest.Small()
	shape.Regions, shape.Pilots = 2, 0
	g := gridtest.Start(t, shape)
	for i := range 20 {
		g.Write(g.Archive, "d/"+strconv.Itoa(i), make([]byte, 1<<20))
	}
	g.Run("dataset", "add", "d", "d")
	startPilot(t, g, "bad", "--slots", "8")
	g.Run("submit", "--wait", "--dataset", "d", "--", "true") // which brings the files to its region
	startPilot(t, g, "good", "--slots", "1", "--mount", software, "--join", "@"+localgrid.TokenPath(g.Dir, api.Role_ROLE_SITE, "r1-s0"))
	awaitPilots(t, g, 1, 1)
	task := g.Run("submit", "--dataset", "d", "--", "sh", "-c", "cat "+software+"/lib {inputs} >/dev/null && sleep 0.1 && echo {job}")
	checkEach(t, g, task, 20, func(string) bool { return true })
}

func awaitPilots(t *testing.T, g *gridtest.Grid, region int, pilots uint32) {
	g.Eventually("the pilots have joined", func() bool {
		state, err := g.Admin.Overview.Grid(t.Context(), &api.GridRequest{})
		return err == nil && state.GetRegions()[region].GetPilots() == pilots
	})
}

func TestMachineThatFailsEveryJobFailsNoTask(t *testing.T) {
	t.Parallel()
	// Jobs need a file that only the good machine shows.
	software := t.TempDir()
	must(t, os.WriteFile(software+"/lib", nil, 0o644))
	g := startGrid(t, 1, software)
	startPilot(t, g, "bad")
	awaitPilots(t, g, 0, 2)
	task := g.Run("submit", "--count", "100", "--", "sh", "-c", "cat "+software+"/lib && sleep 0.1 && echo {job}")
	checkEach(t, g, task, 100, func(string) bool { return true })
}
