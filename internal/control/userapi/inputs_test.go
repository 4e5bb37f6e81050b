package userapi_test

import (
	"slices"
	"testing"

	"example.org/tess/api"
)

func TestAChainGetsAllItsInputs(t *testing.T) {
	t.Parallel()
	all := start(t, func(*api.Settings) {})
	for name, text := range map[string]string{"data/a": "1", "data/b": "2", "data/c": "3", "mc/a": "4"} {
		all.Write(all.Archive, name, []byte(text))
	}
	all.Run("dataset", "add", "data", "data")
	all.Run("dataset", "add", "mc", "mc")
	gather := func(g grid, task string, flags ...string) string {
		return g.Run(slices.Concat([]string{"submit", "--input-task", task, "--gather"}, flags, []string{"--", "cat", "{inputs}"})...)
	}
	results := func(g grid, task string, want ...string) {
		g.Helper()
		merged := g.merge(task, "--wait")
		var got []string
		for _, job := range g.get(merged).Jobs {
			got = append(got, g.result(merged+"/"+string(rune('0'+job.Job))+"/n"))
		}
		if !slices.Equal(got, want) {
			g.Errorf("the merge of %s made %q, want %q", task, got, want)
		}
	}

	t.Run("however many steps each job had, and no logs", func(t *testing.T) {
		g := all.with(t)
		task := g.Run("submit", "--dataset", "data", "--files-per-job", "2", "--", "sh", "-c", "mkdir out; cp {input} out/h; echo log")
		for _, pattern := range []string{"out/*", "step-*/out/h", "*out*", "*"} {
			g.prints(gather(g, task, "--glob", pattern), "123")
		}
		g.prints(gather(g, task, "--glob", "stdout"), "log\nlog\nlog")
		g.Run("get", task, "got", "--glob", "out/*")
		g.result("got/0/step-1/out/h")
	})

	t.Run("and no folder of the program's own for a step", func(t *testing.T) {
		g := all.with(t)
		task := g.Run("submit", "--wait", "--", "sh", "-c", "for s in gen reco 1 2; do mkdir step-$s; echo $s >step-$s/o; done")
		g.refuses("has no output", "merge", task, "--output", "o", "--", "sh", "-c", "cat {parts} >{output}")
		g.prints(g.Run("merge", task, "--output", "step-2/o", "--", "sh", "-c", "cat {parts} | tee {output}"), "2")
	})

	t.Run("in step order", func(t *testing.T) {
		g := all.with(t)
		task := g.Run("submit", "--count", "2", "--slices", "12", "--keep-steps", "--output", "n", "--wait", "--", "sh", "-c", "printf {slice}, > n")
		const want = "0,1,2,3,4,5,6,7,8,9,10,11,"
		g.prints(gather(g, task), want+want)
		g.Run("dataset", "add", "steps", "--from-task", task)
		g.prints(g.Run("submit", "--dataset", "steps", "--files-per-job", "24", "--", "cat", "{inputs}"), want+want)
	})

	t.Run("described at any size", func(t *testing.T) {
		g := all.with(t)
		task := g.Run("submit", "--each", "v="+string(slices.Repeat([]byte("x"), 20_000)), "--", "sh", "-c", ": {v}; touch 0 1 2 3 4 5 6 7")
		g.prints(g.Run("submit", "--input-task", task, "--gather", "--", "sh", "-c", `grep -o '"labels"' "$TESS_INPUTS_FILE" | wc -l`), "8")
		g.refuses("TESS_INPUTS_FILE", "submit", "--input-task", task, "--gather", "--", "sh", "-c", `echo "$TESS_INPUTS"`)
	})

	t.Run("with their dataset, if listed", func(t *testing.T) {
		g := all.with(t)
		run := func(jobs string) []string {
			g.Write(g.Work, "t.yaml", []byte("dataset: [data, mc]\noutput: n\njobs: "+jobs))
			return []string{"submit", "--file", "t.yaml", "--", "sh", "-c", "printf {dataset} > n"}
		}
		results(g, g.Run(run("[{inputs: data/a}, {inputs: mc/a}, {inputs: [data/b, data/c]}]")...), "datadata", "mc")
		g.refuses("inputs of several", run("[{inputs: [data/a, mc/a]}]")...)
	})

	t.Run("with their dataset, from two tasks over one", func(t *testing.T) {
		g := all.with(t)
		skim := func() string { return g.Run("submit", "--dataset", "mc", "--output", "n", "--", "cp", "{input}", "n") }
		results(g, g.Run("submit", "--input-task", skim(), "--input-task", skim(), "--output", "n", "--", "sh", "-c", "printf {dataset} > n"), "mc", "mc")
	})
}
