package e2e

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/syntax/units"
)

// A turnstile counts programs' starts, apart from what the grid says, and lets each go on when the test does.
type turnstile struct {
	// pass is a bash command that tells it $1, and waits.
	pass string

	mu     sync.Mutex
	came   map[string]int
	admits func(name string) bool
}

func newTurnstile(t *testing.T) *turnstile {
	l := must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = l.Close() })
	ts := &turnstile{came: map[string]int{}, admits: func(string) bool { return false }}
	ts.pass = "pass() { exec 3<>/dev/tcp/" + strings.Replace(l.Addr().String(), ":", "/", 1) + "; echo $1 >&3; read <&3; }; pass "
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go func() {
				defer conn.Close()
				line, _ := bufio.NewReader(conn).ReadString('\n')
				for first := 1; t.Context().Err() == nil && !ts.try(strings.TrimSpace(line), first); first = 0 {
					time.Sleep(20 * time.Millisecond)
				}
				_, _ = fmt.Fprintln(conn)
			}()
		}
	}()
	return ts
}

func (ts *turnstile) try(name string, arrivals int) bool {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.came[name] += arrivals
	return ts.admits(name)
}

func (ts *turnstile) admit(which func(name string) bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.admits = which
}

// count returns how many names have come, and those that have more than once.
func (ts *turnstile) count() (names int, again []string) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for name, times := range ts.came {
		if times > 1 {
			again = append(again, name)
		}
	}
	return len(ts.came), again
}

func (ts *turnstile) await(g *gridtest.Grid, names int) {
	g.Eventually(fmt.Sprint(names, " programs start"), func() bool { n, _ := ts.count(); return n >= names })
}

func awaitStock(t *testing.T, g *gridtest.Grid, jobs int) {
	g.Eventually("the relay has its stock", func() bool {
		return regexp.MustCompile(fmt.Sprintf(`(?m)^tess_relay_stock_jobs %d$`, jobs)).MatchString(get(t, g, "r0-relay-0", "/metrics"))
	})
}

// startCuttable runs a grid of one region, and returns the function that cuts that off.
func startCuttable(t *testing.T, stores int) (g *gridtest.Grid, cut func() (heal func())) {
	shape := gridtest.Small()
	shape.Stores, shape.Lease = stores, units.Duration(3*time.Second)
	g, network := startLinked(t, shape, 1e8)
	return g, func() func() {
		var inside []string
		for _, p := range g.Processes() {
			if p.Region == "r0" {
				inside = append(inside, p.Name)
			}
		}
		return network.Cut(inside, false)
	}
}

func restart(t *testing.T, g *gridtest.Grid, names ...string) {
	for _, name := range names {
		if g.Kill(name); g.Start(name) != nil {
			t.Fatal("cannot start ", name)
		}
	}
}

func TestRegionWorksOnWithNoLeader(t *testing.T) {
	t.Parallel()
	for name, stores := range map[string]int{"cut off with stores": 2, "cut off with caches": 0, "the centre is down": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, cut := startCuttable(t, stores)
			if name == "the centre is down" {
				cut = func() func() {
					for _, m := range named(g, "matchmaker") {
						g.Kill(m)
					}
					return func() { restart(t, g, named(g, "matchmaker")...) }
				}
			}
			workAlone(t, g, cut)
		})
	}
}

func workAlone(t *testing.T, g *gridtest.Grid, cut func() func()) {
	const jobs = 24
	ts, pilot := newTurnstile(t), named(g, "pilot")[0]
	sums, _ := addDataset(g, "d", 1, 100_000)
	task := g.Run("submit", "--dataset", "d", "--each", "copy="+numbers(jobs), "--memory", "100MB", "--disk", "100MB",
		"--", "bash", "-c", ts.pass+"$TESS_JOB; "+hashJob, "{copy}", "{inputs}")
	ts.await(g, 4)
	awaitStock(t, g, jobs-4)
	heal := cut()
	// Job 4 is the last to be handed out, and is still running when the pilot goes.
	ts.admit(func(job string) bool { return job != "4" })
	g.Eventually("the relay has the reports", func() bool {
		return strings.Contains(get(t, g, "r0-relay-0", "/metrics"), fmt.Sprintln("tess_relay_kept_reports", jobs-1))
	})
	g.Signal(pilot, syscall.SIGTERM)
	g.Wait(pilot)
	g.Signal("r0-relay-0", syscall.SIGTERM)
	g.Wait("r0-relay-0")
	restart(t, g, "r0-relay-0", "r0-cache-0")
	heal()
	g.Eventually("the finished jobs commit with no pilot", func() bool { return status(t, g, task).GetCommitted() == jobs-1 })
	ts.admit(func(string) bool { return true })
	restart(t, g, pilot)
	checkHashes(t, g, task, jobs, func(int) []string { return sums })
	if _, again := ts.count(); !slices.Equal(again, []string{"4"}) {
		t.Errorf("the jobs %v ran again", again)
	}
}

func TestWhatUsersDoDuringACutCounts(t *testing.T) {
	t.Parallel()
	const jobs = 24
	g, cut := startCuttable(t, 2)
	ts, tasks, anns := newTurnstile(t), map[string]string{}, 0.0
	fetched := func() float64 {
		return must(strconv.ParseFloat(regexp.MustCompile(`(?m)^tess_cache_store_bytes_total (\S+)`).FindStringSubmatch(get(t, g, "r0-cache-0", "/metrics"))[1], 64))
	}
	for _, user := range []string{"ann", "bob"} {
		g.Write(g.Work, "job.sh", []byte(ts.pass+user+"$TESS_JOB #"+strings.Repeat(rand.Text(), 100)))
		tasks[user] = g.As(user).Run("submit", "--count", strconv.Itoa(jobs), "--memory", "100MB", "--disk", "100MB", "--send", "job.sh", "--", "bash", "job.sh")
		ts.await(g, 4) // so none of bob's starts before the cut
		if user == "ann" {
			anns = fetched()
		}
	}
	awaitStock(t, g, 2*jobs-4)
	g.Eventually("bob's script is in the region", func() bool { return fetched() > 1.9*anns })
	heal := cut()
	ts.admit(func(string) bool { return true })
	g.Run("cancel", tasks["ann"]+".20")
	g.Run("retry", tasks["ann"], "--cancelled")
	g.Run("cancel", tasks["ann"]+".19")
	g.Run("hold", tasks["ann"]+".22")
	g.Run("admin", "ban", "bob")
	ts.await(g, 2*jobs)
	heal()
	g.Run("wait", tasks["bob"], "--timeout", "2m")
	g.Eventually("the rest commit", func() bool { return status(t, g, tasks["ann"]).GetCommitted() == jobs-2 })
	for user, task := range tasks {
		for job, err := range g.Admin.Jobs(t.Context(), status(t, g, task).Task, "") {
			j, want := must(job, err).Job, api.Outcome_OUTCOME_SUCCEEDED
			if user == "bob" || j.GetJob() != 23 {
				want = api.Outcome_OUTCOME_STOPPED
			}
			if a := j.GetAttempts(); slices.Contains([]uint32{19, 20, 22, 23}, j.GetJob()) && (len(a) == 0 || a[0].GetId().GetHandout() == 0 || a[0].GetOutcome() != want) {
				t.Errorf("job %d of %s is %s, with the attempts %v", j.GetJob(), user, j.GetState(), a)
			}
		}
	}
}

func TestAHandoutsSavesOutliveItsPilot(t *testing.T) {
	t.Parallel()
	const jobs = 24
	g, cut := startCuttable(t, 0)
	ts, pilot := newTurnstile(t), named(g, "pilot")[0]
	addDataset(g, "d", 3, 1000)
	task := g.Run("submit", "--dataset", "d", "--files-per-job", "3", "--each", "copy="+numbers(jobs), "--memory", "100MB", "--disk", "100MB",
		"--", "bash", "-c", "step=$(basename $1); ((TESS_ATTEMPT < 99)) || step+=' handout'; "+ts.pass+`"$TESS_JOB/$step"`, "{copy}", "{input}")
	ts.await(g, 4)
	awaitStock(t, g, jobs-4)
	heal := cut()
	var held atomic.Int32
	waiting := map[string]bool{}
	ts.admit(func(step string) bool {
		if strings.HasSuffix(step, "2 handout") { // which starts only once the first is saved
			waiting[step] = true
			held.Store(int32(len(waiting)))
		}
		return !waiting[step]
	})
	g.Eventually("four handouts reach their last step", func() bool { return held.Load() == 4 })
	g.Kill(pilot)
	heal()
	ts.admit(func(string) bool { return true })
	restart(t, g, pilot)
	g.Run("wait", task, "--timeout", "2m")
	names, again := ts.count() // a step has a second name as a handout's
	if repeated := names - 3*jobs + len(again); repeated < 4 || repeated > 2*4 {
		t.Errorf("%d steps ran again", repeated)
	}
}

func TestALongHandoutIsStoppedAndCutOnceItsRegionIsBack(t *testing.T) {
	t.Parallel()
	const steps = 8
	g, cut := startCuttable(t, 0)
	ts := newTurnstile(t)
	small := []string{"submit", "--memory", "100MB", "--disk", "100MB"}
	g.Run(append(small, "--count", "4", "--", "bash", "-c", ts.pass+`"other/$TESS_JOB"`)...)
	ts.await(g, 4)
	addDataset(g, "d", steps, 1000)
	task := g.Run(append(small, "--dataset", "d", "--files-per-job", fmt.Sprint(steps), "--estimate", "20m",
		"--", "bash", "-c", "step=$(basename $0); ((TESS_ATTEMPT < 99)) || step+=' handout'; "+ts.pass+`"$step"`, "{input}")...)
	awaitStock(t, g, 1)
	heal := cut()
	handed := map[string]int{}
	ts.admit(func(step string) bool {
		if strings.HasSuffix(step, "handout") && handed[step] == 0 {
			handed[step] = len(handed) + 1
		}
		return strings.HasPrefix(step, "other") || handed[step] > 0 && handed[step] < 4
	})
	ts.await(g, 4+4)
	time.Sleep(5 * time.Second) // over a lease, so that the leader leaves the job to the region
	heal()
	ts.await(g, 4+4+3) // so pieces run side by side
	ts.admit(func(string) bool { return true })
	g.Run("wait", task, "--timeout", "2m")
	if ran, _ := ts.count(); ran > 4+steps+1 {
		t.Errorf("%d steps ran again:\n%s", ran-4-steps, g.Run("show", task+".0"))
	}
}
