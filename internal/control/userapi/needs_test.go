package userapi_test

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestARetryOrMergeChangesOnlyWhatItNames(t *testing.T) {
	t.Parallel()
	all := start(t, func(*api.Settings) {})
	requires := func(t *testing.T, task, want string) {
		t.Helper()
		g := all.with(t)
		tags := must(g.Admin.Tasks.Show(t.Context(), &api.ShowRequest{Task: g.id(task)}))(t).GetSpec().GetNeeds().GetTags()
		if plain := slices.DeleteFunc(tags, func(tag string) bool { return !api.IsPlainTag(tag) }); strings.Join(plain, " ") != want {
			t.Errorf("task %s requires %v, want %s", task, plain, want)
		}
	}

	t.Run("the task's tags", func(t *testing.T) {
		g := all.with(t)
		task := g.Run("submit", "--require", "gpu", "--output", "n", "--", "touch", "n")
		merge := func(flags ...string) string {
			return g.Run(slices.Concat([]string{"merge", task, "--output", "n"}, flags, []string{"--", "cp", "{parts}", "{output}"})...)
		}
		requires(t, merge("--arch", runtime.GOARCH), "gpu")
		requires(t, merge("--require", "big"), "big")
		g.Run("hold", task)
		requires(t, g.Run("retry", task, "--arch", runtime.GOARCH), "gpu")
		requires(t, g.Run("retry", task, "--require", "big"), "big")
	})

	t.Run("the tags of a job with needs of its own", func(t *testing.T) {
		g := all.with(t)
		g.Write(g.Work, "task.yaml", []byte("command: 'true'\nrequire: gpu\njobs: [{cores: 1}]\n"))
		task := g.Run("submit", "--file", "task.yaml")
		g.Run("cancel", task)
		retry := g.Run("retry", task, "--cancelled", "--arch", runtime.GOARCH)
		if shown := g.Run("show", retry+".0"); !strings.Contains(shown, "gpu") {
			t.Errorf("the job no longer requires gpu:\n%s", shown)
		}
	})

	t.Run("the cluster of a submit file", func(t *testing.T) {
		g := all.with(t)
		g.Write(g.Work, "job.sub", []byte("shell = echo $(Cluster); test -e go\nqueue\n"))
		task := g.Run("submit", "--condor", "job.sub")
		g.refuses("1 failed", "wait", task)
		g.Run("retry", task)
		g.refuses("1 failed", "wait", task)
		g.Write(g.Work, "go", nil)
		g.Run("retry", task, "--send", "go")
		g.prints(task, task)
	})
}
