package e2e

import (
	"strings"
	"syscall"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid/gridtest"
)

func TestATaskKeepsToItsSitesAndADrainedSiteGetsNoWork(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Regions, shape.Pilots = 2, 1
	g := gridtest.Start(t, shape)
	ranOnlyIn := func(region, task string) {
		t.Helper()
		g.Run("wait", task)
		if jobs := g.Run("jobs", task, "--json"); strings.Count(jobs, `"region":"`+region+`"`) != 12 {
			t.Errorf("not all ran in %s:\n%s", region, jobs)
		}
	}
	submit := func(flags ...string) string {
		return g.Run(append(append([]string{"submit", "--count", "12"}, flags...), "--", "sleep", "0.1")...)
	}
	// A pilot of the other site claims the tag.
	liar := named(g, "pilot")[0]
	g.Signal(liar, syscall.SIGTERM)
	g.Wait(liar)
	if err := g.Start(liar, "--tag", api.SitesTag([]string{"r1-s0"})); err != nil {
		t.Fatal(err)
	}
	g.Run("wait", submit("--site", "r0-s0"))
	ranOnlyIn("r1", submit("--site", "r1-s0"))
	refuses(t, g, `no site "r9"`, "submit", "--site", "r9", "--", "true")

	g.Run("admin", "site", "drain", "r1-s0")
	g.Eventually("the site is shown as draining", func() bool { return strings.Contains(g.Run("grid"), "draining") })
	kept := submit("--site", "r1-s0")
	ranOnlyIn("r0", submit("--site", "r1-s0", "--site", "r0-s0"))
	if s := status(t, g, kept); s.GetQueued() != 12 {
		t.Errorf("a task for the drained site is %v", s)
	}
	g.Run("admin", "site", "resume", "r1-s0")
	ranOnlyIn("r1", kept)

	version := strings.TrimPrefix(g.Run("version"), "tess ")
	if grid := g.Run("grid"); strings.Count(grid, version) != len(g.Processes()) {
		t.Errorf("not every server and site shows the version %s:\n%s", version, grid)
	}
	g.Run("admin", "token", "revoke", g.Run("admin", "token", "issue", "robot", "nightly"))
	if list := g.Run("admin", "token", "list"); !strings.Contains(list, "nightly") || strings.Count(list, "revoked") != 1 {
		t.Errorf("the tokens are:\n%s", list)
	}
}

func TestAnUnisolatedPilotHasOnlyOneUsersToken(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Pilots = 0
	g := gridtest.Start(t, shape)
	pilot := func(token string, flags ...string) []string {
		return append([]string{"pilot", "--join", token, "--dir", t.TempDir(), "--slots", "1", "--memory", "4GB"}, flags...)
	}
	refuses(t, g, "--only-user", pilot(g.Run("admin", "token", "issue", "site", "r0-s0"), "--no-namespaces")...)

	// The second pilot is what a job could start with the token that it finds.
	token := g.Run("admin", "token", "issue", "site", "r0-s0", "--only-user", "ada")
	private := g.As("bob").Run("submit", "--private", "--", "true")
	for _, flags := range [][]string{{"--no-namespaces"}, {"--any-user"}} {
		cmd := g.Command(t.Context(), pilot(token, flags...)...)
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = cmd.Wait() })
	}
	g.Eventually("both have joined, and one shows as unisolated", func() bool {
		site := must(g.Admin.Overview.Grid(t.Context(), &api.GridRequest{})).GetSites()[0]
		return site.GetPilots() == 2 && site.GetUnisolated() >= 1
	})
	g.As("ada").Run("submit", "--wait", "--count", "10", "--", "true")
	if s := status(t, g, private); s.GetFirstStartMs() != 0 {
		t.Errorf("another user's task is %v", s)
	}
	refuses(t, g, "only an admin", "usage", "--join", token, "--host", "any")
}
