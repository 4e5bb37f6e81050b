package factory

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/site/factory/backend/peertest"
	"example.org/tess/internal/syntax/units"
)

// site is a real grid with no pilots, and a real factory's folder.
type site struct {
	*gridtest.Grid
	t       *testing.T
	dir     string
	command func(argv ...string) *exec.Cmd
}

func newSite(t *testing.T, dir, config string, command func(...string) *exec.Cmd) *site {
	return addSite(t, emptyGrid(t, 1), "r0-s0", dir, config, command)
}

func emptyGrid(t *testing.T, regions int) *gridtest.Grid {
	shape := gridtest.Small()
	shape.Pilots, shape.Regions, shape.Lease = 0, regions, units.Duration(3*time.Second)
	return gridtest.Start(t, shape)
}

func addSite(t *testing.T, g *gridtest.Grid, name, dir, config string, command func(...string) *exec.Cmd) *site {
	s := &site{g, t, dir, command}
	for name, from := range map[string]string{"tess": gridtest.Build(t), "token": localgrid.TokenPath(s.Dir, api.Role_ROLE_SITE, name)} {
		s.check(localgrid.Install(from, filepath.Join(dir, name)))
	}
	s.check(os.WriteFile(dir+"/site.yaml", []byte("join: '@token'\ncycle: 200ms\ntimeout: 5s\n"+config), 0o644))
	return s
}

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) factory(args ...string) *exec.Cmd {
	return s.command(append([]string{s.dir + "/tess", "factory", "--config", s.dir + "/site.yaml"}, args...)...)
}

func (s *site) start() (kill func()) {
	cmd := s.factory()
	cmd.Stderr = s.t.Output()
	s.check(cmd.Start())
	s.t.Cleanup(func() { _ = cmd.Process.Signal(syscall.SIGTERM); _ = cmd.Wait() })
	return func() { _ = cmd.Process.Kill(); _ = cmd.Wait() }
}

func (s *site) committed(task string) (n int) {
	_, counts, _ := strings.Cut(s.Run("status", task, "--json"), `"committed":`)
	_, _ = fmt.Sscanf(strings.TrimSpace(counts), "%d", &n)
	return n
}

// finishes waits for a task whose jobs write their numbers, and checks those.
func (s *site) finishes(task string, jobs int) {
	s.Run("wait", task, "--timeout", "2m")
	s.Run("get", task, "results")
	for job := range jobs {
		if out, err := os.ReadFile(fmt.Sprintf("%s/results/%d/out", s.Work, job)); string(out) != fmt.Sprintf("job %d\n", job) {
			s.t.Errorf("job %d wrote %q: %v", job, out, err)
		}
	}
}

func (s *site) awaitRunning(task string, jobs int) {
	s.Eventually("jobs to run", func() bool { return strings.Count(s.Run("jobs", task, "--state", "running"), "\n"+task+".") == jobs })
}

// survives runs a task while pilots are cancelled and the factory is killed. pilots asks the site itself.
func (s *site) survives(limit int, pilots func() []string, cancel func(id string)) {
	const jobs = 60
	task := s.Run("submit", "--count", fmt.Sprint(jobs), "--memory", "100MB", "--output", "out", "--", "sh", "-c", "sleep 0.5; echo job {job} > out")
	s.Eventually("a dry run to see the work", func() bool {
		out, err := s.factory("--dry-run").Output()
		return err == nil && strings.Contains(string(out), fmt.Sprintf("would start %d ", limit))
	})
	if n := len(pilots()); n != 0 {
		s.t.Fatalf("a dry run started %d pilots", n)
	}
	var most atomic.Int64
	watched := make(chan struct{})
	defer func() { watched <- struct{}{} }()
	go func() {
		for {
			most.Store(max(most.Load(), int64(len(pilots()))))
			select {
			case <-watched:
				return
			case <-time.After(10 * time.Millisecond):
			}
		}
	}()
	kill := s.start()
	for _, progress := range []int{5, 15, 30} {
		s.Eventually("progress", func() bool { return s.committed(task) >= progress })
		if ids := pilots(); len(ids) > 0 {
			cancel(ids[0])
		}
		kill()
		kill = s.start()
	}
	s.finishes(task, jobs)
	kill()
	s.Eventually("the orphaned pilots to end themselves", func() bool { return len(pilots()) == 0 })
	if most.Load() != int64(limit) {
		s.t.Errorf("the site had up to %d pilots, and its limit is %d", most.Load(), limit)
	}
}

func plain(argv ...string) *exec.Cmd { return exec.Command(argv[0], argv[1:]...) }

func TestATaskFinishesOnLocalPilotsThroughCancelsAndCrashes(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir(), "backend: local\nmax_cores: 7\npilot: {cores: 2, memory: 1GiB, idle: 2s, notice: 500ms}", plain)
	pilots := func() (pids []string) {
		files, _ := filepath.Glob(s.dir + "/tess-factory/logs/*.pid")
		for _, file := range files {
			pid, _ := os.ReadFile(file)
			if argv, _ := os.ReadFile("/proc/" + string(pid) + "/cmdline"); strings.HasPrefix(string(argv), s.dir+"/tess\x00pilot\x00") {
				pids = append(pids, string(pid))
			}
		}
		return pids
	}
	s.survives(3, pilots, func(pid string) { _ = plain("sh", "-c", "kill "+pid).Run() })
}

func TestATaskFinishesOnRealSlurmThroughCancelsAndCrashes(t *testing.T) {
	cluster := peertest.Slurm(t, 1)
	s := newSite(t, cluster.Dir, "backend: slurm\nmax_cores: 7\npilot: {cores: 2, memory: 1GiB, time: 2h, idle: 2s, notice: 500ms}\nslurm: {min_time: 10m}", cluster.Command)
	pilots := func() []string {
		out, err := cluster.Command("squeue", "--noheader", "--format=%i").Output()
		if err != nil {
			t.Errorf("squeue: %v", err)
		}
		return strings.Fields(string(out))
	}
	s.survives(3, pilots, func(id string) { _ = cluster.Command("scancel", id).Run() })
}

func TestAFailingSiteShowsInTheGridWithItsCause(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]string{
		"pilots fail": "backend: local\npilot: {cores: 1, setup: 'echo the module is missing; false'}",
		// A refused request keeps its place under the limit for the lag, in case it turns up.
		"requests fail":        "backend: commands\npilot: {cores: 1}\ncommands: {start: 'echo the module is missing >&2; false', list: ':', stop: ':', lag: 1h}",
		"pilots are held":      "backend: commands\npilot: {cores: 1}\ncommands: {start: ':', list: 'echo ${TESS_PREFIX}1 held 7 the module is missing', stop: ':', lag: 1h}",
		"pilots wait for ever": "backend: commands\nstart_within: 1s\npilot: {cores: 1}\ncommands: {start: ':', list: 'echo ${TESS_PREFIX}1 odd 7 the module is missing', stop: ':', lag: 1h}",
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, t.TempDir(), "max_pilots: 2\n"+config, plain)
			task, other := s.Run("submit", "--count", "9", "--", "true"), s.Run("submit", "--cores", "2", "--", "true")
			s.start()
			s.Eventually("why to name the site", func() bool {
				why := s.Run("why", task)
				return strings.Contains(why, "site r0-s0 could run it") && strings.Contains(why, "the module is missing")
			})
			if why := s.Run("why", other); strings.Contains(why, "r0-s0") {
				t.Errorf("of a job that would not fit there: %s", why)
			}
			s.Eventually("the problem", func() bool {
				stdout, stderr, code := s.Try("grid", "--check")
				return code == 1 && strings.Contains(stdout+stderr, "the module is missing")
			})
		})
	}
}

func TestPilotsThatSlurmAcknowledgedAndForgotAreReplaced(t *testing.T) {
	cluster := peertest.Slurm(t, 1)
	s := newSite(t, cluster.Dir, "backend: slurm\nmax_pilots: 2\npilot: {cores: 1, memory: 1GiB, time: 2h, idle: 1s}", cluster.Command)
	s.check(cluster.Command("scontrol", "update", "PartitionName=main", "State=DOWN").Run()) // until the controller restarts
	task := s.Run("submit", "--count", "9", "--memory", "100MB", "--", "true")
	s.start()
	s.Eventually("two pilots to wait", func() bool {
		out, _ := cluster.Command("squeue", "--noheader", "--format=%T").Output()
		return string(out) == "PENDING\nPENDING\n"
	})
	cluster.Crash(t)
	s.Run("wait", task, "--timeout", "2m")
}

// Each pilot leaves a sixth of a lease after its job, which is well within the factory's cycle.
func TestPilotsThatAreDoneWithinACycleAreNoFailure(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir(), "backend: local\nmax_pilots: 1\npilot: {cores: 1, args: [--idle-exit, 500ms]}", plain)
	s.check(plain("sed", "-i", "s/^cycle.*/cycle: 2s/", s.dir+"/site.yaml").Run())
	s.start()
	s.Run("wait", s.Run("submit", "--", "true"), "--timeout", "1m")
	s.Eventually("the factory to see its pilot's end", func() bool { return len(s.ledger().Pilots) == 0 })
	if l := s.ledger(); l.Failures != 0 {
		t.Errorf("the site is backed off from: %s", l.Cause)
	}
}

func TestJobsThatFitNoPilotHaveNoneStartedForThem(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir(), "backend: local\nmax_pilots: 1\npilot: {cores: 1, time: 1h, idle: 200ms, args: [--memory, 2GB, --tag, found]}", plain)
	s.Run("submit", "--time", "1h", "--", "true") // a pilot has less left by the time it asks
	s.Run("submit", "--memory", "3GB", "--", "true")
	s.start()
	s.Run("wait", s.Run("submit", "--require", "found", "--", "true"), "--timeout", "1m")
	var without int
	s.Eventually("twenty cycles with no pilot", func() bool {
		time.Sleep(200 * time.Millisecond)
		without++
		if len(s.ledger().Pilots) > 0 {
			without = 0
		}
		return without == 20
	})
	s.Run("wait", s.Run("submit", "--require", "found", "--", "true"), "--timeout", "1m")
}

func (s *site) ledger() *ledger {
	l, err := loadLedger(s.dir + "/tess-factory")
	s.check(err)
	return l
}

func TestScatteredJobsAreGatheredAndTheSparePilotsLeave(t *testing.T) {
	t.Parallel()
	s := newSite(t, t.TempDir(), "backend: local\nmax_pilots: 3\npilot: {cores: 4, memory: 4GB, idle: 2s, args: [--any-user]}", plain)
	s.start()
	// Each wide job has a pilot started and leaves one core of it, which a job that saves then gets.
	wide := s.Run("submit", "--count", "3", "--cores", "3", "--memory", "100MB", "--", "sleep", "600")
	s.awaitRunning(wide, 3)
	saving := s.Run("submit", "--count", "3", "--memory", "100MB", "--checkpoint", "state", "--save-every", "1s", "--", "sh", "-c",
		`trap 'echo $TESS_ATTEMPT >> state; exit 85' TERM; [ $TESS_ATTEMPT = 1 ] || [ -s state ] || exit 1; sleep 600 & wait`)
	s.awaitRunning(saving, 3)
	s.Run("cancel", wide)
	s.Eventually("one pilot to be left", func() bool { return len(s.ledger().Pilots) == 1 })
	s.awaitRunning(saving, 3)
	if l := s.ledger(); l.Failures != 0 || len(l.Pilots) != 1 {
		t.Errorf("%d pilots run the three jobs, after %d failures", len(l.Pilots), l.Failures)
	}
}
