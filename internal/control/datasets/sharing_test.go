package datasets_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"example.org/tess/api"
)

func (g grid) as(user string, groups ...string) grid { return grid{g.As(user, groups...), g.TB} }

// skim copies each file of a dataset to an output, beside one that is no data.
func (g grid) skim(dataset string) string {
	return strings.TrimSpace(g.Run("submit", "--wait", "--dataset", dataset, "--files-per-job", "1", "--output", "*.txt",
		"--", "sh", "-c", "cat {inputs} > skim.txt; echo no > cutflow.txt"))
}

func TestGroupsKeepProductions(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	for i := range 11 { // so that job numbers differ in length
		g.Write(g.Archive, fmt.Sprintf("a/%02d", i), []byte("a"))
	}
	for _, era := range []string{"b", "c", "d"} {
		g.Write(g.Archive, era+"/0", []byte(era))
	}
	alice, bob, carol := g.as("alice", "top"), g.as("bob", "top"), g.as("carol", "higgs")
	skimOf := func(user grid, era string) string {
		g.Run("dataset", "add", "data", era)
		return user.skim("data")
	}
	a, b, c, d, again := skimOf(alice, "a"), skimOf(bob, "b"), skimOf(alice, "c"), skimOf(bob, "d"), skimOf(bob, "b")

	alice.refuses("one of your groups", "dataset", "add", "skim", "--from-task", b, "--group", "tpo")
	alice.Run("dataset", "add", "skim", "--from-task", b, "--glob", "skim.txt", "--group", "top")
	carol.refuses("belongs to the group top", "dataset", "add", "skim", "a")
	bob.refuses(`have both read "b/0"`, "dataset", "add", "skim", "--extend", "--from-task", again)
	bob.refuses("twice", "dataset", "add", "skim", "--extend", "--from-task", b)
	bob.Run("dataset", "add", "both", "--from-task", b, "--from-task", again, "--allow-overlap")

	var adds sync.WaitGroup
	for _, task := range []string{a, c, d} {
		adds.Go(func() {
			if _, stderr, code := bob.Try("dataset", "add", "skim", "--extend", "--from-task", task); code != 0 {
				t.Errorf("extend with task %s: %s", task, stderr)
			}
		})
	}
	adds.Wait()
	_, err := g.Admin.Datasets.AddDataset(g.Context(), &api.AddDatasetRequest{Name: "skim", Extends: 1, FromTasks: []uint64{1}})
	if err == nil || !strings.Contains(err.Error(), "no longer the newest") {
		t.Fatalf("extending an old version, which would drop files, gave %v", err)
	}

	read := []string{"submit", "--dataset", "skim", "--files-per-job", "99", "--", "cat", "{inputs}"}
	carol.refuses("not shared", read...)
	carol.refuses("belongs to the group top", "dataset", "share", "skim", "--with", "higgs")
	alice.Run("dataset", "share", "skim", "--with", "higgs")
	carol.prints(strings.TrimSpace(carol.Run(read...)), "aaaaaaaaaaabcd")
	for name, want := range map[string]string{a + ".10/skim.txt": "a", b + ".0/skim.txt": "b", d + ".0/skim.txt": "d"} {
		if got := carol.Run("cat", "--region", "r0", "skim", name); got != want {
			t.Errorf("%s holds %q", name, got)
		}
	}
	carol.refuses("belongs to", "dataset", "rm", "skim@1")
	bob.Run("dataset", "rm", "skim@1")
	bob.refuses("is made of outputs of task "+d, "rm", d)

	alice.Run("dataset", "add", "skim", "--from-task", a)
	carol.Run("dataset", "show", "skim@5")
	bob.Run("dataset", "share", "skim", "--without", "higgs")
	carol.refuses("not shared", "dataset", "show", "skim@4")

	bob.Run("rm", "--force", d+".0")
	bob.refuses("removed", "submit", "--dataset", "skim@4", "--", "cat", "{inputs}")
}

func TestAGroupCannotShareWhatWasPrivate(t *testing.T) {
	t.Parallel()
	g, dir := start(t, func(*api.Settings) {}), t.TempDir()
	g.Write(dir, "model", []byte("weights"))
	file := filepath.Join(dir, "model")
	alice, bob, carol := g.as("alice", "top"), g.as("bob", "top"), g.as("carol", "higgs")
	alice.Run("dataset", "upload", "model", file, "--private")
	alice.Run("dataset", "upload", "model", file, "--group", "top")
	alice.refuses("cannot be private", "dataset", "upload", "model", file, "--private")
	bob.Run("dataset", "share", "model", "--with", "higgs")
	carol.Run("cat", "--region", "r0", "model@2", "model")
	carol.refuses("not shared", "cat", "--region", "r0", "model@1", "model")
	bob.refuses("not shared", "cat", "--region", "r0", "model@1", "model")
}
