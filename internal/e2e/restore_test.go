package e2e

import (
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestARestoreOutlivesWhatFollowedItsBackup(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	given := map[string]bool{}
	upload := func(name, content string) {
		g.Write(g.Work, "f", []byte(content))
		version := g.Run("dataset", "upload", name, "f")
		if given[version] {
			t.Errorf("%s was given twice", version)
		}
		given[version] = true
		reads(t, g, content, "--dataset", name)
	}
	// Four jobs take every slot, so the two tasks behind them cannot run before they are held.
	plug := g.Run("submit", "--count", "4", "--", "sleep", "600")
	g.Eventually("the slots are taken", func() bool { return status(t, g, plug).Running == 4 })
	whole, part := g.Run("submit", "--count", "2", "--", "echo", "{job}"), g.Run("submit", "--count", "2", "--", "echo", "{job}")
	g.Run("hold", whole, part)
	g.Run("cancel", plug)
	upload("old", "one")
	g.Run("admin", "backup", "b")

	finish := func() {
		g.Run("release", whole, part)
		for _, task := range []string{whole, part} {
			if g.Run("wait", task, "--timeout", "2m"); g.Run("logs", task+".1") != "1" {
				t.Errorf("job %s.1 printed %q", task, g.Run("logs", task+".1"))
			}
		}
	}
	finish()
	g.Run("rm", whole, part+".1")
	upload("old", "two")
	upload("new", "two")

	restoreFrom(t, g, "b")
	upload("old", "three")
	upload("new", "three")
	finish()
}
