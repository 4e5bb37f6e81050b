package pilot_test

import (
	"context"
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
	"example.org/tess/internal/platform/waittest"
	"example.org/tess/internal/site/pilot"
)

// asShared shows dir as one more machine would see it on a shared file system whose locks reach no other.
func asShared(t *testing.T, dir string) string {
	at := t.TempDir()
	server := exec.Command("bindfs", "-f", "-o", "attr_timeout=0,entry_timeout=0,auto_unmount", dir, at)
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err := server.Start(); err != nil {
		t.Skip("needs bindfs:", err)
	}
	ended, end := context.WithCancel(context.Background())
	go func() { _ = server.Wait(); end() }()
	t.Cleanup(func() { _ = server.Process.Signal(syscall.SIGTERM); <-ended.Done() })
	waittest.Until(t, "the mount", func() bool { return ended.Err() != nil || !dirlock.Local(at) })
	if ended.Err() != nil {
		t.Skip("needs FUSE")
	}
	return at
}

func TestPilotsThatShareAFolderKeepTheirJobsApart(t *testing.T) {
	for name, view := range map[string]func(*testing.T, string) string{"one machine": func(_ *testing.T, dir string) string { return dir }, "two machines": asShared} {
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
	s := newScript(t, 60, pilot.Config{AnyUser: true, Dir: asShared(t, dir)})
	s.startStores(s.next())
	s.next().bind(s.binding(0, "ada", "echo 1 >sum; while [ -e sum ]; do sleep 0.05; done; cat sum | wc -l"))
	var sums []string
	waittest.Until(t, "the job", func() bool { sums, _ = filepath.Glob(dir + "/*/work/cells/*/work/sum"); return len(sums) > 0 })
	marks, _ := filepath.Glob(dir + "/*/lock.holder/*")
	must(t, errors.Join(os.Remove(marks[0]), os.Remove(sums[0])))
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
