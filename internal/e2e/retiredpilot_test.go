package e2e

import (
	"strings"
	"syscall"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
)

// renewPilot restarts a pilot of a small grid with a new token, as a rotation of the key calls for.
func renewPilot(t *testing.T, g *gridtest.Grid, name string, extra ...string) {
	t.Helper()
	g.Run("admin", "token", "issue", "site", "r0-s0", "--save", localgrid.TokenPath(g.Dir, api.Role_ROLE_SITE, "r0-s0"))
	g.Signal(name, syscall.SIGTERM)
	g.Wait(name)
	if err := g.Start(name, extra...); err != nil {
		t.Fatal(err)
	}
}

// keepFromRenewing puts another token in the pilots' file, so that they cannot keep a renewal of theirs.
func keepFromRenewing(g *gridtest.Grid) {
	g.Run("admin", "token", "issue", "site", "r0-s0", "--save", localgrid.TokenPath(g.Dir, api.Role_ROLE_SITE, "r0-s0"))
}

func TestAPilotOfARetiredKeyGetsNoNewJob(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	keepFromRenewing(g)
	g.Run("admin", "key", "rotate")
	g.Run("admin", "token", "issue", "admin", "admin", "--save", localgrid.ConfigPath(g.Dir))
	g.Run("submit", "--wait", "--", "sleep", "10") // during which its relay renews its session
	late := g.Run("submit", "--", "sleep", "1000")
	g.Eventually("a job of the new key runs", func() bool { return strings.Contains(g.Run("jobs", late), "running") })
	refuses(t, g, "replace the pilots of r0-s0", "admin", "key", "retire")
	g.Run("cancel", late)
	g.Eventually("the idle pilot keeps the key", func() bool {
		_, said, code := g.Try("admin", "key", "retire")
		if code == 0 {
			t.Fatal("the pilot has been shut out")
		}
		return strings.Contains(said, "still need the old key: 1 pilots of r0-s0")
	})
	if list := g.Run("admin", "token", "list", "--json"); strings.Contains(list, `"renewed_ms":1`) {
		t.Errorf("a token is listed as renewed, though no file has the new one:\n%s", list)
	}
	g.Run("admin", "key", "retire", "--force")
	g.Eventually("the pilot is refused, and exits", func() bool { return !g.Running("r0-pilot-0") })
	renewPilot(t, g, "r0-pilot-0")
	g.Run("submit", "--wait", "--", "true")
}
