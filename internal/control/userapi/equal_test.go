package userapi_test

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"example.org/tess/api"
)

func TestResultsThatCountAFileTwiceAreFetchedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	for name, data := range map[string]string{"v2/a": "1\n", "v2/b": "2\n", "v2/empty": "", "v2/void": ""} {
		g.Write(g.Archive, name, []byte(data))
	}
	g.Write(g.Work, "list", []byte("v2/a\t2\nv2/b\t2\nlatest\t2\n"))
	g.Run("dataset", "add", "twice", "--from", "list") // while nothing can tell what the third is
	must(0, os.Symlink("v2/a", g.Archive+"/latest"))(t)
	run := func(script string, flags ...string) string {
		return g.Run(append(append([]string{"submit", "--wait", "--output", "n"}, flags...), "--", "sh", "-c", script)...)
	}
	task := run("cat {inputs} > n", "--dataset", "twice")
	merged := g.merge(task)
	g.Run("wait", merged)
	const named = `"latest" and "v2/a" of the dataset twice are equal`
	g.refuses(named, "get", task, "out")
	if _, err := os.Stat(g.Work + "/out"); err == nil {
		t.Error("a refused get left a folder")
	}
	g.refuses(named, "logs", task)
	g.Run("logs", task, "--allow-equal-inputs")
	g.Run("logs", task+".0")
	g.Run("rm", "--force", task)
	g.Run("dataset", "rm", "twice")
	g.refuses(named, "get", merged, "out")
	g.Run("get", merged, "out", "--allow-equal-inputs")
	if got := g.result("out/0/n"); got != "1\n1\n2\n" {
		t.Errorf("the merge gave %q", got)
	}

	// None of these counts anything twice: empty files, one file under two labels or in two datasets, and equal outputs.
	g.Run("dataset", "add", "v2", "v2")
	g.Run("dataset", "add", "one", "latest")
	sound := run("cat {inputs} > n; echo {cut}", "--dataset", "v2", "--dataset", "one", "--each", "cut=x,y")
	g.Run("get", sound, "sound")
	g.Run("logs", sound)
	g.Run("dataset", "add", "outputs", "--from-task", sound)
	g.Run("get", run("cat {inputs} > n", "--dataset", "outputs"), "chained")
}

func TestCopiesThatAnOriginTellsApartAreFetchedWithAWarning(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	for _, name := range []string{"trial/a", "trial/b", "trial/c"} {
		g.Write(g.Archive, name, []byte("1\n"))
	}
	g.Run("dataset", "add", "trial", "trial")
	task := g.Run("submit", "--wait", "--dataset", "trial", "--output", "n", "--", "cp", "{input}", "n")
	merged := g.merge(task)
	g.Run("wait", merged)
	for _, task := range []string{task, merged} {
		g.says(`"trial/a" and "trial/b" of the dataset trial are equal (and 1 more files repeat another); they are copies`, "get", task, task)
	}

	// A fault costs time, and is no verdict.
	g.Kill("origin-0")
	_, err := g.Admin.WithPatience(0).Tasks.Show(t.Context(), &api.ShowRequest{Task: must(strconv.ParseUint(merged, 10, 64))(t), CompareInputs: true})
	if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "origin-0") {
		t.Errorf("while the origin is down: %v", err)
	}
	must(0, g.Start("origin-0"))(t)
	g.says("they are copies", "get", merged, "again")
	away := t.TempDir() + "/trial"
	must(0, os.Rename(g.Archive+"/trial", away))(t)
	_, err = g.Admin.WithPatience(0).Tasks.Show(t.Context(), &api.ShowRequest{Task: must(strconv.ParseUint(merged, 10, 64))(t), CompareInputs: true})
	if connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("while their folder is away: %v", err)
	}
	must(0, os.Rename(away, g.Archive+"/trial"))(t)

	// Now it may have been a link when it was read.
	g.Write(g.Archive, "new", []byte("1\n"))
	must(0, os.Rename(g.Archive+"/new", g.Archive+"/trial/c"))(t)
	g.refuses("no origin shows them to be separate files", "get", merged, "later")
}
