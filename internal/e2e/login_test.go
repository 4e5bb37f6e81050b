package e2e

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
)

// startProvider runs an OpenID provider with the device flow of RFC 8628, which approves every login with the current claims.
func startProvider(t *testing.T, claims *atomic.Pointer[map[string]any]) string {
	t.Helper()
	key := must(rsa.GenerateKey(rand.Reader, 2048))
	signer := must(jose.NewSigner(jose.SigningKey{Algorithm: jose.RS256, Key: key}, nil))
	mux := http.NewServeMux()
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	answer := func(pattern string, body func() any) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			// As at CILogon, a client with no secret gets no groups.
			if r.Method == http.MethodPost && (*claims.Load())["isMemberOf"] != nil && r.FormValue("client_secret") != "shared" {
				w.WriteHeader(http.StatusBadRequest)
				return
			}
			if r.URL.Path == "/userinfo" && (*claims.Load())["at UserInfo"] == false {
				w.WriteHeader(http.StatusForbidden)
				return
			}
			_ = json.NewEncoder(w).Encode(body())
		})
	}
	url := server.URL
	answer("GET /.well-known/openid-configuration", func() any {
		return map[string]any{"issuer": url, "jwks_uri": url + "/keys", "token_endpoint": url + "/token", "device_authorization_endpoint": url + "/device", "userinfo_endpoint": url + "/userinfo"}
	})
	answer("GET /keys", func() any { return jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: key.Public()}}} })
	answer("POST /device", func() any {
		return map[string]any{"device_code": "d", "user_code": "WDJB-MJHT", "verification_uri": url + "/confirm", "expires_in": 60, "interval": 1}
	})
	answer("GET /userinfo", func() any {
		if info := (*claims.Load())["at UserInfo"]; info != nil {
			return info
		}
		return claims.Load()
	})
	answer("POST /token", func() any {
		payload := map[string]any{"iss": url, "aud": "tess", "exp": time.Now().Add(time.Hour).Unix()}
		for name, value := range *claims.Load() {
			payload[name] = value
		}
		signed := must(must(signer.Sign(must(json.Marshal(payload)))).CompactSerialize())
		return map[string]any{"access_token": "a", "token_type": "Bearer", "id_token": signed}
	})
	return url
}

func TestLogin(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	var claims atomic.Pointer[map[string]any]
	layout := fmt.Sprintf("%s\nlogin: {issuer: %q, client_id: tess, allow_groups: [/cms]}\n", g.Run("admin", "layout"), startProvider(t, &claims))
	g.Write(g.Work, "grid.yaml", []byte(layout))
	g.Run("admin", "apply", "grid.yaml")
	g.Write(g.Work, "mine.yaml", []byte(g.Run("admin", "config")))
	g.Run("admin", "ban", "mallory")
	g.Run("admin", "token", "issue", "robot", "nightly")
	refuses(t, g, "holds an admin's token", "admin", "token", "issue", "user", "eve", "--save", localgrid.ConfigPath(g.Dir))

	member := []string{"/cms", "/cms/higgs"}
	for want, c := range map[string]map[string]any{
		"only members of /cms": {"sub": "eve", "groups": []string{"/atlas"}},
		"banned":               {"sub": "mallory", "groups": member},
		"nightly is a robot":   {"sub": "nightly", "groups": member},
		"admin is a robot":     {"sub": "admin", "groups": member},
		"audience":             {"sub": "alice", "groups": member, "aud": "another-service"},
		"expired":              {"sub": "alice", "groups": member, "exp": 1},
		"another account":      {"sub": "eve", "at UserInfo": map[string]any{"sub": "alice", "groups": member}},
	} {
		claims.Store(&c)
		if _, stderr, code := g.Try("login", "--config", "mine.yaml"); code != 1 || !strings.Contains(stderr, want) {
			t.Errorf("exit code %d, %q; want a refusal with %q", code, stderr, want)
		}
	}

	claims.Store(&map[string]any{"sub": "alice", "at UserInfo": map[string]any{"sub": "alice", "groups": member}})
	if _, stderr, code := g.Try("login", "--config", "mine.yaml"); code != 0 || !strings.Contains(stderr, "WDJB-MJHT") {
		t.Fatalf("exit code %d, %q", code, stderr)
	}
	task := g.Run("submit", "--config", "mine.yaml", "--count", "3", "--", "sleep", "1")
	g.Run("admin", "token", "revoke", must(client.LoadConfig(filepath.Join(g.Work, "mine.yaml"))).Token)
	g.Eventually("the login is refused", func() bool { _, _, code := g.Try("status", "--config", "mine.yaml"); return code == 1 })
	g.Run("wait", task)
	if user := status(t, g, task).User; user != "alice" {
		t.Errorf("the task is %s's", user)
	}

	// A robot's name is its own from the moment it is given, and stays so.
	claims.Store(&map[string]any{"sub": "ci", "groups": member})
	g.Run("login", "--config", "mine.yaml")
	g.Run("admin", "token", "issue", "robot", "ci", "--save", "ci.yaml")
	task = g.Run("submit", "--config", "ci.yaml", "--require", "nowhere", "--", "true")
	refuses(t, g, "ci", "cancel", "--config", "mine.yaml", task)
	refuses(t, g, "ci is a robot", "admin", "token", "issue", "user", "ci")
	g.Run("admin", "token", "issue", "robot", "ci", "--save", "ci.yaml")
	g.Run("cancel", "--config", "ci.yaml", task)

	// A person may hold an issued token and a login at once.
	task = g.As("bob").Run("submit", "--require", "nowhere", "--", "true")
	claims.Store(&map[string]any{"sub": "bob", "groups": member})
	g.Run("login", "--config", "mine.yaml")
	g.Run("cancel", "--config", "mine.yaml", task)
}

func TestANameBelongsToOneAccount(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	var claims atomic.Pointer[map[string]any]
	plain, issuer := g.Run("admin", "layout"), startProvider(t, &claims)
	configure := func(login string) {
		g.Write(g.Work, "grid.yaml", fmt.Appendf(nil, "%s\nlogin: {issuer: %q, client_id: tess, %s}\n", plain, issuer, login))
		g.Run("admin", "apply", "grid.yaml")
	}
	login := func(file string, c map[string]any) string {
		if _, err := os.Stat(filepath.Join(g.Work, file)); err != nil {
			g.Write(g.Work, file, []byte(g.Run("admin", "config")))
		}
		claims.Store(&c)
		_, stderr, _ := g.Try("login", "--config", file)
		return stderr
	}
	expect := func(said, want string) {
		t.Helper()
		if !strings.Contains(said, want) {
			t.Errorf("want %q in %q", want, said)
		}
	}
	account := func(subject, name string) map[string]any {
		return map[string]any{"sub": subject, "preferred_username": name, "wlcg.groups": []string{"/cms"}}
	}
	configure("user_claim: preferred_username, allow_groups: [/cms]")
	expect(login("alice.yaml", account("1", "alice")), "Logged in as alice")
	expect(login("eve.yaml", account("2", "alice")), "the name alice is in use")
	expect(login("laptop.yaml", account("1", "alice")), "Logged in as alice")

	// A name that has only had issued tokens goes to whoever has one, or is linked by an admin.
	g.Run("admin", "token", "issue", "user", "bob", "--save", "bob.yaml")
	expect(login("eve.yaml", account("2", "bob")), "tess admin link bob")
	expect(login("bob.yaml", account("3", "bob")), "Logged in as bob")
	g.Run("admin", "token", "issue", "user", "bob")
	for _, role := range []string{"user", "admin"} {
		refuses(t, g, `the account "1" has logged in as alice`, "admin", "token", "issue", role, "alice")
	}
	g.Run("admin", "link", "alice", "1")
	g.Run("admin", "token", "issue", "user", "alice")
	g.Run("status", "--config", "laptop.yaml")
	g.Run("admin", "link", "alice", "4")
	g.Eventually("the first account is shut out", func() bool {
		_, stderr, _ := g.Try("status", "--config", "laptop.yaml")
		return strings.Contains(stderr, "revoked")
	})
	expect(login("alice.yaml", account("1", "alice")), "the name alice is in use")
	expect(login("new.yaml", account("4", "asmith")), "Logged in as alice")
	expect(login("new.yaml", account("4", "alice")), "Logged in as alice")
	expect(g.Run("logs", "--config", "new.yaml", g.Run("submit", "--config", "new.yaml", "--wait", "--", "echo", "hers")+".0"), "hers")

	configure("allow_groups: [/cms]")
	expect(login("new.yaml", account("s5", "")), "Logged in as s5")
	g.Run("admin", "token", "issue", "user", "s5")
	g.Run("admin", "link", "alice", "s5")
	expect(login("new.yaml", account("s5", "")), "Logged in as alice")
	g.Run("admin", "link", "s5", "s5")
	expect(login("new.yaml", account("s5", "")), "Logged in as s5")

	// The newest link decides, whatever names the account has already.
	configure("user_claim: preferred_username, allow_groups: [/cms]")
	expect(login("six.yaml", account("6", "asmith")), "Logged in as asmith")
	for _, name := range []string{"alice", "carol", "asmith", "alice"} {
		g.Run("admin", "link", name, "6")
		expect(login("six.yaml", account("6", "asmith")), "Logged in as "+name)
	}

	// A link that was undone before anybody used it shares no ban. One that was used does.
	expect(login("dan.yaml", account("7", "dan")), "Logged in as dan")
	g.Run("admin", "token", "issue", "user", "erin", "--save", "erin.yaml")
	g.Run("admin", "link", "erin", "7")
	g.Run("admin", "link", "dan", "7")
	g.Run("admin", "ban", "erin")
	expect(login("dan.yaml", account("7", "dan")), "Logged in as dan")
	g.Run("admin", "unban", "erin")
	g.Run("admin", "ban", "dan")
	g.Run("admin", "ban", "asmith")
	if banned := must(g.Admin.Admin.GetDirectory(t.Context(), new(api.GetDirectoryRequest))).GetBanned(); strings.Join(banned, " ") != "alice asmith carol dan" {
		t.Errorf("%q are banned", banned)
	}

	// A link stays undone when the name that undid it moves on, whether it was used or not.
	for i, used := range []bool{false, true} {
		subject, own, other := fmt.Sprint("8", i), fmt.Sprint("fay", i), fmt.Sprint("gil", i)
		expect(login("fay.yaml", account(subject, own)), "Logged in as "+own)
		g.Run("admin", "link", other, subject)
		if used {
			expect(login("fay.yaml", account(subject, own)), "Logged in as "+other)
		}
		g.Run("admin", "link", own, subject)
		g.Run("admin", "link", own, subject+"-new")
		expect(login("fresh.yaml", account(subject, own)), "the name "+own+" is in use")
		expect(login("fresh.yaml", account(subject, other)), "the name "+other+" is in use")
		g.Run("admin", "link", other, subject)
		expect(login("fay.yaml", account(subject, own)), "Logged in as "+other)
	}

	// A slip may also be mended by linking the name to the right account.
	expect(login("hal.yaml", account("9", "hal")), "Logged in as hal")
	for _, file := range []string{"fresh.yaml", "hal.yaml"} {
		g.Run("admin", "link", "ida", "9")
		g.Run("admin", "link", "ida", "10")
		expect(login(file, account("9", "hal")), "Logged in as hal")
		expect(login("laptop.yaml", account("9", "renamed")), "Logged in as hal")
		g.Run("admin", "link", "hal", "9")
	}

	// A UserInfo that refuses fails only the logins that need it.
	for settings, want := range map[string]string{
		"allow_groups: ['*']":                            "Logged in as jo",
		"allow_groups: [/cms]":                           "403",
		"allow_groups: ['*'], groups_claim: wlcg.groups": "403",
		"allow_groups: ['*'], user_claim: email":         "403",
	} {
		configure(settings)
		expect(login("jo.yaml", map[string]any{"sub": "jo", "at UserInfo": false}), want)
	}

	configure(`client_secret: shared, scopes: [org.cilogon.userinfo], allow_groups: ["CO:COU:eic:members:active"]`)
	cilogon := map[string]any{"sub": "http://cilogon.org/serverA/users/12", "isMemberOf": []string{"CO:COU:eic:members:active"}}
	expect(login("ci.yaml", cilogon), "Logged in as cilogon.org.serverA.users.12")
	cilogon["sub"] = "http://cilogon.org/serverA.users/12"
	expect(login("eve.yaml", cilogon), "is in use")
	expect(g.Run("admin", "token", "list"), "http://cilogon.org/serverA/users/12")
}

func TestALoginThatARestoreForgotEndsWhenAnotherAccountTakesItsName(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	var claims atomic.Pointer[map[string]any]
	g.Write(g.Work, "grid.yaml", fmt.Appendf(nil, "%s\nlogin: {issuer: %q, client_id: tess, user_claim: preferred_username, allow_groups: ['*']}\n",
		g.Run("admin", "layout"), startProvider(t, &claims)))
	g.Run("admin", "apply", "grid.yaml")
	login := func(subject string) {
		g.Write(g.Work, subject, []byte(g.Run("admin", "config")))
		claims.Store(&map[string]any{"sub": subject, "preferred_username": "carol"})
		g.Run("login", "--config", subject)
	}
	g.Run("admin", "backup", "b")
	login("first")
	restoreUnheard(t, g)
	startNodes(t, g, named(g, "store")...)
	awaitHealthy(g)
	g.Run("status", "--config", "first")
	login("second")
	g.Eventually("the first account is shut out", func() bool {
		_, stderr, _ := g.Try("status", "--config", "first")
		return strings.Contains(stderr, "revoked")
	})
	g.Run("status", "--config", "second")
}
