package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid/gridtest"
)

func TestWaitAndGetRideOutFaults(t *testing.T) {
	t.Parallel()
	const jobs, size = 40, 4 << 20
	g := gridtest.Start(t, gridtest.Small())
	task := g.Run("submit", "--count", fmt.Sprint(jobs), "--output", "big", "--", "sh", "-c", fmt.Sprintf("yes {job} | head -c %d >big; sleep 0.1", size))
	wait := g.Command(t.Context(), "wait", task)
	wait.Stderr = t.Output()
	if err := wait.Start(); err != nil {
		t.Fatal(err)
	}
	awaitCommits(t, g, task, 4)
	// A frozen leader closes no connection, so the client has to notice by itself.
	leader := must(g.Admin.Overview.Grid(t.Context(), new(api.GridRequest))).Leader
	g.Signal(leader, syscall.SIGSTOP)
	if err := wait.Wait(); err != nil {
		t.Fatalf("tess wait: %v", err)
	}
	g.Kill(leader)

	whole := func() int {
		paths := must(filepath.Glob(filepath.Join(g.Work, "out/*/big")))
		for _, path := range paths {
			want := bytes.Repeat([]byte(filepath.Base(filepath.Dir(path))+"\n"), size/2)[:size]
			if !bytes.Equal(must(os.ReadFile(path)), want) {
				t.Fatalf("%s has its name but not its bytes", path)
			}
		}
		return len(paths)
	}
	get := g.Command(t.Context(), "get", task, "out")
	if err := get.Start(); err != nil {
		t.Fatal(err)
	}
	g.Eventually("get has begun", func() bool { return len(must(filepath.Glob(filepath.Join(g.Work, "out/[0-9]*")))) > 0 })
	_ = get.Process.Kill()
	_ = get.Wait()
	t.Logf("%d outputs were whole when get was killed", whole())
	g.Kill("store-1")
	g.Run("get", task, "out")
	if n, left := whole(), must(filepath.Glob(filepath.Join(g.Work, "out/*/.tess*"))); n != jobs || len(left) > 0 {
		t.Errorf("%d outputs of %d, and left over: %v", n, jobs, left)
	}
}

func TestSubmissionInDoubtIsSettledByItsKey(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	for _, name := range named(g, "matchmaker") {
		g.Kill(name)
	}
	spec := &api.TaskSpec{Count: 1, Program: &api.Program{Command: []string{"true"}}}
	_, err := g.Admin.WithPatience(100*time.Millisecond).Submit(t.Context(), client.Submission{Spec: spec})
	doubt, ok := errors.AsType[*client.UnknownOutcomeError](err)
	if !ok || connect.CodeOf(err) != connect.CodeUnavailable {
		t.Fatalf("got %v", err)
	}
	var printed strings.Builder
	again := g.Command(t.Context(), "submit", "--key", doubt.Key, "--", "true")
	again.Stdout, again.Stderr = &printed, t.Output()
	err = again.Start()
	for _, name := range named(g, "matchmaker") {
		err = errors.Join(err, g.Start(name))
	}
	if err = errors.Join(err, again.Wait()); err != nil {
		t.Fatal(err)
	}
	task := must(g.Admin.Submit(t.Context(), client.Submission{Spec: spec, Key: doubt.Key})).Task
	if printed.String() != strconv.FormatUint(task, 10)+"\n" {
		t.Errorf("one key gave tasks %q and %d", printed.String(), task)
	}
}

func TestCheckFindsALostQuorum(t *testing.T) {
	t.Parallel() // it waits out the client's patience
	g := gridtest.Start(t, gridtest.Small())
	for _, name := range named(g, "matchmaker")[1:] {
		g.Kill(name)
	}
	if stdout, stderr, code := g.Try("grid", "--check"); code != 1 || !strings.Contains(stdout, "none leads") ||
		!strings.Contains(stderr, "no answer from matchmaker-1 at ") || !strings.Contains(stderr, " and matchmaker-2 at ") {
		t.Errorf("exit %d: %s%s", code, stdout, stderr)
	}
}
