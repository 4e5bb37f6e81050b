package userapi_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestNothingIsOmittedInSilence(t *testing.T) {
	t.Parallel()
	all := start(t, func(s *api.Settings) { s.MaxLogBytes = 100_000 })

	t.Run("a cut log", func(t *testing.T) {
		g := all.with(t)
		if m := g.get(g.Run("submit", "--wait", "--", "seq", "1000")); !m.Complete || m.Jobs[0].Cut != nil {
			t.Errorf("a whole log has the manifest %+v", m)
		}
		task := g.Run("submit", "--wait", "--", "seq", "100000")
		if m := g.get(task); m.Complete || !slices.Equal(m.Jobs[0].Cut, []string{"stdout"}) {
			t.Errorf("a cut log has the manifest %+v", m)
		}
		g.says("max_log", "get", task, task)
		if _, said, code := g.Try("dataset", "add", "printed", "--from-task", task, "--glob", "stdout"); code == 0 || !strings.Contains(said, "max_log") {
			t.Errorf("a dataset of it: exit %d with %q", code, said)
		}
	})

	t.Run("the inputs of a step that is left out", func(t *testing.T) {
		g := all.with(t)
		for i := range 12 {
			g.Write(g.Archive, fmt.Sprint("d/f", i), fmt.Append(nil, i))
		}
		g.Run("dataset", "add", "d", "d")
		m := g.get(g.Run("submit", "--wait", "--dataset", "d", "--files-per-job", "12", "--slices", "2", "--skip-failed", "1", "--", "sh", "-c", ": {inputs}; test {slice} = 0"))
		if len(m.LeftOut) != 1 || len(m.LeftOut[0].GetInputs()) != 12 {
			t.Errorf("it lists %v", m.LeftOut)
		}
	})
}
