package sandbox

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// apart makes a folder on another file system than t.TempDir's.
func apart(t *testing.T) string {
	t.Helper()
	dir, err := os.MkdirTemp("/dev/shm", "tess-test-")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	must(t, os.Chmod(dir, 0o755))
	return dir
}

func TestAMountThatHoldsASecretIsOneFileSystem(t *testing.T) {
	for name, dir := range map[string]string{"on its disk": t.TempDir(), "on another": apart(t)} {
		t.Run(name, func(t *testing.T) {
			site := t.TempDir()
			for _, name := range []string{"a.cal", "calib/b.cal", "calib/deep/c.cal"} {
				put(t, site+"/"+name, "1")
			}
			put(t, site+"/calib/token", "secret")
			must(t, unix.Mkfifo(site+"/pipe.cal", 0o644))
			script := "cd " + site + "; find . -xdev -type f -name '*.cal' | sort; stat -c %d . a.cal calib calib/b.cal calib/deep | uniq | wc -l"
			want, err := exec.CommandContext(t.Context(), "sh", "-c", script).Output()
			must(t, err)
			h := newHost(t, Config{Dir: dir + "/cells", Mounts: []string{site}, Hide: []string{site + "/calib/token"}, Crowd: site, Others: func() []string { return nil }})
			if got := shell(t, acquire(t, h, "ada"), "{ "+script+"; cat calib/token; echo end; }"); got != string(want)+"end" && got != string(want)+"end\n" {
				t.Errorf("a job finds %q, and the host %q", got, want)
			}
		})
	}
}

func TestACrowdedFolderIsShownWhole(t *testing.T) {
	site := t.TempDir()
	for i := range mostEntries {
		must(t, os.WriteFile(fmt.Sprintf("%s/%d", site, i), nil, 0o644))
	}
	put(t, site+"/token", "secret")
	h := newHost(t, Config{Mounts: []string{site}, Hide: []string{site + "/token"}})
	c := acquire(t, h, "ada")
	if slices.ContainsFunc(c.host, func(m mount) bool { return m.Entry }) {
		t.Errorf("the sandbox has %d mounts", len(c.host))
	}
	if got := shell(t, c, "cd "+site+"; cat token; cat 0 && printf seen"); got != "seen" {
		t.Errorf("a job reads %q", got)
	}
}

func TestAnEntryThatChangesIsNeverShownEmpty(t *testing.T) {
	for name, c := range map[string]struct {
		misses       int
		deleted      bool
		shown, fails bool
	}{
		"renewed":          {misses: 2, shown: true},
		"deleted":          {misses: 1, deleted: true},
		"renewed for ever": {misses: 1 << 30, fails: true},
	} {
		source, target, bound := t.TempDir()+"/file", t.TempDir()+"/file", false
		put(t, source, "text")
		err := attachEntry(source, target, func() error {
			if c.misses--; c.misses < 0 {
				bound = true
				return nil
			}
			if c.deleted {
				return errors.Join(os.Remove(source), unix.ENOENT)
			}
			return unix.ENOENT
		})
		if bound != c.shown || exists(target) != c.shown || (err != nil) != c.fails {
			t.Errorf("%s: bound %v, listed %v, %v", name, bound, exists(target), err)
		}
	}
}

func TestASecretStaysHiddenWhenItsFolderIsReplaced(t *testing.T) {
	for _, how := range []string{"link", "move"} {
		site := t.TempDir()
		if how == "link" {
			put(t, site+"/old/key", "secret")
			must(t, MkdirAll(site+"/etc"))
			relink(t, "../old", site+"/etc/conf")
		} else {
			put(t, site+"/etc/conf/key", "secret")
		}
		put(t, site+"/etc/conf/notes", "notes")
		c := acquire(t, newHost(t, Config{Mounts: []string{site}, Hide: []string{site + "/etc/conf/key"}}), "ada")
		must(t, c.Ready())
		put(t, site+"/new/key", "secret")
		if how == "link" {
			relink(t, "../new", site+"/etc/conf")
		} else {
			must(t, errors.Join(os.Rename(site+"/etc/conf", site+"/old"), os.Rename(site+"/new", site+"/etc/conf")))
		}
		if got := shell(t, c, "cd "+site+"; cat new/key etc/conf/key etc/conf/notes"); got != "notes" {
			t.Errorf("after a %s a job reads %q", how, got)
		}
	}
}

func TestAPilotThatStartsInAnEmptyFolderBesideStaysHidden(t *testing.T) {
	scratch := t.TempDir()
	must(t, MkdirAll(scratch+"/kept"))
	put(t, scratch+"/data/old", "old")
	c := acquire(t, newHost(t, Config{Dir: scratch + "/own", Mounts: []string{scratch}, Crowd: scratch, Others: func() []string { return nil }}), "ada")
	must(t, c.Ready())
	put(t, scratch+"/kept/job", "secret")
	put(t, scratch+"/data/new", "new")
	if got := shell(t, c, "cd "+scratch+"; cat kept/job data/old data/new"); got != "oldnew" {
		t.Errorf("a job reads %q", got)
	}
}
