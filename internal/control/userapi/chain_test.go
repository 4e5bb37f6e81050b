package userapi_test

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid/gridtest"
)

func (g grid) status(task string) *api.TaskStatus {
	return must(g.Admin.Status(g.Context(), g.id(task)))(g)
}

func (g grid) prints(task, want string) {
	g.Helper()
	g.Run("wait", task)
	if got := g.Run("logs", task+".0"); got != want {
		g.Fatalf("job %s.0 printed %q, want %q", task, got, want)
	}
}

func (g grid) merge(task string, flags ...string) string {
	g.Helper()
	return g.Run(slices.Concat([]string{"merge", task, "--output", "n"}, flags, []string{"--", "sh", "-c", "cat {parts} | tee {output}"})...)
}

func TestChains(t *testing.T) {
	t.Parallel()
	all := start(t, func(*api.Settings) {})
	const good, bad = "printf $1 > n", "printf $1 > n; test $1 != 1"
	first := func(g grid, program string, flags ...string) string {
		g.Write(g.Work, "p", []byte(program))
		return g.Run(slices.Concat([]string{"submit", "--send", "p", "--output", "n"}, flags, []string{"--", "sh", "p", "{job}"})...)
	}

	t.Run("a failure holds what follows, until it is retried", func(t *testing.T) {
		g := all.with(t)
		skim := first(g, bad, "--count", "3")
		hists := g.Run("submit", "--input-task", skim, "--each", "v=a,b", "--output", "n", "--", "sh", "-c", "printf {v} | cat - {input} > n")
		merged := g.merge(hists, "--fan-in", "2")
		fit := g.Run("submit", "--input-task", merged, "--gather", "--", "sh", "-c", `cat {inputs}; echo "$TESS_INPUTS" | grep -o '"v":"."' | tr -d '\n'`)
		after := g.Run("submit", "--after", fit, "--after", skim, "--count", "2", "--", "echo", "{job}")
		g.refuses("tess retry "+skim, "wait", after)
		if s := g.status(fit); s.GetState() != client.Held || s.GetHeld() != 1 || !strings.Contains(g.Run("jobs", fit, "--state", "held"), "has failed") {
			t.Errorf("the fit is %v", s)
		}
		g.refuses("still reads", "rm", skim)
		g.Write(g.Work, "p", []byte(good))
		g.Run("retry", skim, "--send", "p")
		g.prints(after, "0")
		g.prints(fit, `a0a1a2b0b1b2"v":"a""v":"b"`)
		if m := g.get(after); !m.Complete || len(m.Code) != 6 {
			t.Errorf("the manifest is %+v", m)
		}
		g.refuses("no output", "submit", "--input-task", skim, "--glob", "typo", "--", "cat", "{input}")
		if plan := g.Run("submit", "--input-task", hists, "--files-per-job", "2", "--dry-run", "--", "cat", "{inputs}"); !strings.Contains(plan, "4 jobs") {
			t.Errorf("the plan is %s", plan)
		}
	})

	t.Run("a chain can be held, cancelled and run after all", func(t *testing.T) {
		g := all.with(t)
		source := first(g, good, "--count", "3", "--after", first(g, good, "--require", "arch=nowhere"))
		admission := fmt.Sprint(g.id(source) - 1)
		each := g.Run("submit", "--input-task", source, "--output", "n", "--", "cp", "{input}", "n")
		merged := g.merge(each)
		typo := g.says("unless m is", "submit", "--input-task", source, "--glob", "m", "--", "cat", "{input}")
		g.refuses("cannot be known", "submit", "--input-task", source, "--dry-run", "--", "cat", "{input}")
		g.Run("cancel", admission, source, each)
		g.refuses("retry --cancelled "+each, "wait", merged)
		g.Run("hold", merged)
		g.refuses("add --cancelled", "retry", each)
		g.Run("retry", "--cancelled", each, source)
		g.Run("retry", "--cancelled", "--require", "arch="+runtime.GOARCH, admission)
		g.Run("wait", each)
		if g.status(each).GetTotal() != 3 || g.status(each).GetCancelled() != 0 {
			t.Errorf("the task is %v", g.status(each))
		}
		g.refuses("held by", "wait", merged)
		g.Run("release", merged)
		g.prints(merged, "012")
		g.refuses("no output of task", "wait", typo)
	})

	t.Run("new files reach held jobs", func(t *testing.T) {
		g := all.with(t)
		task := first(g, "false", "--count", "30")
		g.refuses("failed alike", "wait", task)
		g.Write(g.Work, "p", []byte(good))
		g.Run("retry", task, "--send", "p")
		g.prints(g.merge(task), "01234567891011121314151617181920212223242526272829")

		task = first(g, "sleep 600", "--count", "2")
		g.Run("hold", task)
		g.Write(g.Work, "p", []byte(good))
		g.says("2 jobs are still held", "retry", task, "--send", "p")
		g.refuses("held by", "wait", task)
		g.Run("release", task)
		g.prints(g.merge(task), "01")
	})

	t.Run("a hard time is not doubled", func(t *testing.T) {
		g := all.with(t)
		task := g.Run("submit", "--time", "0.3s", "--hard-time", "--", "sleep", "600")
		g.refuses("--hard-time", "wait", task)
		if job := must(g.Admin.Job(t.Context(), g.id(task), 0))(t); len(job.GetAttempts()) != 1 {
			t.Errorf("it ran as %v", job.GetAttempts())
		}
	})

	t.Run("an exit code is final only if the task says so", func(t *testing.T) {
		g := all.with(t)
		for final, tries := range map[string]int{"0": 3, "87": 3, "86": 1} {
			task := g.Run("submit", "--final-exit", final, "--", "sh", "-c", "exit 86")
			g.refuses("code 86", "wait", task)
			failed, job := 0, must(g.Admin.Job(t.Context(), g.id(task), 0))(t)
			if tries == 1 && job.GetReason() != job.GetAttempts()[len(job.GetAttempts())-1].GetReason() {
				t.Errorf("the job fails with %q, which is not its attempt's reason", job.GetReason())
			}
			for _, a := range job.GetAttempts() {
				if a.GetOutcome() == api.Outcome_OUTCOME_FAILED {
					failed++
				}
			}
			if failed != tries {
				t.Errorf("with --final-exit %s, %d attempts are shown as failed, want %d", final, failed, tries)
			}
		}
		g.refuses("from 1 to 255", "submit", "--final-exit", "256", "--", "true")
	})

	t.Run("a task file names what datasets list", func(t *testing.T) {
		g := all.with(t)
		source := first(g, good, "--count", "2", "--wait")
		g.Run("dataset", "add", "made", "--from-task", source)
		for _, name := range []string{"one", "two"} {
			g.Write(g.Work, "calib", []byte(name))
			g.Write(g.Work, name, []byte(name))
			g.Run("dataset", "upload", name, "calib", name)
		}
		run := func(inputs string, flags ...string) []string {
			g.Write(g.Work, "t.yaml", []byte("jobs: [{inputs: ["+inputs+"]}]"))
			return slices.Concat([]string{"submit", "--file", "t.yaml"}, flags, []string{"--", "cat", "{inputs}"})
		}
		g.prints(g.Run(run("1/n, one, 'two@1:calib'")...), "1onetwo")
		g.prints(g.Run(run("calib", "--dataset", "one")...), "one")
		g.refuses("in both one@1 and two@1", run("calib")...)
		grid{g.As("eve"), t}.refuses("in no dataset", run("'one@1:one'")...)
		g.Run(run("0/n, two", "--require", "nowhere")...)
		g.refuses("still reads", "rm", "--force", source)
		g.refuses("still reads", "dataset", "rm", "two")
	})
}

func TestSkippingFailedSteps(t *testing.T) {
	t.Parallel()
	all := grid{gridtest.Start(t, gridtest.Small()), t}
	for i, content := range []string{"0", "bad", "2", "3", "4", "bad too", "6", "7"} {
		all.Write(all.Archive, fmt.Sprint("d/f", i), []byte(content))
	}
	all.Run("dataset", "add", "d", "d")
	submit := func(g grid, flags ...string) string {
		return g.Run(slices.Concat([]string{"submit", "--output", "n", "--merge", "sh -c 'cat {parts} > {output}'"}, flags,
			[]string{"--", "sh", "-c", "! grep bad {input} && cp {input} n"})...)
	}
	lacks := func(g grid, task string, want ...string) {
		g.Helper()
		g.says("not complete", "wait", task)
		var got []string
		m := g.get(task)
		for _, o := range m.LeftOut {
			got = append(got, o.GetInputs()...)
		}
		slices.Sort(got)
		if m.Complete || !slices.Equal(got, want) {
			g.Errorf("task %s leaves out %v, want %v; complete is %t", task, got, want, m.Complete)
		}
	}

	for name, flags := range map[string][]string{
		"steps": {"--files-per-job", "4", "--skip-failed", "2"},
		"jobs":  {"--skip-failed", "25%"},
	} {
		t.Run(name+" are left out down the chain", func(t *testing.T) {
			g := all.with(t)
			task := submit(g, append(flags, "--dataset", "d")...)
			merged := g.merge(task)
			after := g.Run("submit", "--after", merged, "--", "true")
			g.prints(merged, "023467")
			for _, task := range []string{task, merged, after} {
				lacks(g, task, "d/f1", "d/f5")
			}
		})
	}

	t.Run("one more than allowed fails the task", func(t *testing.T) {
		g := all.with(t)
		g.refuses("1 failed", "wait", submit(g, "--dataset", "d", "--files-per-job", "4", "--skip-failed", "1"))
		task := submit(g, "--dataset", "d", "--skip-failed", "24%")
		g.refuses("2 failed", "wait", task)
		g.refuses("has failed", "wait", g.merge(task, "--skip-failed", "1"))
		lacks(g, g.merge(task, "--skip-failed", "2"), "d/f1", "d/f5")
	})

	t.Run("failures that may be skipped do not hold the task", func(t *testing.T) {
		g := all.with(t)
		g.says("7 steps left out", "submit", "--count", "12", "--cores", "4", "--skip-failed", "7", "--wait", "--", "test", "{job}", "-ge", "7")
	})

	t.Run("a dataset lacks what a later retry makes good", func(t *testing.T) {
		g := all.with(t)
		g.Write(g.Work, "p", []byte("touch n; test $1 = 0"))
		task := g.Run("submit", "--count", "2", "--skip-failed", "1", "--send", "p", "--output", "n", "--wait", "--", "sh", "p", "{job}")
		g.Run("dataset", "add", "short", "--from-task", task)
		g.Write(g.Work, "p", []byte("touch n"))
		g.Run("retry", task, "--send", "p")
		g.Run("wait", task)
		if !g.get(task).Complete {
			t.Error("the task is not complete after its retry")
		}
		lacks(g, g.Run("submit", "--dataset", "short", "--", "cat", "{input}"))
	})

	t.Run("a file that the archive has lost is left out", func(t *testing.T) {
		g := all.with(t)
		for i := range 4 {
			g.Write(g.Archive, fmt.Sprint("holed/f", i), fmt.Append(nil, i))
		}
		g.Run("dataset", "add", "holed", "holed")
		if err := os.Remove(filepath.Join(g.Archive, "holed/f2")); err != nil {
			t.Fatal(err)
		}
		merged := g.merge(submit(g, "--dataset", "holed", "--files-per-job", "4", "--skip-failed", "1"))
		g.prints(merged, "013")
		lacks(g, merged, "holed/f2")
	})
}
