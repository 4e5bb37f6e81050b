package userapi_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/api"
)

// relink makes a name in a folder a symlink, whatever it was.
func (g grid) relink(folder, name, target string) {
	g.check(os.RemoveAll(filepath.Join(folder, name)), os.Symlink(target, filepath.Join(folder, name)))
}

func TestAPathMeansWhatTheNewestAddSawThere(t *testing.T) {
	t.Parallel()
	for name, add := range map[string][]string{
		"folder": {"add", "d", "calib"},
		"list":   {"add", "d", "--from", "list"},
		"upload": {"upload", "d", "calib"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := start(t, func(*api.Settings) {})
			top := g.Archive
			if name == "upload" {
				top = g.Work
			}
			reads := func(want, dataset, input string) {
				t.Helper()
				g.Write(g.Work, "t.yaml", []byte(dataset+"\njobs: [{inputs: '"+input+"'}]"))
				g.prints(g.Run("submit", "--file", "t.yaml", "--", "sh", "-c", `printf %s= "$(basename {input})"; cat {input}`), "latest="+want)
			}
			g.Write(g.Work, "list", []byte("calib/latest\t3\ncalib/v1\t3\ncalib/v2\t3\n"))
			for file, text := range map[string]string{"latest": "old", "v1": "one", "v2": "two"} {
				g.Write(top, "calib/"+file, []byte(text))
			}
			g.Run(append([]string{"dataset"}, add...)...)
			reads("old", "", "calib/latest")
			for _, step := range [][2]string{{"v2", "two"}, {"v1", "one"}} {
				g.relink(top, "calib/latest", step[0])
				if _, said, _ := g.Try(append([]string{"dataset"}, add...)...); !strings.Contains(said, "Added 2 files") || !strings.Contains(said, "1 further name") {
					t.Errorf("with a link among three names it said %q", said)
				}
				reads(step[1], "", "calib/latest")
				reads(step[1], "dataset: d", "calib/latest")
				g.gives(step[1], "d", "calib/latest")
			}
			reads("two", "", "d@2:calib/latest")
			g.prints(g.Run("submit", "--dataset", "d", "--files-per-job", "9", "--", "cat", "{inputs}"), "onetwo")
		})
	}
}

// Hard links stand for XRootD's symlinks here: neither shows which name will move.
func TestANameThatStandsForSeveralNeverGivesAnotherFile(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	link := func(name, target string) {
		g.check(os.RemoveAll(g.Archive+"/"+name), os.Link(g.Archive+"/"+target, g.Archive+"/"+name))
	}
	g.Write(g.Archive, "next", []byte("new"))
	g.Write(g.Archive, "run/run2", []byte("two"))
	link("run/latest", "run/run2")
	g.adds("run/run2", "run")
	link("run/latest", "next")
	g.gives("two", "d", "run/run2")

	for folder, args := range map[string][]string{"named": {"named"}, "listed": {"--from", "list"}} {
		g.Write(g.Work, "list", []byte("listed/current\t3\nlisted/old\t3\n"))
		g.Write(g.Archive, folder+"/old", []byte("old"))
		link(folder+"/current", folder+"/old")
		g.adds(folder+"/current", args...)
		link(folder+"/current", "next")
		g.refuses("one of several names", "cat", "--region", "r0", "d", folder+"/current")
		g.gives("old", "d", folder+"/old")
		g.gives("new", g.add(args...), folder+"/current")
	}
}
