package datasets_test

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
)

// file writes one of the user's own, and returns its path.
func (g grid) file(name, text string) string {
	dir := g.TempDir()
	g.Write(dir, name, []byte(text))
	return filepath.Join(dir, name)
}

func TestANewVersionHasTheReadersOfTheLast(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	alice, bob, carol := g.as("alice", "higgs"), g.as("bob", "higgs", "top"), g.as("carol", "top")
	made := func(user grid, flags ...string) string {
		return strings.TrimSpace(user.Run(append(append([]string{"submit", "--wait"}, flags...), "--", "sh", "-c", "echo >o")...))
	}
	bob.Run("dataset", "upload", "salt", g.file("s", "1"))
	bob.Run("dataset", "add", "skim", "--from-task", made(bob), "--group", "higgs")
	alice.Run("dataset", "add", "skim", "--extend", "--from-task", made(alice))
	carol.Run("dataset", "show", "skim@2")

	bob.Run("dataset", "share", "salt", "--without", "top")
	bob.Run("dataset", "share", "skim", "--without", "top")
	bob.Run("dataset", "upload", "salt", g.file("s", "2"))
	bob.Run("dataset", "add", "skim", "--from-task", made(bob))
	for _, name := range []string{"salt", "skim"} {
		carol.refuses("not shared", "dataset", "show", name)
		alice.Run("dataset", "show", name)
	}
	bob.Run("dataset", "add", "salt", "--from-task", made(bob, "--private"))
	alice.refuses("not shared", "dataset", "show", "salt")
}

func TestAGroupsDatasetIsNotAFormerMembers(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	alice, member, former := g.as("alice", "higgs"), g.as("erin", "higgs"), g.as("erin", "exo")
	member.Run("dataset", "upload", "calib", g.file("gain", "1"), "--group", "higgs")
	former.refuses("belongs to the group higgs", "dataset", "upload", "calib", g.file("gain", "7"))
	former.refuses("belongs to the group higgs", "dataset", "share", "calib", "--group", "exo")
	former.refuses("belongs to the group higgs", "dataset", "rm", "calib")
	former.refuses("not shared", "dataset", "show", "calib")

	g.as("erin", "higgs", "exo").Run("dataset", "upload", "calib", g.file("gain", "2"), "--group", "exo")
	former.Run("dataset", "share", "calib", "--group", "exo", "--without", "higgs")
	alice.refuses("not shared", "dataset", "show", "calib@2")
	alice.Run("dataset", "rm", "calib@1")
}

func TestNoStrangerDecidesWhatAListedJobReads(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	alice, bob, dave := g.as("alice", "higgs"), g.as("bob", "higgs"), g.as("dave")
	submit := func(input string) []string {
		return []string{"submit", "--file", g.file("task.yaml", `{command: [cat, "{input}"], jobs: [{inputs: ["`+input+`"]}]}`)}
	}
	reads := func(user grid, input, want string) {
		t.Helper()
		user.prints(strings.TrimSpace(user.Run(submit(input)...)), want)
	}
	dave.Run("dataset", "upload", "daves", g.file("gains", "dave"))
	dave.Run("dataset", "share", "daves", "--with", "higgs")
	alice.refuses("daves@1:gains", submit("gains")...)
	g.refuses("daves@1:gains", submit("gains")...)
	reads(alice, "daves@1:gains", "dave")

	alice.Run("dataset", "upload", "mended", g.file("gains", "mended"))
	reads(bob, "gains", "mended")
	g.Write(g.Archive, "gains", []byte("archive"))
	g.Write(g.Archive, "mended@1:gains", []byte("decoy"))
	dave.Run("dataset", "add", "all", "gains", "mended@1:gains")
	alice.refuses("both the archive and mended@1", submit("gains")...)
	reads(alice, "mended@1:gains", "mended")
	reads(g.as("carol"), "gains", "archive")
}

func TestAProductionKnowsFilesByContentAndDescent(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	join := func(a, b string) []string {
		return []string{"dataset", "add", "all", "--from-task", a, "--from-task", b}
	}
	over := func(task, glob string) string {
		return strings.TrimSpace(g.Run("submit", "--wait", "--input-task", task, "--glob", glob, "--", "sh", "-c", "cat {input} >o"))
	}
	g.Write(g.Archive, "run/a", []byte("event 1"))
	g.Write(g.Archive, "later/a", []byte("event 2"))
	g.Run("dataset", "add", "raw", "run")
	g.Run("dataset", "add", "later", "later")
	g.Run("dataset", "upload", "copy", g.file("b", "event 1"))
	first, second, later := g.skim("raw"), g.skim("raw"), g.skim("later")
	ofFirst := over(first, "skim.txt")
	g.refuses("twice", join(first, g.skim("copy"))...)
	g.refuses("twice", join(ofFirst, over(second, "skim.txt"))...)
	g.refuses("twice", join(ofFirst, second)...)
	g.refuses("twice", join(ofFirst, first)...)
	merged := strings.TrimSpace(g.Run("merge", second, "--output", "skim.txt", "--", "sh", "-c", "cat {parts} >{output}"))
	g.Run("wait", merged)
	g.refuses("twice", join(merged, first)...)

	cutflow := over(first, "cutflow.txt")
	g.Run(join(ofFirst, cutflow)...)                    // one job has divided its events between two outputs
	g.Run(join(cutflow, over(later, "cutflow.txt"))...) // two outputs happen to be equal
}

// Bug 4745. At one a second, these removals would take ten minutes.
func TestRemovingADatasetThatNobodyCanLoseIsNotRationed(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.eras("d")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for range 660 {
		must(g.Admin.Datasets.RemoveDataset(ctx, &api.RemoveDatasetRequest{Name: "d@1", Key: "once"}))(t)
	}
}
