package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/rootfile/rootfiletest"
	"example.org/tess/internal/localgrid/gridtest"
)

// samples is a grid with the datasets tt and wj, whose files have the same names.
type samples struct {
	*gridtest.Grid
	t    *testing.T
	gate string
}

func startSamples(t *testing.T) samples {
	t.Parallel()
	gate, shape := t.TempDir(), gridtest.Small()
	if err := os.Chmod(gate, 0o755); err != nil {
		t.Fatal(err)
	}
	shape.Pilots, shape.Slots, shape.Mounts = 2, 2, []string{gate}
	g := gridtest.Start(t, shape)
	for i, sample := range []string{"tt", "wj"} {
		for file := range 3 {
			g.Write(g.Archive, fmt.Sprintf("data/%s/f%d.txt", sample, file), fmt.Appendf(nil, "%s%d\n", sample, file))
			g.Write(g.Archive, fmt.Sprintf("scores/%s/f%d_nn.txt", sample, file), fmt.Appendf(nil, "nn-%s%d\n", sample, file))
		}
		g.Run("dataset", "add", sample, "data/"+sample, "--meta", fmt.Sprint("xsec=", i+1, " pb"), "--meta", "year=2018")
	}
	return samples{g, t, gate}
}

func (s samples) submit(flags string, command ...string) string {
	s.t.Helper()
	return s.Run(slices.Concat([]string{"submit"}, strings.Fields(flags), []string{"--"}, command)...)
}

// words waits for a task, and returns what its jobs printed.
func (s samples) words(task string) (words []string) {
	s.t.Helper()
	s.Run("wait", task)
	for job := range status(s.t, s.Grid, task).GetTotal() {
		words = append(words, strings.Fields(s.Run("logs", "--stdout", fmt.Sprint(task, ".", job)))...)
	}
	return words
}

func (s samples) prints(task, want string) {
	s.t.Helper()
	if got := strings.Join(s.words(task), " "); got != want {
		s.t.Errorf("task %s printed %q, want %q", task, got, want)
	}
}

func (s samples) fails(want string, args ...string) {
	s.t.Helper()
	if _, stderr, code := s.Try(append(strings.Fields(args[0]), args[1:]...)...); code == 0 || !strings.Contains(stderr, want) {
		s.t.Errorf("%q exits %d with %q, want %q", args, code, stderr, want)
	}
}

func (s samples) until(name string) string {
	return fmt.Sprintf("until [ -e %s/%s ]; do sleep 0.05; done; ", s.gate, name)
}

func TestMetadataFollowsASampleThroughAChain(t *testing.T) {
	s := startSamples(t)
	skim := s.submit("--dataset tt --dataset wj --files-per-job 3 --output y{meta.year}", "sh", "-c", "echo {meta.xsec} | tee y2018")
	next := s.submit("--input-task "+skim, "echo", "{dataset}", "{meta.xsec}")
	merged := s.Run("merge", skim, "--output", "y2018", "--", "sh", "-c", "cat {parts} > {output}; echo {meta.xsec}")
	s.prints(skim, "1 pb 2 pb")
	s.prints(next, "tt 1 pb wj 2 pb")
	s.prints(merged, "1 pb 2 pb")
	s.Run("dataset", "add", "skim", "--from-task", skim, "--meta", "year=2019")
	s.prints(s.submit("--dataset skim", "echo", "{meta.xsec}", "{meta.year}"), "1 pb 2019 2 pb 2019")
	s.prints(s.submit("--dataset tt --max-jobs 1 --each meta.year=label", "echo", "{meta.year}"), "label")
	s.Run("get", next, "out")
	if manifest := string(must(os.ReadFile(filepath.Join(s.Work, "out/manifest.json")))); !strings.Contains(manifest, "2 pb") {
		t.Errorf("the manifest lacks the metadata:\n%s", manifest)
	}

	s.fails("the dataset tt has only xsec, year", "submit --dataset tt -- sh -c", "echo the {meta.xs} here")
	s.fails("no one dataset", "submit --gather --input-task "+skim+" -- echo {meta.year} {meta.xsec}")
	s.Run("dataset", "add", "tt", "data/tt")
	s.fails("has no metadata", "submit --dataset tt -- echo {meta.year}")
	s.Write(s.Work, "listed.yaml", []byte("command: echo {meta.xsec}\ndataset: [tt@1, wj]\njobs:\n- inputs: data/wj/f1.txt\n- inputs: data/tt/f1.txt\n"))
	s.prints(s.Run("submit", "--file", "listed.yaml"), "2 pb 1 pb")
}

func TestSeedsDifferBetweenStepsAndTasksAndNotBetweenAttempts(t *testing.T) {
	s := startSamples(t)
	s.Write(s.Archive, "events/a.root", rootfiletest.Tree(t, 1, 1))
	s.Run("dataset", "add", "events", "events")
	const loop = `while echo "$TESS_VALUES" >"$TESS_ASK" && { read -r step; read -r seed; } <"$TESS_STEP"; do echo $seed; done`
	var all []string
	for _, task := range []string{
		s.submit("--count 3 --slices 4", "echo", "{seed}"),
		s.submit("--count 3 --slices 4", "echo", "{seed}"),
		s.submit("--count 3 --slices 4 --stay-up", "sh", "-c", loop, "{seed}"),
		s.submit("--input-task "+s.submit("--dataset tt", "cp", "{input}", "out"), "echo", "{seed}"),
	} {
		all = append(all, s.words(task)...)
	}
	for _, seed := range all {
		if n, err := strconv.Atoi(seed); err != nil || n < 1 || n > api.MaxSeed {
			t.Errorf("a seed is %q", seed)
		}
	}
	if distinct := slices.Compact(slices.Sorted(slices.Values(all))); len(distinct) != 39 {
		t.Errorf("39 steps have %d seeds: %v", len(distinct), all)
	}

	failing := s.submit("--dataset events --entries Events --entries-per-step 1000000000", "sh", "-c", ": {input} {first} {last}; echo {seed}; test -e "+s.gate+"/mended")
	s.fails("exited with code 1", "wait "+failing)
	first := s.Run("logs", "--stdout", failing+".0")
	s.Write(s.gate, "mended", nil)
	s.Run("retry", failing)
	s.prints(failing, first)

	s.prints(s.submit("--each seed=5,6", "echo", "{seed}"), "5 6")
	s.prints(s.submit("--text seed", "echo", "{seed}"), "{seed}")
	s.fails("env S={seed}", "submit --env S={seed} -- true")
	s.fails("--reuse cannot go with {seed}", "submit --reuse -- echo {seed}")
	old := s.submit("--slices 2 --stay-up", "sh", "-c", `while echo >"$TESS_ASK" && read -r step <"$TESS_STEP"; do echo $0; done`, "{seed}")
	s.fails("does not ask for each step's seed", "wait "+old)
}

func TestSecondInputsComeFromDatasetsAndTasks(t *testing.T) {
	s := startSamples(t)
	s.Run("dataset", "add", "scores", "scores")
	pairs := "\ufeff# input, friend\r\n"
	for _, name := range strings.Fields("tt/f0 tt/f1 tt/f2 wj/f2") {
		pairs += fmt.Sprintf("data/%s.txt, scores/%[1]s_nn.txt\r\n", name)
	}
	s.Write(s.Work, "pairs.csv", []byte(pairs))
	model := s.submit("", "sh", "-c", s.until("go")+"echo model > model; echo log > log")
	// Its jobs are in another order than those of the tasks that follow.
	made := s.submit("--dataset wj --dataset tt --files-per-job 2 --keep-steps --output w --each syst=up,down", "sh", "-c", s.until("go")+"echo {syst}-$(cat {input}) > w")
	seconds := fmt.Sprintf(" --with m=task:%s:model --friend w=task:%s ", model, made)
	waiting := s.submit("--dataset tt --files-per-job 3 --each syst=down --friend nn=scores --friend-list nn=pairs.csv"+seconds, "sh", "-c", "cat {input} {nn} {w} {m}; : {syst}")
	chained := s.submit("--input-task "+model+" --glob log --friend beside=task:"+model+" --with all=wj", "cat", "{input}", "{beside}", "{all}")
	ambiguous := s.submit("--dataset tt"+seconds, "cat", "{input}", "{w}", "{m}")
	s.Write(s.Work, "task.yaml", fmt.Appendf(nil, "command: cat {inputs} {nn} {m}\nwith: {m: 'task:%s:model'}\nfriend: {nn: scores}\nfriend-list: {nn: pairs.csv}\njobs:\n- inputs: [data/wj/f2.txt, data/tt/f0.txt]\n", model))
	listed := s.Run("submit", "--file", "task.yaml")
	s.Kill(must(s.Admin.Overview.Grid(t.Context(), new(api.GridRequest))).GetLeader())
	s.Write(s.gate, "go", nil)

	s.prints(waiting, "tt0 nn-tt0 down-tt0 model tt1 nn-tt1 down-tt1 model tt2 nn-tt2 down-tt2 model")
	s.prints(chained, "log model wj0 wj1 wj2")
	s.prints(listed, "wj2 tt0 nn-wj2 nn-tt0 model")
	s.fails("3 failed", "wait "+ambiguous)
	s.fails("data/tt/f0.txt pairs with both", "wait "+ambiguous)
	if out := s.Run("run-local", listed+".0"); !strings.Contains(out, "nn-tt0\nmodel") {
		t.Errorf("run-local prints %q", out)
	}

	s.Run("dataset", "add", "weights", "--from-task", made)
	again := s.submit("--dataset wj --files-per-job 3 --slices 2 --stream=file --each syst=up --friend w=weights --with m=task:"+model+":model",
		"sh", "-c", "test -e "+s.gate+"/mended && cat {w} {m} && : {input} {syst} {slice}")
	s.fails("exited with code 1", "wait "+again)
	s.Write(s.gate, "mended", nil)
	s.Run("retry", again)
	s.prints(again, "up-wj0 model up-wj0 model up-wj1 model up-wj1 model up-wj2 model up-wj2 model")

	running := s.submit("--with m=task:"+model, "sh", "-c", s.until("end")+"cat {m}")
	s.fails("task "+running, "rm "+model)
	if _, stderr, _ := s.As("eve").Try("submit", "--with", "m=task:"+model, "--", "cat", "{m}"); !strings.Contains(stderr, "another user's") {
		t.Errorf("a stranger who names the model is told %q", stderr)
	}
	if _, stderr, _ := s.As("eve").Try("submit", "--with", "m=weights", "--", "cat", "{m}"); !strings.Contains(stderr, "another user's") {
		t.Errorf("a stranger who names the weights is told %q", stderr)
	}
}

func TestAFriendThatDoesNotFitFailsByName(t *testing.T) {
	s := startSamples(t)
	s.Run("dataset", "add", "some", "scores/tt", "scores/wj/f0_nn.txt")
	s.Run("dataset", "add", "of-tt", "scores/tt")
	s.fails("no file pairs with data/wj/f1.txt", "submit --dataset wj --friend nn=some -- cat {input} {nn}")
	s.fails("is that of data/tt/f0.txt", "submit --dataset wj --friend nn=of-tt -- cat {input} {nn}")
	s.fails("say which files pair with --friend-list nn=FILE", "wait "+s.submit("--dataset tt --friend nn=of-tt", "cat", "{input}", "{nn}"))
	for list, want := range map[string]string{
		"data/tt/f0.txt scores/tt/f0_nn.txt": "has no line for data/tt/f1.txt",
		"data/ scores/":                      "pairs data/tt/f0.txt with scores/tt/f0.txt, and the friend has 0 files",
		"data/tt/ scores/tt/f0_nn.txt":       "line 1: write an input and its friend",
		"data/tt/f0.txt\tscores/tt/f0_nn.txt\ndata/tt/f1.txt scores/tt/f0_nn.txt": "would pair with both",
	} {
		s.Write(s.Work, "pairs", []byte(list))
		s.fails(want, "submit --dataset tt --friend nn=of-tt --friend-list nn=pairs -- cat {input} {nn}")
	}
	s.Write(s.Work, "pairs", []byte("data/tt/ scores/tt/\n")) // the loop may have left one that cannot be read
	s.fails("given twice for nn", "submit --dataset tt --friend nn=of-tt --friend-list nn=pairs --friend-list nn=more -- cat {input} {nn}")
	s.fails("nn names both", "submit --dataset tt --each nn=1 --friend nn=of-tt -- cat {input} {nn}")
	s.fails("does not use {nn}", "submit --dataset tt --friend nn=of-tt -- cat {input}")
	joined := s.submit("--dataset tt --files-per-job 2 --each syst=up", "sh", "-c", "cat {inputs} > {syst}")
	s.Run("wait", joined)
	s.fails("from 2 inputs together", "submit --dataset tt --friend nn=task:"+joined+" -- cat {input} {nn}")
	s.fails("syst names both", "submit --input-task "+joined+" --with syst=wj -- cat {input} {syst}")

	s.Write(s.Archive, "events/a.root", rootfiletest.Tree(t, 1, 2))
	s.Write(s.Archive, "short/a.root", rootfiletest.Tree(t, 2, 1))
	s.Run("dataset", "add", "events", "events")
	s.Run("dataset", "add", "short", "short")
	whole := s.submit("--dataset events --friend f=short", "echo", "{input}", "{f}")
	ranges := s.submit("--dataset events --friend f=short --entries Events --stream", "echo", "{input}", "{f}", "{first}", "{last}")
	s.fails("short/a.root cannot be the friend of events/a.root", "wait "+whole)
	s.fails("short/a.root cannot be the friend of events/a.root", "wait "+ranges)
	sampled := s.submit("--dataset events --entries Events --sample 50%", "sh", "-c", "echo {first} {last}", "{input}")
	s.Run("wait", sampled)
	s.fails("ran only a sample", "submit --dataset events --friend f=task:"+sampled+":stdout -- cat {input} {f}")
}
