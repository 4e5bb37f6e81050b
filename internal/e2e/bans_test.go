package e2e

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/auth"
)

func TestABanFollowsTheAccountAndAGroupIsItsPath(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	var claims atomic.Pointer[map[string]any]
	plain, issuer := g.Run("admin", "layout"), startProvider(t, &claims)
	allow := func(group string) {
		g.Write(g.Work, "grid.yaml", fmt.Appendf(nil, "%s\nlogin: {issuer: %q, client_id: tess, user_claim: preferred_username, allow_groups: [%s]}\n", plain, issuer, group))
		g.Run("admin", "apply", "grid.yaml")
	}
	login := func(want, subject, name string, groups ...string) []string {
		t.Helper()
		g.Write(g.Work, name+".yaml", []byte(g.Run("admin", "config")))
		claims.Store(&map[string]any{"sub": subject, "preferred_username": name, "groups": groups})
		if _, stderr, _ := g.Try("login", "--config", name+".yaml"); !strings.Contains(stderr, want) {
			t.Errorf("%s: want %q in %q", name, want, stderr)
		}
		got, _ := auth.Peek(must(client.LoadConfig(g.Work + "/" + name + ".yaml")).Token)
		return got.GetGroups()
	}
	allow("/cms/higgs")
	login("only members of", "1", "eve", "/cms.higgs", "cms.higgs")
	if got := login("Logged in", "2", "mallory", "/cms/higgs", "/cms.top", "cms.b"); !slices.Equal(got, []string{"cms.higgs", "cms%2Etop", "cms%2Eb"}) {
		t.Errorf("her groups are %q", got)
	}
	login("Logged in", "2", "second", "/cms/higgs")
	g.Run("admin", "ban", "mallory")
	login("banned", "2", "third", "/cms/higgs")
	g.Eventually("her other name is refused", func() bool { _, _, code := g.Try("status", "--config", "second.yaml"); return code == 1 })
	g.Run("admin", "unban", "mallory")
	allow("my.group")
	if got := login("Logged in", "2", "second", "my.group"); !slices.Equal(got, []string{"my.group"}) {
		t.Errorf("where groups do not nest, hers are %q", got)
	}
}

func TestWhatAUserWasGivenEndsWithHerRight(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	task := must(strconv.ParseUint(g.As("ada", "higgs").Run("submit", "--wait", "--", "echo", "marker"), 10, 64))
	reader := func(name string) (token string, reads func() bool) {
		token = g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: name, Groups: []string{"higgs"}})
		c := g.Admin.As(token).WithPatience(0)
		job := must(c.Job(t.Context(), task, 0))
		reads = func() bool {
			return c.ReadFile(t.Context(), job, job.GetAttempts()[0], "stdout", new(strings.Builder)) == nil
		}
		g.Eventually(name+" reads", reads)
		return token, reads
	}
	_, eve := reader("eve")
	token, bob := reader("bob")
	_, sound := reader("bob")
	id := must(auth.Peek(token)).GetId()
	refuses(t, g, "no token in", "admin", "token", "revoke", "robertsmithx")
	refuses(t, g, "not a token's id", "admin", "token", "revoke", "--unlisted", "robert.smith")
	g.Run("admin", "token", "revoke", strings.ToUpper(id))
	g.Run("admin", "ban", "eve")
	g.Eventually("the stores refuse both", func() bool { return !eve() && !bob() })
	if !sound() {
		t.Error("bob's other token has lost its capability")
	}
}
