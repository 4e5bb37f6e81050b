package e2e

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/syntax/units"
)

func TestASiteIsEmptyByItsDowntimeThroughAFailover(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Lease, shape.Mounts = units.Duration(6*time.Second), []string{t.TempDir()}
	g := gridtest.Start(t, shape)
	own := "@" + localgrid.TokenPath(g.Dir, api.Role_ROLE_SITE, "r0-s0")
	site := func(args ...string) []string {
		return append(append([]string{"admin", "site"}, args...), "r0-s0", "--join", own)
	}
	state := func(task, want string) func() bool {
		return func() bool { return strings.Contains(g.Run("jobs", task), want) }
	}
	g.Run(site("drain", "--from", "+1h", "--until", "+2h", "--reason", "new cooling")...)
	long := g.Run("submit", "--time", "2h", "--", "true")
	g.Run("submit", "--wait", "--time", "30m", "--", "true")
	if !state(long, "queued")() || !strings.Contains(g.Run("grid"), "new cooling") || !strings.Contains(g.Run(site("downtimes")...), "new cooling") {
		t.Errorf("a job has begun that may outlast the site, or the downtime is not shown:\n%s\n%s", g.Run("jobs", long), g.Run("grid"))
	}

	saver := g.Run("submit", "--checkpoint", "state", "--", "sh", "-c",
		`[ -e state ] && { echo resumed; exit; }; trap 'echo 1 >state; exit 85' TERM; echo up; while :; do sleep 0.05; done`)
	plain := g.Run("submit", "--", "sh", "-c", `until [ -e "$0" ]; do sleep 0.05; done`, shape.Mounts[0]+"/go")
	g.Eventually("both run", func() bool {
		said, _, _ := g.Try("logs", "--stdout", saver+".0")
		return state(plain, "running")() && strings.Contains(said, "up")
	})
	g.Run(site("drain", "--from", "+15s")...)
	g.Kill(must(g.Admin.Overview.Grid(t.Context(), new(api.GridRequest))).GetLeader())
	g.Eventually("both have left", func() bool { return state(saver, "queued")() && state(plain, "queued")() })
	g.Write(shape.Mounts[0], "go", nil)
	g.Run(site("resume")...)
	for _, task := range []string{long, saver, plain} {
		g.Run("wait", task)
	}
	if said := g.Run("logs", "--stdout", saver+".0"); !strings.Contains(said, "resumed") {
		t.Errorf("the job that saves printed %q", said)
	}
	if first := must(g.Admin.Job(t.Context(), must(strconv.ParseUint(plain, 10, 64)), 0)).GetAttempts()[0]; first.GetOutcome() != api.Outcome_OUTCOME_STOPPED {
		t.Errorf("the other's first attempt: %v", first)
	}
	if log := g.Run("admin", "log"); !strings.Contains(lineWith(log, "new cooling"), "site r0-s0 ") {
		t.Errorf("the log does not name the site:\n%s", log)
	}
}

func TestASiteDrainsOnlyItsOwnHosts(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Regions = 2
	g := gridtest.Start(t, shape)
	own, host := "@"+localgrid.TokenPath(g.Dir, api.Role_ROLE_SITE, "r0-s0"), must(os.Hostname())
	refuses(t, g, "takes an admin's token", "admin", "site", "drain", "r1-s0", "--join", own)
	refuses(t, g, "for all users", "admin", "site", "drain", "r0-s0", "--join", g.Run("admin", "token", "issue", "site", "r0-s0", "--only-user", "alice"))
	refuses(t, g, "must end after", "admin", "site", "drain", "r0-s0", "--join", own, "--from", "+2h", "--until", "+1h")
	g.Run("admin", "site", "drain", "r0-s0", "--join", own, "--host", "another-"+host)
	site := g.Admin.As(must(auth.ReadInvitation(own)).GetToken())
	for i := range 63 { // which must leave an admin room for more
		must(site.Upkeep.SetDowntime(t.Context(), &api.Downtime{Site: "r0-s0", Host: "another-" + strconv.Itoa(i)}))
	}
	refuses(t, g, "may have 64", "admin", "site", "drain", "r0-s0", "--join", own, "--host", "one-more")
	g.Run("submit", "--wait", "--site", "r0-s0", "--", "true")
	g.Run("admin", "site", "drain", "r0-s0", "--host", host)
	refuses(t, g, "only an admin", "admin", "site", "resume", "r0-s0", "--join", own, "--host", host)
	task := g.Run("submit", "--site", "r0-s0", "--", "true")
	g.Run("submit", "--wait", "--count", "8", "--", "true")
	if jobs := g.Run("jobs", task); !strings.Contains(jobs, "queued") {
		t.Errorf("a drained host has taken a job:\n%s", jobs)
	}
	g.Run("admin", "site", "drain", "r0-s0", "--host", host, "--until", "+2s")
	g.Run("wait", task)
}

func TestNoJobStartsOnceADrainHasReturned(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	task := must(strconv.ParseUint(g.Run("submit", "--count", "20000", "--", "true"), 10, 64))
	begun := func() uint64 {
		counts := must(g.Admin.Tasks.Status(t.Context(), &api.StatusRequest{Task: task}))
		return uint64(counts.GetTotal() - counts.GetQueued())
	}
	for range 10 {
		before := begun()
		g.Eventually("jobs start", func() bool { return begun() > before+8 })
		must(g.Admin.Admin.DrainSite(t.Context(), &api.DrainSiteRequest{Name: "r0-s0"}))
		drained := begun()
		time.Sleep(100 * time.Millisecond)
		if later := begun(); later > drained {
			t.Errorf("%d jobs began after the drain", later-drained)
		}
		must(g.Admin.Admin.DrainSite(t.Context(), &api.DrainSiteRequest{Name: "r0-s0", Resume: true}))
	}
}
