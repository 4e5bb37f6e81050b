package sandbox

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// put replaces a file as an editor or a renewal does.
func put(t *testing.T, path, text string) {
	t.Helper()
	must(t, errors.Join(MkdirAll(filepath.Dir(path)), os.WriteFile(path+"~", []byte(text), 0o644), os.Rename(path+"~", path)))
}

func relink(t *testing.T, to, path string) {
	t.Helper()
	must(t, errors.Join(os.Symlink(to, path+"~"), os.Rename(path+"~", path)))
}

func TestASecretStaysHiddenWhateverBecomesOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		hide          string
		before, after func(t *testing.T, site string)
	}{
		"renewed":   {"token", func(t *testing.T, site string) { put(t, site+"/token", "secret") }, func(t *testing.T, site string) { put(t, site+"/token", "secret") }},
		"deleted":   {"token", func(t *testing.T, site string) { put(t, site+"/token", "secret") }, func(t *testing.T, site string) { must(t, os.Remove(site+"/token")) }},
		"made late": {"a/keys", func(*testing.T, string) {}, func(t *testing.T, site string) { put(t, site+"/a/keys/key", "secret") }},
		"a folder swapped": {"keys", func(t *testing.T, site string) { put(t, site+"/keys/key", "secret") }, func(t *testing.T, site string) {
			must(t, os.RemoveAll(site+"/keys"))
			put(t, site+"/keys/key", "secret")
		}},
		"a link moved": {"token", func(t *testing.T, site string) {
			put(t, site+"/v1/token", "secret")
			relink(t, "v1", site+"/data")
			relink(t, "data/token", site+"/token")
		}, func(t *testing.T, site string) {
			put(t, site+"/v2/token", "secret")
			relink(t, "v2", site+"/data")
		}},
	} {
		for _, brought := range []string{"by the host", "by the tenant"} {
			t.Run(name+" "+brought, func(t *testing.T) {
				site := t.TempDir()
				put(t, site+"/bin/tool", "old")
				put(t, site+"/notes", "old")
				c.before(t, site)
				cfg, tenant, at := Config{Hide: []string{site + "/" + c.hide}, Mounts: []string{site}}, Tenant{User: "ada"}, site
				if brought == "by the tenant" {
					at = "/cvmfs/site"
					cfg.Mounts, tenant.Mounts = nil, map[string]string{at: site}
				}
				h := newHost(t, cfg)
				look := func(box *Sandbox, want string) {
					t.Helper()
					if got := shell(t, box, "grep -Rh secret "+at+"; cat "+at+"/bin/tool "+at+"/notes"); got != want {
						t.Errorf("a job reads %q, want %q", got, want)
					}
				}
				running, err := h.Acquire(tenant)
				must(t, err)
				look(running, "oldold")
				c.after(t, site)
				look(running, "oldold")
				h.Release(running)
				put(t, site+"/notes", "new")
				later, err := h.Acquire(tenant)
				must(t, err)
				defer h.Release(later)
				look(later, "oldnew")
				if name == "deleted" && exists(site+"/token") {
					t.Error("the sandbox has made a mount point on the host")
				}
			})
		}
	}
}

func TestOtherPilotsFoldersStayHiddenInAMount(t *testing.T) {
	scratch := t.TempDir()
	put(t, scratch+"/data", "data")
	put(t, scratch+"/pilot-1/job", "secret")
	others := func() []string { found, _ := filepath.Glob(scratch + "/pilot-*"); return found }
	h := newHost(t, Config{Dir: scratch + "/own", Mounts: []string{scratch}, Crowd: scratch, Others: others})
	c := acquire(t, h, "ada")
	must(t, c.Ready())
	put(t, scratch+"/pilot-2/job", "secret")
	for _, c := range []*Sandbox{c, acquire(t, h, "bob")} {
		if got := shell(t, c, "cd "+scratch+"; cat data */job; ls own"); got != "data" {
			t.Errorf("a job reads %q", got)
		}
	}
}

func TestARootPilotsJobsDoNotReadWhatIsPrivateToRoot(t *testing.T) {
	site := t.TempDir()
	for _, name := range []string{"open", "own", "closed/file", "closed/token"} {
		put(t, site+"/"+name, name)
	}
	must(t, errors.Join(os.Chmod(site, 0o700), os.Chmod(site+"/own", 0o600), os.Chmod(site+"/closed", 0o700)))
	h := newHost(t, Config{Mounts: []string{site}, Hide: []string{site + "/closed/token"}})
	want := "openownclosed/file" // any other pilot's jobs have its account
	if h.who.Demote {
		want = "open"
	}
	if got := shell(t, acquire(t, h, "ada"), "cd "+site+"; cat open own closed/file closed/token"); got != want {
		t.Errorf("a job reads %q, want %q", got, want)
	}
}
