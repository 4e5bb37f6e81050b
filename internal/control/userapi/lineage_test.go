package userapi_test

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/client"
)

func (g grid) with(t *testing.T) grid { return grid{g.With(t), t} }

// get fetches a task into a folder of its number, and reads the manifest.
func (g grid) get(task string) (m client.Manifest) {
	g.Helper()
	g.Run("get", task, task)
	if err := json.Unmarshal([]byte(g.result(task+"/"+client.ManifestName)), &m); err != nil {
		g.Fatal(err)
	}
	return m
}

// says runs a command that must succeed, and checks what it notes.
func (g grid) says(want string, args ...string) string {
	g.Helper()
	stdout, stderr, code := g.Try(args...)
	if code != 0 || !strings.Contains(stderr, want) {
		g.Fatalf("tess %v: exit %d with %q, want success with %q", args, code, stderr, want)
	}
	return strings.TrimSpace(stdout)
}

func (g grid) id(task string) uint64 { return must(strconv.ParseUint(task, 10, 64))(g) }

func TestTheRecordSaysWhatResultsAreMadeOf(t *testing.T) {
	t.Parallel()
	all := start(t, func(*api.Settings) {})
	for i := range 5 {
		all.Write(all.Archive, fmt.Sprint("d/f", i), fmt.Append(nil, i))
	}
	all.Run("dataset", "add", "d", "d")
	merge := func(g grid, task string) string {
		return g.Run("merge", task, "--wait", "--output", "n", "--", "sh", "-c", "cat {parts} > {output}")
	}

	t.Run("a trial is never complete", func(t *testing.T) {
		g := all.with(t)
		run := func(jobs string) string {
			return g.Run("submit", "--dataset", "d", "--max-jobs", jobs, "--wait", "--output", "n", "--", "cp", "{input}", "n")
		}
		if m := g.get(merge(g, run("5"))); !m.Complete {
			t.Errorf("a limit that left nothing out gave %+v", m)
		}
		trial := run("2")
		merged := merge(g, trial)
		g.Run("dataset", "add", "tried", "--from-task", merged)
		g.says("2 of 5 files", "dataset", "show", "tried")
		last := g.says("2 of 5 files", "submit", "--dataset", "tried", "--wait", "--", "cat", "{input}")
		check := func(task string) {
			if m := g.get(task); m.Complete || len(m.LeftOut) != 1 || m.LeftOut[0].GetTask() != g.id(trial) {
				t.Errorf("task %s has the manifest %+v", task, m)
			}
		}
		check(trial)
		g.Run("rm", trial)
		check(merged)
		g.Run("rm", "--force", merged)
		check(last)
	})

	t.Run("each output names its code", func(t *testing.T) {
		g := all.with(t)
		g.Write(g.Work, "p", []byte("printf old > n; test $1 = 0"))
		task := g.Run("submit", "--count", "2", "--send", "p", "--output", "n", "--", "sh", "p", "{job}")
		g.refuses("1 failed", "wait", task)
		g.Write(g.Work, "p", []byte("printf new > n"))
		retry := g.Run("retry", task, "--send", "p")
		g.Run("wait", task)
		m := g.get(task)
		for i, by := range []string{task, retry} {
			if job := m.Jobs[i]; job.MadeBy != g.id(by) || m.Code[i].GetTask() != job.MadeBy || job.Sent != m.Code[i].GetSent() {
				t.Errorf("job %d is %+v, and the code %v", i, job, m.Code)
			}
		}
		if !m.Complete || m.Jobs[0].Sent == m.Jobs[1].Sent || g.get(retry).Complete {
			t.Errorf("the task has the manifest %+v, and its retry %+v", m, g.get(retry))
		}
		g.says("1 job of task "+task+" ran other files", "get", merge(g, task), "merged")
	})

	t.Run("removed outputs are neither lost from a dataset in silence nor read", func(t *testing.T) {
		g := grid{all.With(t).As("ada", "higgs"), t}
		bob := grid{g.As("bob", "higgs"), t}
		task := g.Run("submit", "--count", "3", "--wait", "--output", "n", "--", "sh", "-c", "echo {job} > n")
		g.Run("dataset", "add", "skim", "--from-task", task)
		reader := g.Run("submit", "--dataset", "skim", "--", "sh", "-c", "cat {input}; false")
		g.refuses("3 failed", "wait", reader)
		g.refuses("skim@1", "rm", task)
		g.refuses("skim@1", "rm", task+".0", task+".1", task+".2")
		bob.Run("dataset", "add", "bobs", "--from-task", task)
		g.refuses("bobs@1", "rm", task+".1")
		bob.Run("dataset", "rm", "bobs")
		g.refuses("skim@1", "rm", task+".1")
		g.says("skim@1 has lost 1 of its 3 files", "rm", "--force", task+".1")
		g.says("1 of its files", "dataset", "show", "skim")
		for _, args := range [][]string{
			{"submit", "--dataset", "skim", "--", "true"},
			{"submit", "--dataset", "skim", "--dry-run", "--", "true"},
			{"merge", task, "--output", "n", "--", "cat", "{parts}"},
			{"cat", "skim", "1/n", "--region", "r0"},
			{"retry", reader},
			{"run-local", reader + ".1"},
		} {
			g.refuses("been removed", args...)
		}
		if got := g.Run("cat", "skim", "2/n", "--region", "r0"); got != "2" {
			t.Errorf("the output that remains reads %q", got)
		}
		g.says("skim@1 has lost 3", "rm", "--force", task)
		g.refuses("been removed", "cat", "skim", "2/n", "--region", "r0")
	})

	t.Run("a repeat of a request that changed nothing changes nothing", func(t *testing.T) {
		g := all.with(t)
		task := g.Run("submit", "--require", "nowhere", "--", "true")
		release := &api.ControlRequest{Action: "release", Task: g.id(task), Key: "k"}
		must(g.Admin.Tasks.Control(t.Context(), release))(t)
		g.Run("hold", task)
		must(g.Admin.Tasks.Control(t.Context(), release))(t)
		if s := must(g.Admin.Status(t.Context(), g.id(task)))(t); s.GetState() != client.Held {
			t.Errorf("the task is %s", s.GetState())
		}
	})
}
