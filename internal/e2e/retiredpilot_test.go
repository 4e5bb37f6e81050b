package e2e

import (
	"testing"

	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/bugtest"
)

func TestAPilotOfARetiredKeyGetsNoNewJob(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	g.Run("admin", "key", "rotate")
	g.Run("admin", "token", "issue", "admin", "admin", "--save", localgrid.ConfigPath(g.Dir))
	g.Run("submit", "--wait", "--", "sleep", "10") // during which its relay renews its session
	g.Eventually("the key is retired", func() bool { _, _, code := g.Try("admin", "key", "retire"); return code == 0 })
	_, stderr, code := g.Try("wait", g.Run("submit", "--", "true"), "--timeout", "60s")
	bugtest.Shows(t, code == 0, "4051: a pilot that ran during a rotation gets jobs after its token's key is retired", stderr)
}
