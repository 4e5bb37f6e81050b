package archive

import (
	"errors"
	"net/http"
	"os"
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
