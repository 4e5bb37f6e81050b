package e2e

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/syntax/units"
)

func TestASiteLivesThroughARotationAndAFailoverUnderLoad(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Pilots, shape.Lease = 2, units.Duration(6*time.Second)
	g := gridtest.Start(t, shape)
	file := localgrid.TokenPath(g.Dir, api.Role_ROLE_SITE, "r0-s0")
	g.Write(g.Work, "old.token", must(os.ReadFile(file)))
	g.Run("admin", "key", "rotate")
	g.Run("admin", "token", "issue", "admin", "shifter", "--save", localgrid.ConfigPath(g.Dir))
	g.Admin = g.Admin.As(g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_ADMIN, Name: "admin"}))
	l := &ledger{t: t, g: g.As("alice")}
	stop := l.load()
	leader := must(g.Admin.Overview.Grid(t.Context(), new(api.GridRequest))).GetLeader()
	g.Kill(leader)
	startNodes(t, g, leader)
	g.Eventually("the key is retired", func() bool { _, _, code := g.Try("admin", "key", "retire"); return code == 0 })
	l.complete()
	stop()
	l.audit(l.tasks...)
	if !g.Running("r0-pilot-0") || !g.Running("r0-pilot-1") {
		t.Fatal("a pilot has been shut out")
	}
	refuses(t, g, "token", "usage", "--join", "@old.token")
	g.Signal("r0-pilot-0", syscall.SIGTERM)
	g.Wait("r0-pilot-0")
	if err := g.Start("r0-pilot-0", "--tag", "again"); err != nil {
		t.Fatal(err)
	}
	g.Run("submit", "--wait", "--require", "again", "--", "true")

	id := must(auth.Peek(must(auth.ReadInvitation("@" + g.Work + "/old.token")).GetToken())).GetId()
	g.Run("admin", "backup", "b")
	refuses(t, g, "a renewed token does not count", "admin", "key", "retire", "--backups")
	g.Run("admin", "key", "retire", "--backups", "--force")
	g.Eventually("the renewed token ends with the backups", func() bool { return !g.Running("r0-pilot-0") && !g.Running("r0-pilot-1") })
	if list := g.Run("admin", "token", "list"); !strings.Contains(lineWith(list, id), "revoked") {
		t.Errorf("%s is not revoked:\n%s", id, list)
	}
}

func lineWith(text, word string) string {
	for line := range strings.Lines(text) {
		if strings.Contains(line, word) {
			return line
		}
	}
	return ""
}

func TestTheAdminLogOutlivesALeaderAndHoldsNoSecret(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Pilots = 0
	g := gridtest.Start(t, shape)
	g.Run("admin", "token", "issue", "admin", "shifter", "--save", localgrid.ConfigPath(g.Dir))
	token := g.Run("admin", "token", "issue", "robot", "nightly")
	for _, hidden := range []string{"first-hush", "second-hush"} {
		g.Write(g.Work, "grid.yaml", []byte("regions: [{name: r0, link: 1MB/s, sites: [r0-s0]}]\n"+
			"login: {issuer: 'https://127.0.0.1:1/', client_id: tess, client_secret: "+hidden+", allow_groups: ['*']}\n"))
		g.Run("admin", "apply", "grid.yaml")
	}
	g.Run("admin", "apply", "grid.yaml")
	g.Run("admin", "site", "drain", "r0-s0")
	refuses(t, g, "no site", "admin", "site", "drain", "nowhere")
	g.Run("admin", "token", "revoke", token)
	g.Run("admin", "ban", "mallory")
	g.Kill(must(g.Admin.Overview.Grid(t.Context(), new(api.GridRequest))).GetLeader())
	log := g.Run("admin", "log")
	for _, what := range []string{"token issue robot nightly", "link from 0/s to 1MB/s", "site drain r0-s0", "token revoke " + must(auth.Peek(token)).GetId(), "ban mallory"} {
		if !strings.Contains(lineWith(log, what), "admin shifter") {
			t.Errorf("the log does not say who did %q", what)
		}
	}
	if strings.Count(log, "apply:") != 2 || strings.Contains(log, "nowhere") || strings.Contains(log, "hush") || strings.Contains(log, "tess1.") {
		t.Error("the log has a secret, or what changed nothing")
	}
	if t.Failed() {
		t.Log(log)
	}
}

func TestARetirementWaitsForARegionThatIsCutOff(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Lease = trialShape().Lease
	g := gridtest.Start(t, shape)
	g.Signal("r0-pilot-0", syscall.SIGSTOP)
	g.Run("admin", "key", "rotate")
	g.Run("admin", "token", "issue", "admin", "admin", "--save", localgrid.ConfigPath(g.Dir))
	g.Admin = g.Admin.As(g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_ADMIN, Name: "admin"}))
	state := func() *api.GridState { return must(g.Admin.Overview.Grid(t.Context(), new(api.GridRequest))) }
	g.Eventually("the servers have the new key, and the pilot is given up", func() bool {
		s := state()
		return s.GetSites()[0].GetPilots() == 0 && !slices.ContainsFunc(s.GetNodes(), func(n *api.NodeState) bool { return n.GetStatus().GetKeyId() != 2 })
	})
	for _, relay := range named(g, "relay") {
		g.Kill(relay)
	}
	time.Sleep(time.Duration(shape.Lease))
	refuses(t, g, "region r0, which is cut off", "admin", "key", "retire")
	g.Signal("r0-pilot-0", syscall.SIGCONT)
	startNodes(t, g, named(g, "relay")...)
	g.Run("submit", "--wait", "--", "true")
	g.Eventually("the key is retired", func() bool { _, _, code := g.Try("admin", "key", "retire"); return code == 0 })
	g.Run("submit", "--wait", "--", "true")
}
