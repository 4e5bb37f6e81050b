package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestNamesPatternsAndStatesSelectTasks(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	gate := t.TempDir()
	shape.Mounts = []string{gate}
	admin := gridtest.Start(t, shape)
	g := admin.As("ada")
	submit := func(name, script string, flags ...string) string {
		return g.Run(append(append([]string{"submit", "--name", name, "--final-exit", "3"}, flags...), "--", "sh", "-c", script, gate)...)
	}
	lists := func(want string, args ...string) {
		t.Helper()
		var got []string
		for _, m := range regexp.MustCompile(`"task":(\d+)`).FindAllStringSubmatch(g.Run(append([]string{"status", "--json"}, args...)...), -1) {
			got = append(got, m[1])
		}
		if strings.Join(got, " ") != want {
			t.Errorf("status %q lists %v, not %s", args, got, want)
		}
	}
	ends := func(code int, says string, args ...string) {
		t.Helper()
		if stdout, stderr, got := g.Try(args...); got != code || !strings.Contains(stdout+stderr, says) {
			t.Errorf("%q exits %d, not %d with %q:\n%s%s", args, got, code, says, stdout, stderr)
		}
	}
	bad := submit("ul18/../tt bar", `[ -e "$0"/go ] || exit 3; echo tt`)
	good := submit("ul18/dy", "echo dy >out", "--output", "out")
	waiting := submit("ul17/dy", "true", "--require", "nowhere")
	bobs := admin.As("bob").Run("submit", "--name", "ul17/bob", "--require", "nowhere", "--", "true")

	ends(1, "Task "+good+" is done", "wait", "ul18/*")
	lists(good+" "+bad, "ul18/*")
	lists(waiting+" "+good, "*/dy", good)
	lists(bad, "--state", "failed")
	lists("", "ul17/*", "--state", "failed,done")
	ends(2, "nor the name of any", "status", "ul18")
	ends(2, "a task is one of", "cancel", "--state", "committed")
	ends(2, "--state is empty", "cancel", "*", "--state", "")
	ends(0, "Task "+bad+" (ul18/../tt bar)", "why", "ul18/*", "--state", "failed")
	ends(2, "names 2 tasks", "logs", "ul18/*")
	ends(0, "ul18/dy", "show", "ul18/dy")

	g.Write(gate, "go", nil)
	ends(0, "tt bar", "retry", "ul18/*")
	g.Run("wait", "ul18/*")
	lists("", "--state", "failed")
	dir := t.TempDir()
	g.Run("get", "ul18/*", dir)
	for file, want := range map[string]string{bad + "-ul18_.._tt_bar/0/stdout": "tt\n", good + "-ul18_dy/0/out": "dy\n"} {
		if got, err := os.ReadFile(filepath.Join(dir, file)); string(got) != want {
			t.Errorf("%s has %q, %v", file, got, err)
		}
	}
	ends(0, "dy", "logs", submit("next", "cat {input}", "--wait", "--input-task", "ul18/dy", "--after", "ul18/*")+".0")
	g.Run("submit", "--dry-run", "--input-task", "ul18/dy", "--input-task", "ul18/d*", "--", "cat", "{input}") // two patterns may fit one task

	t.Log("a task that was submitted again never counts beside the first")
	again := submit("ul18/dy", "echo dy >out", "--output", "out", "--wait")
	ends(2, `2 tasks are named "ul18/dy"`, "get", "ul18/*", t.TempDir())
	ends(2, `2 tasks are named "ul18/dy"`, "submit", "--input-task", "ul18/*", "--", "cat", "{input}")
	ends(2, `2 tasks are named "ul18/dy"`, "dataset", "add", "all", "--from-task", "ul18/dy")
	ends(2, "add --yes", "rm", "ul18/dy", "ul18/dy")
	ends(2, "add --yes", "rm", "ul18/dy", good)
	for _, name := range []string{good + ".0", "125"} {
		ends(2, "put a letter in it", "submit", "--name", name, "--", "true")
	}
	g.Run("rm", "next", "next", good)
	ends(1, "both would count", "get", "ul18/*", dir)

	ends(2, "add --yes", "rm", "ul18/*")
	lists(again+" "+bad, "ul18/*")
	g.Run("rm", "ul18/*", "--yes")
	ends(0, "Cancelled 1 job of task "+waiting, "cancel", "ul17/*")
	if status := admin.Run("status", bobs, "--json"); !strings.Contains(status, `"state":"queued"`) {
		t.Errorf("another user's task: %s", status)
	}
}
