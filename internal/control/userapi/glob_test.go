package userapi_test

import (
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestPatternsPickFilesOfTheArchiveAndOutputs(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	for _, name := range []string{"top.root", "r/a1/x.root", "r/a1/x.log", "r/a2/deep/y.root", "r/b/z.root", "r/[ab].root", "r/a.root"} {
		g.Write(g.Archive, name, nil)
	}
	for patterns, want := range map[string]string{
		"*.root":                  "top.root",
		"/r/*/*.root":             "r/a1/x.root r/b/z.root",
		"r/a*/**/*.root r/a1/x.*": "r/a1/x.log r/a1/x.root r/a2/deep/y.root",
		"r/a?/ top.root":          "r/a1/x.log r/a1/x.root r/a2/deep/y.root top.root",
		"r/[ab].root":             "r/[ab].root",
		"r/{a,b/z}.root":          "r/a.root r/b/z.root",
	} {
		name := g.Run(append([]string{"dataset", "add", "d"}, strings.Fields(patterns)...)...)
		if got := strings.Join(strings.Fields(strings.ReplaceAll(g.Run("dataset", "show", name, "--files"), "\t0", "")), " "); got != want {
			t.Errorf("%s gave %s, want %s", patterns, got, want)
		}
	}
	g.refuses("nothing in the archive matches", "dataset", "add", "d", "r/*.root", "r/*.typo")
	g.refuses("nothing in the archive matches", "dataset", "add", "d", "typo/*")
	g.refuses("slashes around it", "dataset", "add", "d", "r/**.root")

	task := g.Run("submit", "--count", "2", "--wait", "--", "sh", "-c", "mkdir p; touch h.root p/{job}.png")
	g.Run("get", task, "out", "--glob", "*.root", "1.png")
	files := must(filepath.Glob(filepath.Join(g.Work, "out/?/*")))(t)
	if got := strings.ReplaceAll(strings.Join(files, " "), g.Work+"/out/", ""); got != "0/h.root 1/h.root 1/p" {
		t.Errorf("get fetched %s", got)
	}
	g.refuses("no output", "get", task, "out", "*.typo")
}

func TestAPatternThatIsSlowToMatchIsRefused(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	task := g.Run("submit", "--wait", "--", "sh", "-c", "for i in $(seq 1000); do : > "+strings.Repeat("a", 245)+"$i; done")
	slow := strings.Repeat("{,}", 10) + "*" + strings.Repeat("a", 125) + "b"
	g.refuses("too long to match", "submit", "--input-task", task, "--glob", slow, "--", "cat", "{input}")
}
