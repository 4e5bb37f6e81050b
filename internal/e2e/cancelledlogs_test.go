package e2e

import (
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/bugtest"
)

func TestACancelledJobKeepsItsLogs(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	task := g.Run("submit", "--", "sh", "-c", "echo so far; sleep 3000")
	logs := func() string {
		printed, _ := g.Command(t.Context(), "logs", task+".0").CombinedOutput()
		return string(printed)
	}
	g.Eventually("its live log", func() bool { return strings.Contains(logs(), "so far\n") })
	g.Run("cancel", task)
	after := logs()
	bugtest.Shows(t, strings.Contains(after, "stored nothing"), "3332: a cancelled attempt stores no logs", after)
}
