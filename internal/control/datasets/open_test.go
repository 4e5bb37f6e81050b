package datasets_test

import (
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
)

func TestATaskThatSendsFilesIsHeldOverQuota(t *testing.T) {
	t.Parallel()
	g := start(t, func(s *api.Settings) { s.OutputQuotaBytes = 100_000 }).as("alice")
	g.Run("submit", "--wait", "--", "sh", "-c", "head -c 200000 /dev/urandom >o")
	_, said, code := g.Try("submit", "--send", g.file("p.sh", "true"), "--", "sh", "p.sh")
	bugtest.Shows(t, code != 0 && strings.Contains(said, "quota"), "3524: over quota, a task with --send is refused, and not held", said)
}
