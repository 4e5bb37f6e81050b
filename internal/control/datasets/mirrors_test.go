package datasets_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestALinkAtOneOriginHidesNoOtherBytes(t *testing.T) {
	t.Parallel()
	g, b := start(t, func(*api.Settings) {}), t.TempDir()
	g.Write(g.Archive, "calib/v1/f", []byte("1"))
	g.Write(b, "calib/v1/f", []byte("1"))
	g.check(os.Symlink("v1", b+"/calib/v2"))
	g.addOrigin("b", b)
	for data, refusal := range map[string]string{"22": "two sizes", "2": "its copies differ"} {
		g.Write(g.Archive, "calib/v2/f", []byte(data))
		g.refuses(refusal, "dataset", "add", "d", "calib")
	}
	g.Write(g.Archive, "calib/v2/f", []byte("1"))
	g.adds("calib/v1/f", "calib")
}

func TestListedJobsOverTheArchive(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.Write(g.Archive, "data/a", []byte("1"))
	g.add("data")
	g.Write(g.Work, "sf", []byte("2"))
	g.Run("dataset", "upload", "calib", "sf")
	t.Run("do not take a side file's dataset", func(t *testing.T) {
		g.Write(g.Work, "t.yaml", []byte("command: echo {dataset}\njobs: [{inputs: [data/a, sf]}]"))
		g.with(t).refuses("no one dataset", "submit", "--file", g.Work+"/t.yaml")
	})
	t.Run("are said to be a repeat", func(t *testing.T) {
		g.Write(g.Work, "t.yaml", []byte("command: cat {inputs}\njobs: [{inputs: data/a}]"))
		g.Run("dataset", "add", "data", "data")
		for _, flags := range []string{"--key k", "--key named --dataset data"} {
			for _, want := range []bool{false, true} {
				if _, said, _ := g.Try(strings.Fields("submit --file t.yaml " + flags)...); strings.Contains(said, "as they were then") != want {
					t.Errorf("%s, as a repeat: %v; it said %q", flags, want, said)
				}
			}
		}
	})
}

func TestASideFileMergesNoTwoDatasets(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	for dataset, name := range map[string]string{"data": "a", "mc": "b", "calib": "sf"} {
		g.Write(g.Work, name, []byte(name))
		g.Run("dataset", "upload", dataset, name)
	}
	g.Write(g.Work, "t.yaml", []byte("command: echo {dataset}\njobs: [{inputs: b}]"))
	g.prints(g.Run("submit", "--file", "t.yaml"), "mc")
	g.Write(g.Archive, "archived", []byte("x"))
	g.add("archived")
	for _, jobs := range []string{
		"{inputs: [a, sf]}, {inputs: [b, sf]}", "{inputs: a}, {inputs: [b, sf]}",
		"{inputs: [a, archived]}, {inputs: [b, archived]}", "{inputs: archived}, {inputs: b}",
	} {
		g.Write(g.Work, "t.yaml", []byte("command: sh -c 'cat {inputs} >o'\noutput: o\njobs: ["+jobs+"]"))
		merge := g.Run("merge", g.Run("submit", "--file", "t.yaml"), "--output", "o", "--", "sh", "-c", "cat {parts} >{output}")
		g.Run("wait", merge)
		out := t.TempDir()
		g.Run("get", merge, out)
		if results, _ := filepath.Glob(out + "/*/o"); len(results) != 2 {
			t.Errorf("the merge of %s has the results %v", jobs, results)
		}
	}
}
