package e2e

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/results"
)

const (
	newMark = "$(cat /proc/sys/kernel/random/uuid)"
	// markStep prints and writes what its input has, and a mark that no other run has.
	markStep  = `echo "$(cat "$0") ` + newMark + `" | tee out`
	joinParts = `sh -c 'cat "$@" >"$0"' {output} {parts}`
)

// marked is what a task of markStep has made.
type marked struct {
	task     string
	manifest results.Manifest
	contents []string // in step order
	marks    []string
}

// ranSince counts the steps whose marks are in none of the earlier results.
func (m marked) ranSince(earlier ...marked) (steps int) {
	for _, mark := range m.marks {
		if !slices.ContainsFunc(earlier, func(e marked) bool { return slices.Contains(e.marks, mark) }) {
			steps++
		}
	}
	return steps
}

func (m marked) reusedInputs() (inputs []string) {
	for _, job := range m.manifest.Jobs {
		for _, r := range job.Reused {
			inputs = append(inputs, r.Inputs...)
		}
	}
	slices.Sort(inputs)
	return inputs
}

// fetchMarked also checks that each job's log has what its outputs have, and that nothing else is fetched.
func fetchMarked(t *testing.T, g *gridtest.Grid, task string) marked {
	t.Helper()
	m, dir := marked{task: task}, t.TempDir()
	g.Run("wait", task)
	g.Run("get", task, dir)
	text, err := os.ReadFile(filepath.Join(dir, results.ManifestName))
	if err != nil || json.Unmarshal(text, &m.manifest) != nil {
		t.Fatal(string(text), err)
	}
	for _, job := range m.manifest.Jobs {
		byName, folder := map[string]string{}, os.DirFS(filepath.Join(dir, results.JobFolder(job.Job)))
		err := fs.WalkDir(folder, ".", func(path string, d fs.DirEntry, err error) error {
			if err == nil && !d.IsDir() {
				text, err = fs.ReadFile(folder, path)
				byName[d.Name()] += string(text)
			}
			return err
		})
		if err != nil || len(byName) != 3 || byName["out"] != byName["stdout"] {
			t.Fatalf("job %s.%d has %q: %v", task, job.Job, byName, err)
		}
		for line := range strings.Lines(byName["out"]) {
			content, mark, _ := strings.Cut(line, " ")
			m.contents, m.marks = append(m.contents, content), append(m.marks, mark)
		}
	}
	return m
}

// addNamed adds files that hold their own names to the dataset of a folder.
func addNamed(g *gridtest.Grid, dataset string, names ...string) {
	for _, name := range names {
		g.Write(g.Archive, dataset+"/"+name, []byte(name))
	}
	g.Run("dataset", "add", dataset, dataset+"/")
}

func submitMarked(g *gridtest.Grid, options string, more ...string) string {
	args := slices.Concat([]string{"submit", "--output", "out"}, strings.Fields(options))
	if !strings.Contains(options, "--keep-steps") {
		args = append(args, "--merge", joinParts)
	}
	if strings.Contains(options, "--reuse") {
		args = append(args, "--no-job-number")
	}
	return g.Run(slices.Concat(args, []string{"--", "sh", "-c", markStep, "{input}"}, more)...)
}

func TestStepsThatHaveRunAreNotRunAgain(t *testing.T) {
	t.Parallel()
	grid := gridtest.Start(t, gridtest.Small())
	story := func(name string, tell func(t *testing.T, g *gridtest.Grid, run func(options string, more ...string) marked)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := grid.With(t).As(name, name)
			addNamed(g, name, "a", "c", "d", "e", "f", "g", "h")
			tell(t, g, func(options string, more ...string) marked {
				t.Helper()
				if !strings.Contains(options, "--files-per-job") {
					options += " --files-per-job 3"
				}
				return fetchMarked(t, g, submitMarked(g, "--dataset "+name+" "+options, more...))
			})
		})
	}

	story("grown", func(t *testing.T, g *gridtest.Grid, run func(string, ...string) marked) {
		first := run("--reuse")
		addNamed(g, "grown", "b")
		if plan := submitMarked(g, "--dry-run --reuse --dataset grown --files-per-job 3"); !strings.Contains(plan, "7 of 8") {
			t.Errorf("the plan is %s", plan)
		}
		second := run("--reuse")
		if got := strings.Join(second.contents, ""); got != "abcdefgh" || second.ranSince(first) != 1 {
			t.Errorf("with one more file it made %s, and ran %d steps", got, second.ranSince(first))
		}
		if got := second.reusedInputs(); len(got) != 7 || slices.Contains(got, "grown/b") || len(first.reusedInputs()) > 0 {
			t.Errorf("the manifest says that it reused %v", got)
		}
		var read int64
		for job, err := range g.Admin.Jobs(t.Context(), second.manifest.Task, "") {
			for _, a := range must(job, err).GetAttempts() {
				read += a.GetUsage().GetReadBytes()
			}
		}
		if read != 1 {
			t.Errorf("it read %d bytes, where the new file has one", read)
		}
		g.Run("rm", first.task)
		for _, options := range []string{"", "--keep-steps --files-per-job 5", "--files-per-job 2 --memory 300MB --time 1h --name other"} {
			if again := run("--reuse " + options); !slices.Equal(again.marks, second.marks) {
				t.Errorf("with %q, %d steps ran again", options, again.ranSince(second))
			} else {
				g.Run("rm", second.task)
				second = again
			}
		}
		if unasked := run(""); unasked.ranSince(second) != 8 {
			t.Error("a task reused steps without having asked")
		}
	})

	story("changed", func(t *testing.T, g *gridtest.Grid, run func(string, ...string) marked) {
		var all []marked
		want := func(steps int, options string, more ...string) {
			t.Helper()
			m := run("--reuse "+options, more...)
			if m.ranSince(all...) != steps {
				t.Errorf("%d steps ran with %s %v, want %d", m.ranSince(all...), options, more, steps)
			}
			all = append(all, m)
		}
		want(7, "")
		want(7, "--env CUT=1")
		want(7, "--cores 2")
		want(7, "", "argument")
		want(14, "--each cut=1,2", "{cut}")
		want(7, "--each cut=0,1,2", "{cut}")
		for i, content := range []string{"1", "2", "1"} {
			g.Write(g.Work, "cuts/file", []byte(content))
			g.Run("software", "add", "cuts", "cuts")
			want(7*(1-i/2), "--send cuts")
			want(7*(1-i/2), "--software cuts")
		}
		want(7, "", "{job}")
		want(7, "", "{dataset}")
		g.Write(g.Archive, "changed/d", []byte("D"))
		addNamed(g, "changed", "b")
		want(2, "")
		want(3, "", "{job}") // g has moved to another job too
		g.Run("dataset", "add", "renamed", "changed/")
		for placeholder, steps := range map[string]int{"{dataset}": 8, "{job}": 0} {
			if m := fetchMarked(t, g, submitMarked(g, "--reuse --dataset renamed --files-per-job 3", placeholder)); m.ranSince(all...) != steps {
				t.Errorf("%d steps with %s ran over a renamed dataset", m.ranSince(all...), placeholder)
			}
		}
	})

	story("unasked", func(t *testing.T, g *gridtest.Grid, run func(string, ...string) marked) {
		first := run("")
		second := run("--reuse")
		if second.ranSince(first) != 7 {
			t.Errorf("%d steps ran, after a task that was told its number", second.ranSince(first))
		}
		addNamed(g, "unasked", "i")
		if third := run("--reuse"); third.ranSince(second) != 1 || !strings.Contains(g.Run("show", third.task+".1"), "all of job "+second.task+".1") {
			t.Errorf("%d steps ran, where one file is new", third.ranSince(second))
		}
	})

	story("removed", func(t *testing.T, g *gridtest.Grid, run func(string, ...string) marked) {
		first, gate := run("--reuse"), g.Run("submit", "--", "sh", "-c", "test -e open || sleep 3000")
		waiting := submitMarked(g, "--reuse --dataset removed --files-per-job 4 --after "+gate)
		g.Run("rm", first.task+".1")
		g.Write(g.Work, "open", nil)
		g.Run("cancel", gate)
		g.Run("retry", gate, "--cancelled", "--send", "open")
		second := fetchMarked(t, g, waiting)
		if got := strings.Join(second.contents, ""); got != "acdefgh" || second.ranSince(first) != 3 || len(second.reusedInputs()) != 4 {
			t.Errorf("it made %s, ran %d steps, and says that it reused %v", got, second.ranSince(first), second.reusedInputs())
		}
	})

	story("shared", func(t *testing.T, g *gridtest.Grid, run func(string, ...string) marked) {
		first := run("--reuse")
		for user, steps := range map[*gridtest.Grid]int{g.As("colleague", "shared"): 0, g.As("stranger", "other"): 7} {
			if m := fetchMarked(t, user, submitMarked(user, "--reuse --dataset shared --files-per-job 2")); m.ranSince(first) != steps {
				t.Errorf("another user ran %d steps, want %d", m.ranSince(first), steps)
			}
		}
	})

	story("chained", func(t *testing.T, g *gridtest.Grid, _ func(string, ...string) marked) {
		chain := func() marked {
			skim := g.Run("submit", "--reuse", "--no-job-number", "--dataset", "chained", "--output", "skim", "--", "cp", "{input}", "skim")
			return fetchMarked(t, g, submitMarked(g, "--reuse --files-per-job 3 --input-task "+skim))
		}
		first := chain()
		addNamed(g, "chained", "b")
		if second := chain(); strings.Join(second.contents, "") != "abcdefgh" || second.ranSince(first) != 1 {
			t.Errorf("the second stage made %v, and ran %d steps", second.contents, second.ranSince(first))
		}
	})

	story("seconds", func(t *testing.T, g *gridtest.Grid, run func(string, ...string) marked) {
		var all []marked
		want := func(steps int, why string) {
			t.Helper()
			m := run("--reuse --friend scores=scores --friend-list scores=pairs --with model=model", "{scores}", "{model}")
			if m.ranSince(all...) != steps {
				t.Errorf("%d steps ran %s, want %d", m.ranSince(all...), why, steps)
			}
			all = append(all, m)
		}
		addNamed(g, "scores", "a", "b", "c", "d", "e", "f", "g", "h")
		addNamed(g, "model", "weights")
		g.Write(g.Work, "pairs", []byte("seconds/ scores/"))
		want(7, "at first")
		addNamed(g, "seconds", "b")
		want(1, "with a new file")
		g.Write(g.Archive, "scores/d", []byte("better"))
		addNamed(g, "scores")
		want(1, "with one other friend")
		g.Write(g.Archive, "model/weights", []byte("better"))
		addNamed(g, "model")
		g.Run("cat", "model", "model/weights", "--region", "r0") // so that its hash is known
		want(8, "with another model")
		g.Run("dataset", "add", "seconds", "seconds/", "--meta", "xsec=2")
		want(8, "with metadata")
		want(0, "with the same again")
	})

	story("numbers", func(t *testing.T, g *gridtest.Grid, _ func(string, ...string) marked) {
		addNamed(g, "shifts", "b", "c")
		addNamed(g, "shifts", "a")
		printed := func(task string, jobs int) (all []string) {
			g.Run("wait", task)
			for job := range jobs {
				all = append(all, g.Run("logs", fmt.Sprint(task, ".", job)))
			}
			return all
		}
		submit := func(options string) string {
			return g.Run(strings.Fields("submit --files-per-job 1 " + options + " {input}")...)
		}
		const resident = `echo >"$TESS_ASK"; read job rest <"$TESS_STEP"; echo $job`
		withheld := slices.Repeat([]string{api.Withheld}, 3)
		for _, c := range []struct {
			script, first, options string
			want                   []string
		}{
			{"echo $TESS_JOB", "--reuse", "--send toy -- sh toy/run", []string{"0", "1", "2"}},
			{resident, "--reuse", "--stay-up --send toy -- sh toy/run", []string{"0", "1", "2"}},
			{`printenv TESS_""JOB`, "--reuse", "--send toy -- sh toy/run", []string{"0", "1", "2"}},
			{`printenv TESS""_JOB`, "", "--send toy -- sh toy/run", []string{"0", "1", "2"}},
			{"echo $TESS_JOB", "--reuse", "--no-job-number --send toy -- sh toy/run", withheld},
			{resident, "--reuse", "--no-job-number --stay-up --send toy -- sh toy/run", []string{"-1", "-1", "-1"}},
			{"echo $TESS_TASK", "--reuse", "--send toy -- sh toy/run", withheld},
			{`printenv TESS""_TASK`, "", "--send toy -- sh toy/run", withheld},
			{"printenv $NAME", "--reuse", "--env NAME=TESS_JOB --send toy -- sh toy/run", []string{"0", "1", "2"}},
		} {
			g.Write(g.Work, "toy/run", []byte(c.script))
			g.Run("wait", submit(c.first+" --dataset shifts@1 "+c.options))
			got := printed(submit("--reuse --dataset shifts "+c.options), 3)
			if !slices.Equal(got, c.want) {
				t.Errorf("%s printed %q, want %q", c.script, got, c.want)
			}
		}
		g.Write(g.Work, "toy/run", []byte("exit 1"))
		task := submit("--reuse --no-hold --dataset shifts@1 --send toy -- sh toy/run")
		g.Try("wait", task)
		g.Write(g.Work, "toy/run", []byte("echo $TESS_JOB"))
		g.Run("retry", task, "--send", "toy")
		if got := printed(task, 2); !slices.Equal(got, []string{"0", "1"}) {
			t.Errorf("a retry with a new script printed %q", got)
		}
	})

	story("planned", func(t *testing.T, g *gridtest.Grid, run func(string, ...string) marked) {
		g.Write(g.Work, "table", []byte("1"))
		run("--reuse --send table")
		if plan := submitMarked(g, "--dry-run --reuse --dataset planned --send table"); !strings.Contains(plan, "7 of 7") {
			t.Errorf("the plan is %s", plan)
		}
	})

	story("refused", func(t *testing.T, g *gridtest.Grid, _ func(string, ...string) marked) {
		for _, rest := range []string{"--cvmfs sft.cern.ch -- true", "-- printenv TESS_TASK", "-- echo {seed}", "--dry-run -- echo {seed}"} {
			if _, said, code := g.Try(strings.Fields(fmt.Sprint("submit --reuse ", rest))...); code != 2 || !strings.Contains(said, "--reuse") {
				t.Errorf("%s exits %d: %s", rest, code, said)
			}
		}
		for _, rest := range []string{"-- true", "--reuse -- printenv TESS_JOB"} {
			if _, said, code := g.Try(strings.Fields("submit --no-job-number " + rest)...); code != 2 || !strings.Contains(said, "--no-job-number") {
				t.Errorf("%s exits %d: %s", rest, code, said)
			}
		}
	})
}
