package sandbox

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func crowd(t *testing.T, dir string) {
	t.Helper()
	for i := range mostEntries + 1 {
		must(t, os.WriteFile(fmt.Sprintf("%s/%d", dir, i), nil, 0o644))
	}
}

func TestASecretThatCannotBeKeptIsRefused(t *testing.T) {
	for _, c := range []struct {
		name, hide, why string // why it is refused
		apart, crowded  bool
	}{
		{name: "on the pilot's disk", hide: "token"},
		{name: "on another", hide: "token", apart: true, why: "another file system"},
		{name: "in a crowd", hide: "token", crowded: true, why: "over 1000 entries"},
		{name: "yet to be made", hide: "late/token", apart: true, why: "another file system"},
		{name: "behind a link", hide: "link", apart: true, why: "another file system"},
		{name: "alone in its folder", hide: "keys/token", apart: true, crowded: true},
		{name: "a folder", hide: "keys", apart: true, crowded: true},
		{name: "a link out of the mount", hide: "out", apart: true},
	} {
		for _, optional := range []bool{false, true} {
			t.Run(fmt.Sprint(c.name, optional), func(t *testing.T) {
				site, outside := t.TempDir(), t.TempDir()
				for _, file := range []string{site + "/token", site + "/keys/token", outside + "/token"} {
					put(t, file, "secret")
				}
				put(t, site+"/notes", "notes")
				relink(t, "keys/token", site+"/link")
				relink(t, outside+"/token", site+"/out")
				cfg, tenant := Config{Mounts: []string{site}, Hide: []string{site + "/" + c.hide}}, Tenant{User: "ada"}
				if optional {
					cfg.Mounts, tenant.Mounts = nil, map[string]string{site: site}
				}
				if c.apart {
					cfg.Dir = apart(t) + "/cells"
				}
				if c.crowded {
					crowd(t, site)
				}
				h := newHost(t, cfg)
				if err := h.CheckMounts(tenant.Mounts); (err != nil) != (c.why != "") || !strings.Contains(fmt.Sprint(err), c.why) {
					t.Fatalf("the check gives %v, want %q", err, c.why)
				} else if err != nil {
					return
				}
				box, err := h.Acquire(tenant)
				must(t, err)
				defer h.Release(box)
				must(t, box.Ready())
				file := map[string]string{"keys": "keys/token"}[c.hide]
				if file == "" {
					file = c.hide
				}
				if c.hide != "out" {
					put(t, site+"/"+file, "renewed")
				}
				if got := shell(t, box, "cd "+site+"; cat "+file+" notes"); got != "notes" {
					t.Errorf("a job reads %q", got)
				}
			})
		}
	}
}

func TestPermissionsThatKeepJobsOutAreHeeded(t *testing.T) {
	site := t.TempDir()
	put(t, site+"/token", "secret")
	crowd(t, site)
	h := newHost(t, Config{Mounts: []string{site}, Hide: []string{site + "/token"}})
	h.who.Demote = os.Geteuid() != nobody // as for a root pilot
	if !h.who.Demote {
		t.Skip("the files are nobody's")
	}
	must(t, os.Chmod(site, 0o755))
	must(t, os.Chmod(site+"/token", 0o600))
	if err := h.CheckMounts(nil); err != nil {
		t.Errorf("a token that jobs may not read: %v", err)
	}
	must(t, os.Chmod(site, 0o700))
	if err := h.CheckMounts(nil); !strings.Contains(fmt.Sprint(err), "chmod o+rx") {
		t.Errorf("a mount that jobs may not enter: %v", err)
	}
}

func TestKnownPilotsStayHiddenAnywhereInAMount(t *testing.T) {
	scratch := t.TempDir()
	put(t, scratch+"/job2/data", "data")
	put(t, scratch+"/job2/b/work/job", "secret")
	known := listing(scratch+"/job2/b/work", scratch+"/gone", "/nowhere")
	h := newHost(t, Config{Dir: scratch + "/job1/a", Mounts: []string{scratch}, Known: known})
	if got := shell(t, acquire(t, h, "ada"), "cd "+scratch+"; cat job2/b/work/job job2/data"); got != "data" {
		t.Errorf("a job reads %q", got)
	}
}

func TestPlanningGrowsInStepWithEmptyFolders(t *testing.T) {
	allocations := func(n int) float64 {
		scratch := t.TempDir()
		for i := range n {
			must(t, os.Mkdir(fmt.Sprintf("%s/%d", scratch, i), 0o755))
		}
		plan := []mount{{Source: scratch, Target: scratch, Shared: true}}
		s, err := newSecrets(Config{Crowd: scratch, Others: func() []string { return nil }}, t.TempDir(), identity{}, plan)
		must(t, err)
		return testing.AllocsPerRun(1, func() {
			_, err := s.hide(plan[:1:1])
			must(t, err)
		})
	}
	if few, many := allocations(10), allocations(900); many-few > 890*50 {
		t.Errorf("10 folders take %.0f allocations, and 900 take %.0f", few, many)
	}
}

func TestAnotherMachinesPathsAreNotRefused(t *testing.T) {
	site := t.TempDir()
	crowd(t, site)
	must(t, os.Chmod(site, 0o755))
	dir, token := site+"/factory", site+"/token"
	h := newHost(t, Config{Dir: apart(t) + "/cells", Mounts: []string{site}, Hide: []string{dir, token, "/etc/tess/missing.token", "/etc/missing.token"}})
	must(t, h.CheckMounts(nil, dir, token))
	put(t, token, "secret")
	if err := h.CheckMounts(nil, dir, token); err == nil {
		t.Error("a token that is on this machine after all is not refused")
	}
}

func TestAClosedFolderOnTheWayKeepsASecret(t *testing.T) {
	site := t.TempDir()
	token := site + "/private/tess/token"
	put(t, token, "secret")
	put(t, site+"/private/tess/notes", "notes")
	must(t, errors.Join(os.Chmod(site, 0o755), os.Chmod(site+"/private", 0o700)))
	h := newHost(t, Config{Dir: apart(t) + "/cells", Mounts: []string{site}, Hide: []string{token}})
	if h.who.Demote = os.Geteuid() != nobody; !h.who.Demote { // as for a root pilot
		t.Skip("the files are nobody's")
	}
	must(t, h.CheckMounts(nil))
	for dir, why := range map[string]string{site + "/private/tess": "cannot keep", t.TempDir(): "chmod o+rx"} {
		if why != "cannot keep" {
			put(t, dir+"/file", "")
			must(t, os.Chmod(dir, 0o700))
		}
		if err := h.CheckMounts(map[string]string{"/cvmfs/repo": dir}); !strings.Contains(fmt.Sprint(err), why) {
			t.Errorf("a repository gives %v, want %q", err, why)
		}
	}
}

func TestAKubernetesVolumeOfSecretsIsShownEmpty(t *testing.T) {
	site := t.TempDir()
	volume := site + "/volume"
	renew := func(version string) {
		put(t, volume+"/"+version+"/token", "secret")
		relink(t, version, volume+"/..data")
	}
	renew("..1")
	relink(t, "..data/token", volume+"/token")
	put(t, site+"/notes", "notes")
	must(t, os.Chmod(site, 0o755))
	h := newHost(t, Config{Dir: apart(t) + "/cells", Mounts: []string{site}, Hide: []string{volume + "/token"}})
	must(t, h.CheckMounts(nil))
	box := acquire(t, h, "ada")
	must(t, box.Ready())
	renew("..2")
	if got := shell(t, box, "grep -Rh secret "+site+"; cat "+site+"/notes"); got != "notes" {
		t.Errorf("a job reads %q", got)
	}
	relink(t, "..data/settings", volume+"/settings")
	if h.CheckMounts(nil) == nil {
		t.Error("a volume that has other files is not refused")
	}
}

func TestASecretThatIsAMountPointIsNotRefused(t *testing.T) {
	if !inOwnNamespaces(t) {
		return
	}
	site, token := t.TempDir(), t.TempDir()+"/token"
	put(t, token, "secret")
	put(t, site+"/token", "")
	put(t, site+"/notes", "notes")
	must(t, unix.Mount(token, site+"/token", "", unix.MS_BIND, ""))
	t.Cleanup(func() { _ = unix.Unmount(site+"/token", unix.MNT_DETACH) })
	h := newHost(t, Config{Mounts: []string{site}, Hide: []string{site + "/token"}})
	must(t, h.CheckMounts(nil))
	if got := shell(t, acquire(t, h, "ada"), "cd "+site+"; cat token notes"); got != "notes" {
		t.Errorf("a job reads %q", got)
	}
}
