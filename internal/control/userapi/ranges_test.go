package userapi_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/client"
)

func TestRangesThatAreLeftOutOrSampled(t *testing.T) {
	t.Parallel()
	all := start(t, func(*api.Settings) {})
	for name, file := range map[string]string{"a": "source-tree", "b": "friend-with-sum-tree"} { // of 100 events each
		all.Write(all.Archive, "d/"+name+".root", must(os.ReadFile("../../data/rootfile/testdata/skims/"+file+".root"))(all))
	}
	all.Run("dataset", "add", "d", "d")
	submit := func(g grid, flags, script string) string {
		return g.Run(slices.Concat(strings.Fields("submit --dataset d --entries Events --output n "+flags),
			[]string{"--merge", "sh -c 'cat {parts} > {output}'", "--", "sh", "-c", ": {input}; seq {first} {last} | sed '$d' > n; " + script})...)
	}
	for name, c := range map[string]struct {
		flags, good string // b's ranges fail from that entry on
		leftOut     uint32 // or 0 if the task fails
	}{
		"too many": {"--skip-failed 1", "50", 0}, "just so many": {"--skip-failed 2", "50", 2},
		"a whole job": {"--skip-failed 1", "0", 1}, "a whole file": {"--skip-failed 1 --files-per-job 2", "0", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := all.with(t)
			task := submit(g, "--entries-per-step 25 "+c.flags, "case {input} in *b.root) test {first} -lt "+c.good+"; esac")
			if _, _, code := g.Try("wait", task); code != 0 && c.leftOut == 0 { // bug 8000
				g.Run("retry", task)
				g.Try("wait", task)
			}
			if s := g.status(task); s.GetSkippedSteps() != c.leftOut || (s.GetState() == client.Done) != (c.leftOut > 0) {
				t.Errorf("the task is %v", s)
			}
		})
	}
	sample := func(g grid, flags string) string {
		merged := g.merge(submit(g, flags, "test {first} -lt {last}"))
		g.Run("wait", merged)
		return g.Run("logs", merged+".0")
	}
	t.Run("fixed ranges take the same sample", func(t *testing.T) {
		t.Parallel()
		g := all.with(t)
		if plain, fixed := sample(g, "--sample 20%"), sample(g, "--sample 20% --entries-per-step 25"); plain != fixed || len(strings.Fields(plain)) != 40 {
			t.Errorf("the samples are %q and %q", plain, fixed)
		}
	})
	t.Run("merges pass over jobs with none, on every level", func(t *testing.T) {
		t.Parallel()
		g := all.with(t)
		for _, name := range []string{"source-rntuple", "friend-with-sum-rntuple", "folders", "friend-late", "friend-late-reversed"} {
			g.Write(g.Archive, "many/"+name+".root", must(os.ReadFile("../../data/rootfile/testdata/skims/"+name+".root"))(g))
		}
		g.Run("dataset", "add", "many", "many")
		merged := g.merge(submit(g, "--dataset many --sample 0.000001%", "false"), "--fan-in", "2")
		if g.Run("wait", merged); !g.get(merged).Sampled {
			t.Error("the result is no sample")
		}
	})
	t.Run("a file with no entry in the sample is not run", func(t *testing.T) {
		t.Parallel()
		if got := sample(all.with(t), "--sample 0.36%"); len(strings.Fields(got)) != 1 {
			t.Errorf("the sample is %q", got)
		}
	})
}
