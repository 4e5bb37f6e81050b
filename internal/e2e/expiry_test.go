package e2e

import (
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestAFailedTaskKeepsItsInputsFromExpiring(t *testing.T) {
	t.Parallel()
	t.Run("by itself", func(t *testing.T) { failAndMend(t, false) })
	t.Run("in a retry that took it over", func(t *testing.T) { failAndMend(t, true) }) // bug 8200
}

func failAndMend(t *testing.T, takenOver bool) {
	t.Parallel()
	g, gate := gated(t)
	first := startWaiting(t, g, gate, "go")
	source := g.Run("submit", "--keep", "1s", "--after", first, "--", "echo", "data")
	g.Write(g.Work, "read.sh", []byte("exit 1"))
	reader := g.Run("submit", "--input-task", source, "--glob", "stdout", "--send", "read.sh", "--", "sh", "read.sh", "{input}")
	if takenOver {
		g.Write(g.Work, "read.sh", []byte("exit 2"))
		g.Run("retry", reader, "--send", "read.sh")
	}
	g.Write(gate, "go", nil)
	refuses(t, g, "failed", "wait", reader)
	expires := func(task string) {
		g.Eventually("task "+task+" expires", func() bool { _, said, _ := g.Try("status", task); return strings.Contains(said, "has expired") })
	}
	expires(g.Run("submit", "--keep", "3s", "--", "true"))
	g.Write(g.Work, "read.sh", []byte("cat $1"))
	g.Run("retry", reader, "--send", "read.sh")
	g.Run("wait", reader)
	expires(source)
}

// Bug 8318.
func TestACancelledJobDoesNotLetTheInputsOfFailedOnesExpire(t *testing.T) {
	t.Parallel()
	g, gate := gated(t)
	source := g.Run("submit", "--count", "2", "--keep", "1s", "--after", startWaiting(t, g, gate, "go"), "--", "echo", "{job}")
	reader := g.Run("submit", "--input-task", source, "--glob", "stdout", "--final-exit", "3", "--", "sh", "-c", "grep -q 0 {input} && exit 3; sleep 600")
	g.Write(gate, "go", nil)
	g.Eventually("a job fails", func() bool { return strings.Contains(g.Run("status", reader, "--json"), `"failed":1`) })
	g.Run("cancel", reader)
	later := g.Run("submit", "--keep", "3s", "--", "true")
	g.Eventually("a later task expires", func() bool { _, said, _ := g.Try("status", later); return strings.Contains(said, "has expired") })
	g.Run("retry", reader)
}

func TestAnExpiryIsAmongTheWarningsThatAClientOf06Shows(t *testing.T) {
	t.Parallel()
	g := startDepot(t, 0)
	g.amend(func(l *api.Layout) { l.Settings.KeepOutputsS = 3600 })
	resp := must(g.Admin.Tasks.Submit(t.Context(), &api.SubmitRequest{Key: "k", Spec: &api.TaskSpec{Count: 1, Program: &api.Program{Command: []string{"true"}}}}))
	if !strings.Contains(strings.Join(resp.GetWarnings(), " "), "expires in 1h") {
		t.Errorf("the warnings are %q", resp.GetWarnings())
	}
	if _, said, _ := g.Try("submit", "--", "true"); strings.Count(said, "expires in 1h") != 1 {
		t.Errorf("this client says: %s", said)
	}
}
