package userapi_test

import (
	"strings"
	"testing"

	"example.org/tess/api"
)

// heldTask submits a task with one output, which commits only after a release.
func (g grid) heldTask() string {
	g.Write(g.Work, "p", []byte("false"))
	task := g.Run("submit", "--send", "p", "--output", "n", "--", "sh", "-c", "sh p || sleep 600; touch n")
	g.Run("hold", task)
	g.Write(g.Work, "p", []byte("true"))
	g.Run("retry", task, "--send", "p")
	return task
}

func TestHoldsByHandLast(t *testing.T) {
	t.Parallel()
	all := start(t, func(*api.Settings) {})
	stayHeld := func(g grid, task string, jobs uint32) {
		g.Helper()
		g.refuses("held", "wait", task)
		if s := g.status(task); s.GetHeld() != jobs {
			g.Fatalf("want %d jobs held: %v", jobs, s)
		}
		g.Run("release", task)
		g.Run("wait", task)
	}
	for name, flags := range map[string][]string{"planned": {"--count", "3", "--after"}, "unplanned": {"--input-task"}} {
		t.Run("on a job of a waiting task that is "+name, func(t *testing.T) {
			g := all.with(t)
			first := g.heldTask()
			second := g.Run(append(append([]string{"submit"}, flags...), first, "--", "true")...)
			g.Run("hold", second+".0")
			g.Run("retry", second, "--time", "5m")
			if why := g.Run("why", second+".0"); !strings.Contains(why, "held by") {
				t.Errorf("why says %q", why)
			}
			g.Run("release", first)
			g.Run("wait", first)
			stayHeld(g, second, 1)
		})
	}
	for name, suffix := range map[string]string{"task": "", "job": ".199"} {
		t.Run("on a "+name+" that the grid has held", func(t *testing.T) {
			g := all.with(t)
			task := g.Run("submit", "--count", "200", "--", "sh", "-c", "test {job} != 199 || sleep 600; false")
			g.refuses("failed alike", "wait", task)
			g.Run("hold", task+suffix)
			g.Write(g.Work, "fix", nil)
			if _, said, _ := g.Try("retry", task+".199", "--send", "fix"); !strings.Contains(said, "still held") {
				t.Errorf("retry says %q", said)
			}
			if job := must(g.Admin.Job(t.Context(), g.id(task), 199))(t); job.GetState() != "held" {
				t.Errorf("the job is %v", job)
			}
			g.Run("cancel", task)
		})
	}
}

func TestAHeldJobIsShownAsHeldThoughItWaitsForOthersToo(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	source := g.Run("submit", "--count", "4", "--output", "n", "--wait", "--", "touch", "n")
	merge := g.Run("merge", source, "--fan-in", "2", "--output", "n", "--", "sh", "-c", "sleep 600; cat {parts} >{output}")
	g.Eventually("its first level runs", func() bool { return g.status(merge).GetRunning() > 0 })
	for _, c := range []struct {
		what string
		jobs int
	}{{merge + ".0", 1}, {merge, 3}} {
		g.Run("hold", c.what)
		if listed := g.Run("jobs", merge, "--state", "held"); strings.Count(listed, "held by") != c.jobs {
			t.Errorf("after a hold of %s, the held jobs are:\n%s", c.what, listed)
		}
	}
	if s := g.status(merge); s.GetHeld() != 3 || s.GetQueued() != 0 {
		t.Errorf("the task is %v", s)
	}
	g.Run("release", merge)
	if listed := g.Run("jobs", merge); strings.Contains(listed, "held") {
		t.Errorf("after the release:\n%s", listed)
	}
	g.Run("cancel", merge)
}

func TestAChainStartsThoughItsFollowersFillTheQueue(t *testing.T) {
	t.Parallel()
	g := start(t, func(s *api.Settings) { s.MaxQueued, s.MaxQueuedPerUser = 8, 8 })
	first := g.heldTask()
	second := g.Run("submit", "--input-task", first, "--each", "v=a,b,c,d,e", "--", "echo", "{v}")
	third := g.Run("submit", "--after", second, "--count", "5", "--", "true")
	g.Run("release", first)
	g.Run("wait", third, "--timeout", "45s")
}

func TestARetryIsTakenThoughItsFollowersFillTheQueue(t *testing.T) {
	t.Parallel()
	g := start(t, func(s *api.Settings) { s.MaxQueued, s.MaxQueuedPerUser = 8, 8 })
	first := g.Run("submit", "--", "sh", "-c", `[ "$TESS_CORES" = 2 ]`)
	if _, _, code := g.Try("wait", first); code != 1 {
		t.Fatalf("the wait for the failing task exited %d", code)
	}
	second := g.Run("submit", "--after", first, "--count", "8", "--", "true")
	g.Run("retry", first, "--cores", "2")
	g.Run("wait", second, "--timeout", "45s")
}
