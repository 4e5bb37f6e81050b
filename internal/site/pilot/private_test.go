package pilot

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"example.org/tess/internal/platform/dirlock/dirlocktest"
)

// unshared reports whether the test's process has a user namespace of its own. If not, it runs the test again in one, after setup.
func unshared(t *testing.T, setup string, env ...string) bool {
	if os.Getenv("PILOT_UNSHARED") != "" {
		return true
	}
	if err := exec.CommandContext(t.Context(), "unshare", "-Urm", "true").Run(); err != nil {
		t.Skip(err)
	}
	again := exec.CommandContext(t.Context(), "unshare", "-Urm", "sh", "-c", setup+` && exec "$@"`, "sh", os.Args[0], "-test.run=^"+t.Name()+"$")
	again.Env = append(append(os.Environ(), env...), "PILOT_UNSHARED=1")
	if out, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
	return false
}

// refusal is what a pilot ends with. None here has an invitation, so one that does not refuse fails later, for that.
func refusal(t *testing.T, cfg Config) string {
	t.Helper()
	p, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	return p.Run(t.Context()).Error()
}

func TestAPilotKeepsItsSecretsOffASharedFileSystem(t *testing.T) {
	shared := os.Getenv("PILOT_SHARED")
	if shared == "" {
		dir := t.TempDir()
		if err := os.WriteFile(dir+"/token", nil, 0o600); err != nil {
			t.Fatal(err)
		}
		shared = dirlocktest.AsShared(t, dir)
	}
	if !unshared(t, "true", "PILOT_SHARED="+shared) { // so that its jobs have its account, even if that is root
		return
	}
	for name, c := range map[string]struct {
		cfg     Config
		refuses bool
	}{
		"local":      {Config{Dir: t.TempDir()}, false},
		"its folder": {Config{Dir: shared}, true},
		"its token":  {Config{Dir: t.TempDir(), TokenFile: shared + "/token"}, true},
		"as stated":  {Config{Dir: shared, TokenFile: shared + "/token", NeverMounted: true}, false},
	} {
		if said := refusal(t, c.cfg); strings.Contains(said, "--never-mounted") != c.refuses {
			t.Errorf("%s: it ended with %s", name, said)
		}
	}
}

// A job that is not isolated can have another process of its account connect for it, so no fence holds it.
func TestAPilotThatCannotIsolateJobsWorksOnlyIfItsSiteLendsMetadata(t *testing.T) {
	if !unshared(t, "echo 0 >/proc/sys/user/max_user_namespaces") {
		return
	}
	for name, c := range map[string]struct {
		cfg     Config
		refuses bool
	}{
		"by default": {Config{}, true},
		"lent":       {Config{Unbarred: true}, false},
		"allowed":    {Config{Unguarded: true}, false},
		"by wish":    {Config{NoNamespaces: true}, false},
	} {
		c.cfg.Dir, c.cfg.AnyUser = t.TempDir(), true
		if said := refusal(t, c.cfg); strings.Contains(said, "--lend-metadata") != c.refuses {
			t.Errorf("%s: it ended with %s", name, said)
		}
	}
}
