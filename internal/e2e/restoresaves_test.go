package e2e

import (
	"strconv"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/syntax/units"
)

// The first task of a chain runs again after a restore, and gives another output: the number of its attempt.
// The second has a save that was made from the earlier output, and then loses an attempt before it can save again.
func TestAJobOfAChainResumesNoSaveThatARestoreForgot(t *testing.T) {
	t.Parallel()
	const script = `read made <$1
		[ $TESS_ATTEMPT = $made -a $made != 1 ] && sleep 600
		[ -e state ] || { echo $made >state; exit 85; }
		[ $TESS_ATTEMPT = 1 ] && sleep 600
		cat state`
	shape := gridtest.Small()
	shape.Lease = units.Duration(3 * time.Second)
	g := gridtest.Start(t, shape)
	plug := g.Run("submit", "--count", "4", "--", "sleep", "600")
	g.Eventually("the slots are taken", func() bool { return status(t, g, plug).Running == 4 })
	first := g.Run("submit", "--output", "o", "--", "sh", "-c", "echo $TESS_ATTEMPT | tee o")
	second := g.Run("submit", "--input-task", first, "--glob", "o", "--checkpoint", "state", "--", "sh", "-c", script, "sh", "{input}")
	g.Run("hold", first)
	g.Run("cancel", plug)
	g.Run("admin", "backup", "b")
	await := func(what string, done func(*api.Attempt) bool) {
		g.Eventually(what, func() bool {
			jobs := must(g.Admin.Tasks.Jobs(t.Context(), &api.JobsRequest{Task: must(strconv.ParseUint(second, 10, 64))})).GetJobs()
			return len(jobs) == 1 && len(jobs[0].GetAttempts()) > 0 && done(jobs[0].GetAttempts()[0])
		})
	}
	g.Run("release", first)
	await("the second task saves", func(a *api.Attempt) bool { return a.GetUsage().GetSaves() > 0 })

	goBackTo(t, g, "b")
	g.Run("release", first)
	await("the second task runs again", func(a *api.Attempt) bool { return a.GetUsage().GetWallS() > 0 })
	pilot := named(g, localgrid.Pilot)[0]
	g.Kill(pilot)
	startNodes(t, g, pilot)
	g.Run("wait", second, "--timeout", "2m")
	if made, used := g.Run("logs", first+".0"), g.Run("logs", second+".0"); made != used {
		t.Errorf("the first task's output is %q, and the second worked from %q", made, used)
	}
}
