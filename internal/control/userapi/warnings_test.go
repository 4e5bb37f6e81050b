package userapi_test

import (
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestARemovalThatARetryMadeGoodSpoilsNoDataset(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	task := g.Run("submit", "--output", "out", "--", "cp", "fix", "out")
	g.refuses("failed", "wait", task)
	g.Run("rm", task+".0")
	g.Write(g.Work, "fix", []byte("x"))
	g.Run("retry", task, "--send", "fix")
	g.Run("wait", task)
	dataset := g.Run("dataset", "add", "d", "--from-task", task)
	warned := func() bool {
		out, said, _ := g.Try("dataset", "show", dataset)
		return strings.Contains(out+said, "removed")
	}
	if warned() {
		t.Error("a whole dataset is said to have lost files")
	}
	g.Run("rm", "--force", task+".0")
	if !warned() {
		t.Error("a dataset that has lost its file is not said to")
	}
}

func TestWhatATaskLacksIsToldWithItsLogsAndItsDataset(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	task := g.Run("submit", "--count", "3", "--max-jobs", "2", "--wait", "--", "sh", "-c", "echo sum {job} | tee out")
	if _, said, code := g.Try("dataset", "add", "d", "--from-task", task); code != 0 || !strings.Contains(said, "incomplete results") {
		t.Errorf("a dataset of a trial's outputs was added with exit %d and %q", code, said)
	}
	g.Run("logs", task)
	g.Run("rm", "--force", task+".0")
	if out, said, code := g.Try("logs", task); code != 1 || !strings.Contains(said, "have been removed") || !strings.Contains(out, "sum 1") {
		t.Errorf("without job 0, logs exited %d with %q and %q", code, out, said)
	}
}
