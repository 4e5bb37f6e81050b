package pilot_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/dirlock"
	"example.org/tess/internal/platform/dirlock/dirlocktest"
	"example.org/tess/internal/platform/waittest"
	"example.org/tess/internal/site/pilot"
)

func TestPilotsThatShareAFolderKeepTheirJobsApart(t *testing.T) {
	for name, view := range map[string]func(*testing.T, string) string{"one machine": func(_ *testing.T, dir string) string { return dir }, "two machines": dirlocktest.AsShared} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			views := []string{view(t, dir), view(t, dir)}
			g := startGrid(t, 0)
			var pilots []*exec.Cmd
			for i, at := range views {
				pilots = append(pilots, startPilot(t, g, fmt.Sprint("p", i), "--dir", at, "--slots", "1", "--tag", fmt.Sprint("p", i)))
			}
			// Each job has written before either ends.
			var tasks []string
			for i := range views {
				tasks = append(tasks, g.Run("submit", "--require", fmt.Sprint("p", i), "--", "sh", "-c", fmt.Sprintf("echo %d >>out; until [ -e go ]; do sleep 0.05; done; cat out", i)))
			}
			var outs []string
			g.Eventually("both jobs run", func() bool { outs, _ = filepath.Glob(dir + "/*/work/cells/*/work/out"); return len(outs) == 2 })
			for _, out := range outs {
				g.Write(filepath.Dir(out), "go", nil)
			}
			for i, task := range tasks {
				g.Run("wait", task)
				if got := g.Run("logs", "--stdout", task); got != fmt.Sprint(i) {
					t.Errorf("job %d printed %q", i, got)
				}
				must(t, errors.Join(pilots[i].Process.Signal(syscall.SIGTERM), pilots[i].Wait()))
			}
			if left, _ := os.ReadDir(dir); len(left) > 0 {
				t.Errorf("the folder holds %v", left)
			}
		})
	}
}

// The other pilot has removed the mark and, so far, one file of a running job.
func TestAPilotThatWasTakenForDeadReportsNoSuccess(t *testing.T) {
	dir := t.TempDir()
	s := newScript(t, 60, pilot.Config{AnyUser: true, NeverMounted: true, Dir: dirlocktest.AsShared(t, dir)})
	s.startStores(s.next())
	s.next().bind(s.binding(0, "ada", "echo 1 >sum; while [ -e sum ]; do sleep 0.05; done; cat sum | wc -l"))
	var sums []string
	waittest.Until(t, "the job", func() bool { sums, _ = filepath.Glob(dir + "/*/work/cells/*/work/sum"); return len(sums) > 0 })
	dirlocktest.TakeOver(t, dir+"/*")
	must(t, os.Remove(sums[0]))
	for {
		select {
		case c := <-s.calls:
			if slices.ContainsFunc(c.GetReports(), func(r *api.Report) bool { return r.GetStored() != nil }) {
				t.Fatalf("it reports %v", c.GetReports())
			}
		case err := <-s.left:
			if !errors.Is(err, dirlock.ErrLost) {
				t.Errorf("it left with %v", err)
			}
			return
		}
	}
}

// Likewise, but the program saves what it then finds.
func TestAPilotThatWasTakenForDeadStoresNoSave(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	view, g := dirlocktest.AsShared(t, dir), startGrid(t, 0)
	taken := startPilot(t, g, "taken", "--dir", view, "--never-mounted", "--slots", "1")
	task := g.Run("submit", "--checkpoint", "state", "--", "sh", "-c",
		`[ ! -e state ] || exec cat state; [ $TESS_ATTEMPT = 1 ] || exec echo whole; echo 1 >sum; while [ -e sum ]; do sleep 0.05; done; echo short >state; exit 85`)
	var sums []string
	g.Eventually("the job runs", func() bool { sums, _ = filepath.Glob(dir + "/*/work/cells/*/work/sum"); return len(sums) > 0 })
	dirlocktest.TakeOver(t, dir+"/*")
	must(t, os.Remove(sums[0]))
	if err := taken.Wait(); err == nil {
		t.Error("the pilot left as if nothing had happened")
	}
	startPilot(t, g, "next", "--slots", "1")
	g.Run("wait", task)
	if got := g.Run("logs", "--stdout", task); got != "whole" {
		t.Errorf("the job printed %q", got)
	}
}
