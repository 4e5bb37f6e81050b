package e2e

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
)

func TestSoftwareThatReadsItsJobsNumberIsToldIt(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	addNamed(g, "two", "a", "b")
	dir := t.TempDir()
	for script, want := range map[string]string{"echo $TESS_JOB": "1", `printenv TESS_"JOB"`: api.Withheld} {
		g.Write(dir, "tell", []byte(script))
		g.Run("software", "add", "tools", dir, "--at", "/opt/tools")
		task := g.Run("submit", "--reuse", "--dataset", "two", "--software", "tools", "--wait", "--", "sh", "/opt/tools/tell", "{input}")
		if got := g.Run("logs", task+".1"); got != want {
			t.Errorf("%s printed %q", script, got)
		}
	}
}
