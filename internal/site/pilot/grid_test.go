package pilot_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/syntax/units"
)

func startGrid(t *testing.T, pilots int, mounts ...string) *gridtest.Grid {
	shape := gridtest.Small()
	shape.Pilots, shape.Caches, shape.Mounts, shape.Lease = pilots, 2, mounts, units.Duration(6*time.Second)
	return gridtest.Start(t, shape)
}

// startPilot runs a pilot of the test's own until the test ends.
func startPilot(t *testing.T, g *gridtest.Grid, name string, args ...string) *exec.Cmd {
	token := localgrid.TokenPath(g.Dir, api.Role_ROLE_SITE, "r0-s0")
	cmd := g.Command(t.Context(), append([]string{"pilot", "--join", "@" + token, "--name", name, "--dir", t.TempDir(),
		"--slots", "2", "--memory", "8GiB", "--disk", "8GiB", "--idle-exit", "0", "--any-user", "--allow-unguarded"}, args...)...)
	cmd.Stderr = t.Output()
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	return cmd
}

func attempts(t *testing.T, g *gridtest.Grid, task string, job uint32) []*api.Attempt {
	id, err := strconv.ParseUint(task, 10, 64)
	must(t, err)
	found, err := g.Admin.Job(t.Context(), id, job)
	must(t, err)
	return found.GetAttempts()
}

func outcomes(list []*api.Attempt) string {
	var words []string
	for _, a := range list {
		words = append(words, strings.TrimPrefix(a.GetOutcome().String(), "OUTCOME_"))
	}
	return strings.Join(words, " ")
}

// family lists a process and all below it, in the order that they started.
func family(pid int) []int {
	pids := []int{pid}
	for i := 0; i < len(pids); i++ {
		lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pids[i]))
		for _, list := range lists {
			text, _ := os.ReadFile(list)
			for field := range strings.FieldsSeq(string(text)) {
				child, _ := strconv.Atoi(field)
				pids = append(pids, child)
			}
		}
	}
	return pids
}

func TestOnARealGrid(t *testing.T) {
	t.Parallel()
	grid := startGrid(t, 0)
	for name, data := range map[string]string{"d/a": "A", "d/b": "B", "d/c": "C"} {
		grid.Write(grid.Archive, name, []byte(data))
	}
	grid.Run("dataset", "add", "d", "d")
	serial := 0
	// Each case has pilots of its own, which only its jobs fit.
	run := func(name string, test func(t *testing.T, g *gridtest.Grid, tag, mark string)) {
		serial++
		tag, mark := fmt.Sprint("case", serial), fmt.Sprintf("9%02d.%d", serial, os.Getpid())
		t.Run(name, func(t *testing.T) { test(t, grid.With(t), tag, mark) })
	}

	run("notice saves and moves a job", func(t *testing.T, g *gridtest.Grid, tag, mark string) {
		first := startPilot(t, g, tag+"a", "--tag", tag)
		task := g.Run("submit", "--count", "1", "--require", tag, "--checkpoint", "state", "--", "sh", "-c",
			`trap 'echo saved > state; exit 85' TERM; cat state || { echo started; sleep `+mark+` & wait; }`)
		g.Eventually("the job runs", func() bool { return sleeping(mark) })
		must(t, first.Process.Signal(syscall.SIGTERM))
		must(t, first.Wait())
		startPilot(t, g, tag+"b", "--tag", tag)
		g.Run("wait", task)
		if got, how := g.Run("logs", "--stdout", task), outcomes(attempts(t, g, task, 0)); got != "started\nsaved" || how != "RECLAIMED SUCCEEDED" {
			t.Errorf("printed %q after %s", got, how)
		}
	})

	run("a killed pilot costs one step and leaves no process", func(t *testing.T, g *gridtest.Grid, tag, mark string) {
		first := startPilot(t, g, tag+"a", "--tag", tag)
		task := g.Run("submit", "--dataset", "d", "--files-per-job", "3", "--require", tag, "--output", "out", "--merge", "sh -c 'cat {parts} > {output}'",
			"--", "sh", "-c", `x=$(cat {input})$TESS_ATTEMPT; echo $x > out; [ $x != C1 ] || { sleep 1; setsid sleep `+mark+`; }`)
		g.Eventually("the last step runs", func() bool { return sleeping(mark) })
		must(t, first.Process.Kill())
		g.Eventually("its job is gone", func() bool { return !sleeping(mark) })
		startPilot(t, g, tag+"b", "--tag", tag)
		g.Run("wait", task)
		g.Run("get", task, "results")
		if got, _ := os.ReadFile(g.Work + "/results/0/out"); string(got) != "A1\nB1\nC2\n" {
			t.Errorf("got %q", got)
		}
	})

	run("a signal to every process commits nothing partial and costs no try", func(t *testing.T, g *gridtest.Grid, tag, mark string) {
		first := startPilot(t, g, tag+"a", "--tag", tag)
		task := g.Run("submit", "--count", "1", "--require", tag, "--", "sh", "-c",
			`trap 'echo partial; exit 0' TERM; [ $TESS_ATTEMPT != 1 ] || { sleep `+mark+` & wait; }; echo whole`)
		g.Eventually("the job runs", func() bool { return sleeping(mark) })
		for _, pid := range family(first.Process.Pid) {
			_ = syscall.Kill(pid, syscall.SIGTERM)
		}
		must(t, first.Wait())
		startPilot(t, g, tag+"b", "--tag", tag)
		g.Run("wait", task)
		if got, how := g.Run("logs", "--stdout", task), outcomes(attempts(t, g, task, 0)); got != "whole" || how != "RECLAIMED SUCCEEDED" {
			t.Errorf("printed %q after %s", got, how)
		}
	})

	run("a job cannot read the grid's folder even under a mount", func(t *testing.T, g *gridtest.Grid, tag, _ string) {
		if strings.Contains(g.Run("pilot", "--check"), "a pilot serves one user") {
			t.Skip("this machine forbids namespaces")
		}
		pilot := startPilot(t, g, tag, "--tag", tag, "--mount", filepath.Dir(g.Dir), "--dir", g.Dir, "--hide", g.Dir)
		task := g.Run("submit", "--count", "1", "--require", tag, "--wait", "--", "sh", "-c",
			fmt.Sprintf(`cat %s/d/a; ls %s; cat /proc/%d/cmdline /proc/1/environ; env | grep TESS_CONFIG; true`, g.Archive, g.Dir, pilot.Process.Pid))
		if got := g.Run("logs", "--stdout", task); got != "A" {
			t.Errorf("the job saw %q", got)
		}
	})

	run("a job goes to the machine that has its repository", func(t *testing.T, g *gridtest.Grid, tag, _ string) {
		if strings.Contains(g.Run("pilot", "--check"), "a pilot serves one user") {
			t.Skip("this machine forbids namespaces")
		}
		g.Write(g.Work, "repo/setup.sh", []byte("echo set up"))
		startPilot(t, g, tag+"a", "--tag", tag)
		startPilot(t, g, tag+"b", "--tag", tag, "--cvmfs", "sft.example.org="+g.Work+"/repo")
		task := g.Run("submit", "--count", "4", "--require", tag, "--cvmfs", "sft.example.org", "--wait", "--", "sh", "/cvmfs/sft.example.org/setup.sh")
		for job := range uint32(4) {
			if list := attempts(t, g, task, job); len(list) != 1 || list[0].GetPilot() != tag+"b" {
				t.Errorf("job %d: %v", job, list)
			}
		}
	})

	run("a cloud's notice hands a job back", func(t *testing.T, g *gridtest.Grid, tag, mark string) {
		metadata := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, strings.ToUpper(strconv.FormatBool(sleeping(mark))))
		}))
		defer metadata.Close()
		first := startPilot(t, g, tag, "--tag", tag, "--cloud", "gcp", "--cloud-address", metadata.URL)
		task := g.Run("submit", "--count", "1", "--require", tag, "--checkpoint", "state", "--", "sh", "-c",
			`trap 'echo saved > state; exit 85' TERM; sleep `+mark+` & wait`)
		must(t, first.Wait())
		if list := attempts(t, g, task, 0); outcomes(list) != "RECLAIMED" || list[0].GetUsage().GetSaves() != 1 {
			t.Errorf("got %v", list)
		}
	})

	run("a revoked token ends the pilot", func(t *testing.T, g *gridtest.Grid, tag, mark string) {
		issued, err := g.Admin.Admin.IssueToken(t.Context(), &api.IssueTokenRequest{Role: api.Role_ROLE_SITE, Name: "r0-s0", Site: "r0-s0"})
		must(t, err)
		invitation, err := auth.ReadInvitation("@" + localgrid.TokenPath(g.Dir, api.Role_ROLE_SITE, "r0-s0"))
		must(t, err)
		invitation.Token = issued.GetToken()
		word, err := auth.FormatInvitation(invitation)
		must(t, err)
		pilot := startPilot(t, g, tag, "--tag", tag, "--join", word)
		g.Run("submit", "--count", "1", "--require", tag, "--", "sleep", mark)
		g.Eventually("the job runs", func() bool { return sleeping(mark) })
		g.Run("admin", "token", "revoke", issued.GetId())
		g.Eventually("the job is gone", func() bool { return !sleeping(mark) })
		if err := pilot.Wait(); err == nil || pilot.ProcessState.ExitCode() != 1 {
			t.Errorf("the pilot ended with %v", err)
		}
	})

	run("check reaches every server", func(t *testing.T, g *gridtest.Grid, _, _ string) {
		got := g.Run("pilot", "--check", "--join", "@"+localgrid.TokenPath(g.Dir, api.Role_ROLE_SITE, "r0-s0"))
		if !strings.Contains(got, "2 of 2 answer") || !strings.Contains(got, "3 of 3 answer") || !strings.Contains(got, "region r0") {
			t.Errorf("got\n%s", got)
		}
	})
}
