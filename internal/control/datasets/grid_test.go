package datasets_test

import (
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
)

type grid struct {
	*gridtest.Grid
	testing.TB
}

// start runs a grid of real processes whose settings edit has changed.
func start(t testing.TB, edit func(*api.Settings)) grid {
	g := grid{gridtest.Start(t, gridtest.Small()), t}
	g.set(edit)
	return g
}

func (g grid) set(edit func(*api.Settings)) {
	layout := &api.Layout{Regions: []*api.Region{{Name: "r0"}}, Sites: []*api.Site{{Name: "r0-s0", Region: "r0"}}, Settings: &api.Settings{}}
	edit(layout.GetSettings())
	must(g.Admin.Admin.Apply(g.Context(), &api.ApplyRequest{Layout: layout}))(g)
}

func must[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func (g grid) refuses(want string, args ...string) {
	g.Helper()
	if _, stderr, code := g.Try(args...); code == 0 || !strings.Contains(stderr, want) {
		g.Fatalf("tess %v: exit %d with %q, want a refusal with %q", args, code, stderr, want)
	}
}

func (g grid) prints(task, want string) {
	g.Helper()
	g.Run("wait", task)
	if got := g.Run("logs", task+".0"); got != want {
		g.Fatalf("job %s.0 printed %q, want %q", task, got, want)
	}
}

func (g grid) with(t *testing.T) grid { return grid{g.With(t), t} }
