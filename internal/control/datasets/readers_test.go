package datasets_test

import (
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestNewFilesGoToNoGroupThatTheirAdderIsNotIn(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	alice, erin, moved := g.as("alice", "higgs"), g.as("erin", "higgs", "exo"), g.as("erin", "exo")
	erin.Run("dataset", "upload", "blind", g.file("salt", "1"), "--group", "higgs")
	alice.Run("dataset", "upload", "blind", g.file("salt", "2"))
	moved.refuses("not shared", "dataset", "show", "blind@2")
	if shown := alice.Run("dataset", "show", "blind@1"); !strings.Contains(shown, "readable by exo") {
		t.Errorf("a reader is not named: %s", shown)
	}
	erin.Run("dataset", "upload", "calib", g.file("gains", "1"))
	moved.Run("dataset", "upload", "calib", g.file("gains", "2"))
	alice.refuses("not shared", "dataset", "show", "calib@2")
}

func TestARemovalLetsNoGroupBack(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	bob, carol := g.as("bob", "higgs", "top"), g.as("carol", "top")
	bob.Run("dataset", "upload", "blind", g.file("salt", "1"))
	bob.Run("dataset", "share", "blind", "--without", "top")
	bob.Run("dataset", "rm", "blind")
	bob.Run("dataset", "upload", "blind", g.file("salt", "2"))
	carol.refuses("not shared", "dataset", "show", "blind")
	bob.Run("dataset", "rm", "blind")
	g.as("dave", "top").Run("dataset", "upload", "blind", g.file("salt", "3"))
	carol.Run("dataset", "show", "blind")
}

func TestARemovedVersionIsWithdrawnWithTheOthers(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	bob, carol := g.as("bob", "top"), g.as("carol", "top")
	made := bob.Run("submit", "--wait", "--", "sh", "-c", "echo >o")
	bob.Run("dataset", "add", "skim", "--from-task", made)
	failed := carol.Run("submit", "--dataset", "skim", "--", "false", "{input}")
	bob.Run("dataset", "add", "skim", "--from-task", made)
	bob.Run("dataset", "rm", "skim@1")
	carol.refuses("failed", "wait", failed)
	carol.Run("retry", failed)
	carol.refuses("failed", "wait", failed)
	bob.Run("dataset", "share", "skim", "--without", "top")
	carol.refuses("not shared", "retry", failed)
}

func TestADryRunCountsAColleaguesSteps(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.Write(g.Archive, "a", []byte("event"))
	g.Run("dataset", "add", "raw", "a")
	task := []string{"--reuse", "--dataset", "raw", "--", "cat", "{input}"}
	g.as("alice", "higgs").Run(append([]string{"submit", "--wait"}, task...)...)
	reuseFor := func(group string) (said string) {
		stdout, stderr, _ := g.as("bob", group).Try(append([]string{"submit", "--dry-run"}, task...)...)
		for line := range strings.Lines(stdout + "\n" + stderr) {
			if strings.Contains(strings.ToLower(line), "reus") {
				said += line
			}
		}
		return said
	}
	if colleague := reuseFor("higgs"); colleague == reuseFor("top") {
		t.Errorf("a colleague is told what a stranger is: %q", colleague)
	}
}
