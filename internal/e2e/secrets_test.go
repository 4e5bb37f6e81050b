package e2e

import (
	"os"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/waittest"
)

func TestNoCommandPrintsASecret(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	plain := g.Run("admin", "layout")
	for name, login := range map[string]string{"a": "client_secret: hush-a", "b": "client_secret: hush-b", "moved": "client_secret: (hidden), scopes: [x]"} {
		issuer := map[bool]string{false: "1", true: "2"}[name == "moved"]
		g.Write(g.Work, name+".yaml", []byte(plain+"\nlogin: {issuer: 'http://127.0.0.1:"+issuer+"', client_id: tess, allow_groups: ['*'], "+login+"}\n"))
	}
	join := strings.TrimSpace(string(must(os.ReadFile(localgrid.TokenPath(g.Dir, api.Role_ROLE_SITE, "r0-s0")))))
	said := g.Run("admin", "apply", "a.yaml") + g.Run("admin", "apply", "--dry-run", "b.yaml") + g.Run("admin", "apply", "b.yaml")
	if strings.Count(said, "client_secret") != 3 {
		t.Errorf("each change of the secret should be named:\n%s", said)
	}
	printed := g.Run("admin", "layout")
	said += printed + g.Run("admin", "config") + g.Run("grid", "--json") + g.Run("admin", "token", "list")
	for _, args := range [][]string{
		{"admin", "apply", "moved.yaml"}, {"pilot", "--join", "@" + join}, {"status", join}, {"pilot", "--join", join, "--proxy", "http://ada:hush@127.0.0.1"},
	} {
		out, complaint, code := g.Try(args...)
		if said += out + complaint; code == 0 {
			t.Errorf("tess %s succeeded", args[:2])
		}
	}
	if strings.Contains(said, "hush") || strings.Contains(said, join[len(join)-40:]) {
		t.Errorf("a secret is printed:\n%s", said)
	}

	// What is printed can be edited and applied, and keeps the secret.
	g.Write(g.Work, "printed.yaml", []byte(strings.Replace(printed, "'*'", "physicists", 1)))
	g.Run("admin", "apply", "printed.yaml")
	var login *api.Provider
	waittest.Until(t, "the matchmaker has saved the change", func() bool {
		login = node.SavedDirectory(g.Process("matchmaker-0").Dir).GetLayout().GetLogin()
		return len(login.GetAllowGroups()) == 1 && login.GetAllowGroups()[0] == "physicists"
	})
	if login.GetClientSecret() != "hush-b" {
		t.Errorf("the secret is now %q", login.GetClientSecret())
	}
}
