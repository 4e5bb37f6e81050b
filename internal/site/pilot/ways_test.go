package pilot_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

func hasFuse(t *testing.T, g *gridtest.Grid) bool {
	said, _, _ := g.Try("pilot", "--check", "--any-user", "--dir", t.TempDir())
	return strings.Contains(said, "fetched as they are read")
}

func TestXrdcpCopiesAnInput(t *testing.T) {
	g, prefix := physicsGrid(t)
	data := bytes.Repeat([]byte("0123456"), 3<<20)
	g.Write(g.Archive, "d/a b?#%.bin", data)
	g.Run("dataset", "add", "d", "d")
	g.Write(g.Work, "task.yaml", fmt.Appendf(nil, "dataset: d\nstream: root\nenv: {PATH: '%s/bin:/usr/bin:/bin'}\n", prefix))
	task := g.Run("submit", "--wait", "--file", "task.yaml", "--discard-files", "--", "sh", "-ec",
		`xrdcp -s {input} - | sha256sum; xrdcp -s --streams 3 {input} copy; sha256sum <copy; ! xrdcp -sf copy {input}`)
	if got, want := g.Run("logs", "--stdout", task), fmt.Sprintf("%x  -\n%[1]x  -", sha256.Sum256(data)); got != want {
		t.Errorf("printed %q", got)
	}
	if shown := g.Run("show", "--json", task) + g.Run("show", task); !strings.Contains(shown, "--stream=root") {
		t.Errorf("shown as %s", shown)
	}
}

func TestAReaderOfAStalledFileEndsWithItsJobOrItsPilot(t *testing.T) {
	t.Parallel()
	g := startGrid(t, 0)
	if !hasFuse(t, g) {
		t.Skip("this machine gives jobs no FUSE")
	}
	g.Write(g.Archive, "d/a", []byte("A"))
	g.Run("dataset", "add", "d", "d")
	for i, end := range []func(task string, pilot *os.Process){
		func(task string, _ *os.Process) { g.Run("cancel", task) },
		func(_ string, pilot *os.Process) { must(t, pilot.Kill()) },
	} {
		tag, mark := fmt.Sprint("case", i), fmt.Sprintf("88%d.%d", i, os.Getpid())
		pilot := startPilot(t, g, tag, "--tag", tag).Process
		task := g.Run("submit", "--dataset", "d", "--stream=file", "--require", tag, "--", "sh", "-c", `sleep `+mark+` & until [ -e go ]; do sleep 0.05; done; cat {input}`)
		g.Eventually("the job runs", func() bool { return sleeping(mark) })
		signalCaches := func(s syscall.Signal) {
			for _, name := range []string{"r0-cache-0", "r0-cache-1"} {
				g.Signal(name, s)
			}
		}
		signalCaches(syscall.SIGSTOP)
		g.Write(fmt.Sprintf("/proc/%d/cwd", sleepers(mark)[0]), "go", nil)
		var job []int
		g.Eventually("it reads", func() bool {
			job = family(pilot.Pid)[1:]
			return slices.ContainsFunc(job, func(pid int) bool {
				file, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/3", pid))
				return strings.HasPrefix(file, "/job/in/streamed/")
			})
		})
		if mounts, err := os.ReadFile("/proc/self/mounts"); err != nil || bytes.Contains(mounts, []byte("/job/in/streamed")) {
			t.Errorf("the machine sees the job's mount: %v", err)
		}
		end(task, pilot)
		g.Eventually("its processes are gone", func() bool {
			return !slices.ContainsFunc(job, func(pid int) bool {
				_, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", pid))
				return !os.IsNotExist(err)
			})
		})
		signalCaches(syscall.SIGCONT)
	}
}
