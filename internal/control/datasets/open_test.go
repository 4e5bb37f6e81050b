package datasets_test

import (
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
)

func TestAnExtendedDatasetKeepsItsName(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	for _, era := range []string{"early", "late"} {
		g.Write(g.Archive, era, []byte(era))
		g.Run("dataset", "add", era, era)
	}
	g.Run("dataset", "add", "skims", "--from-task", g.skim("early"))
	g.Run("dataset", "add", "skims", "--extend", "--from-task", g.skim("late"))
	got := g.Run("logs", "--stdout", g.Run("submit", "--wait", "--dataset", "skims", "--", "echo", "{dataset}", "{inputs}")+".0")
	bugtest.Shows(t, strings.HasPrefix(got, "early "), "3314: a dataset that is extended from another name is split in two, and so is its merge", got)
}

func TestATaskThatSendsFilesIsHeldOverQuota(t *testing.T) {
	t.Parallel()
	g := start(t, func(s *api.Settings) { s.OutputQuotaBytes = 100_000 }).as("alice")
	g.Run("submit", "--wait", "--", "sh", "-c", "head -c 200000 /dev/urandom >o")
	_, said, code := g.Try("submit", "--send", g.file("p.sh", "true"), "--", "sh", "p.sh")
	bugtest.Shows(t, code != 0 && strings.Contains(said, "quota"), "3524: over quota, a task with --send is refused, and not held", said)
}
