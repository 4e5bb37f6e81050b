package datasets_test

import (
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
)

func TestASecondInputKeepsItsVersion(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.Write(g.Archive, "gains", []byte("1"))
	g.Run("dataset", "add", "calib", "gains")
	slow := g.Run("submit", "--", "sleep", "600")
	chained := []string{"submit", "--key", "k", "--input-task", slow, "--with", "g=calib", "--", "cat", "{input}", "{g}"}
	task := g.Run(chained...)
	g.Run("dataset", "add", "calib", "gains")
	if _, said, _ := g.Try(chained...); !strings.Contains(said, "calib is now calib@2") {
		t.Errorf("a repeat says %q", said)
	}
	g.refuses("task "+task, "dataset", "rm", "calib@1")
	g.Run("cancel", task)
	pinned := []string{"submit", "--wait", "--key", "pinned", "--with", "g=calib@1", "--", "cat", "{g}"}
	g.Run(pinned...)
	if _, said, _ := g.Try(pinned...); strings.Contains(said, "calib@2") {
		t.Errorf("a repeat that names its version says %q", said)
	}
	g.Run("dataset", "rm", "calib@1")
}

func TestWhatIsAskedOfADatasetIsKept(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.Write(g.Archive, "a", []byte("1"))
	if _, err := g.Admin.Expecting(2).WithPatience(time.Minute).AddDataset(g.Context(), "short", "a"); err == nil {
		t.Error("WithPatience has dropped Expecting")
	}
	g.refuses("--meta", "dataset", "add", "d", "a", "--meta", "xsec=729.8,year=2018")
	g.Run("dataset", "add", "d", "a", "--meta", "years=2017,2018", "--meta", "cut=pt>5,n==2", "--meta", "note=a, b=c")
}

func TestOutputsNamedAfterTwoInputsAreNoFriends(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.Write(g.Archive, "d/a.root", []byte("a"))
	g.Write(g.Archive, "d/a_2.root", []byte("b"))
	g.Run("dataset", "add", "d", "d")
	made := g.Run("submit", "--wait", "--dataset", "d", "--files-per-job", "2", "--", "sh", "-c", "cat {inputs} | tee a.skim a_2.score weight_a.root all.skim all.score")
	pair := func(input, friend string) []string {
		return []string{"submit", "--input-task", made, "--glob", input, "--friend", "f=task:" + made + ":" + friend, "--", "cat", "{input}", "{f}"}
	}
	g.refuses("--friend", pair("a.skim", "a_2.score")...)
	g.Run(pair("a.skim", "weight_a.root")...)
	g.Run(pair("all.skim", "all.score")...)
}
