package archive

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"
)

func areGone(t *testing.T, a Archive, want map[string]bool) {
	t.Helper()
	for name, gone := range want {
		if _, err := list(t, a, name); !errors.Is(err, ErrUnproven) || Gone(t.Context(), a, name) != gone {
			t.Errorf("%q lists with %v, and should be gone: %v", name, err, gone)
		}
	}
}

func TestAnEmptiedFolderIsToldFromAMountPoint(t *testing.T) {
	dir := t.TempDir()
	cfg := Config{Location: dir, Folders: t.TempDir()}
	for _, name := range []string{"run/emptied/f", "run/cleared/a/f", "run/disk/f", "named/f", "unseen/f"} {
		put(t, dir+"/"+name, "x")
	}
	entry(t, open(t, cfg), "run", "")
	entry(t, open(t, cfg), "named/f", "")
	check(t, errors.Join(os.Remove(dir+"/run/emptied/f"), os.RemoveAll(dir+"/run/cleared/a"), os.Remove(dir+"/named/f"), os.Remove(dir+"/unseen/f"),
		os.Rename(dir+"/run/disk", dir+"/away"), os.Mkdir(dir+"/run/disk", 0o755)))
	entry(t, open(t, cfg), "run", "")
	areGone(t, open(t, cfg), map[string]bool{"run/emptied/f": true, "run/cleared/a/f": true, "named/f": true, "run/disk/f": false, "unseen/f": false})
}

func TestPlainHTTPShowsACopyGoneUnlessItsFolderIsBare(t *testing.T) {
	dir := t.TempDir()
	a := open(t, Config{Location: serve(t, http.FileServer(http.Dir(dir)))})
	for _, name := range []string{"kept/f", "kept/g", "purged/a/f", "purged/a/g", "disk/a/f"} {
		put(t, dir+"/"+name, "x")
		entry(t, a, name, "")
	}
	check(t, errors.Join(os.Remove(dir+"/kept/f"), os.RemoveAll(dir+"/purged"), os.RemoveAll(dir+"/disk/a")))
	areGone(t, a, map[string]bool{"kept/f": true, "purged/a/f": true, "disk/a/f": false})
	check(t, os.Remove(dir+"/kept/g"))
	areGone(t, a, map[string]bool{"purged/a/f": false}) // it serves nothing at all
}

// /dev/shm is a disk that needs no mounting. It goes away when the archive's root is made to lead elsewhere.
func TestADiskThatLeavesWithItsMountPointIsNotTakenForDeleted(t *testing.T) {
	folder, err := os.MkdirTemp("/dev/shm", "tess")
	check(t, err)
	defer os.RemoveAll(folder)
	dir, name := t.TempDir(), folder[1:]+"/f"
	put(t, "/"+name, "x")
	put(t, folder+"/other", "x")
	check(t, os.Symlink("/", dir+"/root"))
	a := open(t, Config{Location: dir + "/root", Folders: t.TempDir()})
	entry(t, a, name, "")
	check(t, os.Remove("/"+name))
	answers(t, a, name, ErrMissing)

	check(t, errors.Join(os.MkdirAll(dir+"/bare/dev", 0o755), os.Remove(dir+"/root"), os.Symlink("bare", dir+"/root")))
	a = open(t, Config{Location: dir + "/root", Folders: string(a.(*guarded).holders)})
	areGone(t, a, map[string]bool{name: false})
	put(t, dir+"/bare/dev/beside", "x")
	entry(t, a, "dev", "")
	areGone(t, a, map[string]bool{name: false, "dev/shm": false})
	check(t, os.Remove(dir+"/bare/dev/beside"))
	a = open(t, Config{Location: dir + "/root", Folders: string(a.(*guarded).holders)})
	areGone(t, a, map[string]bool{name: false, "dev/beside": true})

	put(t, dir+"/bare/dev/shm/retired", "")
	answers(t, a, name, ErrMissing)
}

func TestAListingShowsWhereADiskHasLeftWithItsMountPoint(t *testing.T) {
	folder, err := os.MkdirTemp("/dev/shm", "tess")
	check(t, err)
	defer os.RemoveAll(folder)
	dir := t.TempDir()
	put(t, folder+"/f", "x")
	check(t, os.Symlink("/", dir+"/root"))
	cfg := Config{Location: dir + "/root", Folders: t.TempDir()}
	entry(t, open(t, cfg), folder[1:], "")
	empty := func(name, want string) {
		t.Helper()
		var got []string
		check(t, open(t, cfg).List(t.Context(), name, func(e Entry) error {
			if e.EmptyFolder {
				got = append(got, e.Path)
			}
			return nil
		}))
		if strings.Join(got, " ") != want {
			t.Errorf("%q has the empty folders %q, want %q", name, got, want)
		}
	}

	put(t, dir+"/bare/other/f", "x")
	check(t, errors.Join(os.Remove(dir+"/root"), os.Symlink("bare", dir+"/root")))
	empty(".", "dev")
	put(t, dir+"/bare/dev/beside", "x")
	check(t, os.Symlink("dev", dir+"/bare/link"))
	for range 2 {
		empty("dev", "dev/shm")
		empty("link", "link/shm")
		empty("other", "")
	}

	put(t, dir+"/bare/dev/shm/retired", "")
	empty("dev", "")
	check(t, os.RemoveAll(dir+"/bare/dev"))
	check(t, os.Remove(dir+"/bare/link"))
	empty(".", "")
}
