package destination

import (
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/api"
)

// Bug 7002. A writer moves its folder into place as soon as a late tidying has begun to delete in it.
func TestTidyingNeverFollowsAFolderIntoItsPlace(t *testing.T) {
	t.Parallel()
	const files = 3000
	top := t.TempDir()
	f := folderAt(t, &api.Destination{Url: top})
	staged, placed := filepath.Join(top, f.path, partsFolder, "STAGED"), filepath.Join(top, f.path, "1")
	check(t, os.MkdirAll(staged, 0o777))
	for i := range files {
		check(t, os.WriteFile(fmt.Sprint(staged, "/", i), nil, 0o666))
	}
	dir, err := os.Open(staged)
	check(t, err)
	defer dir.Close()
	first, err := dir.Readdirnames(1)
	check(t, err)
	tidied := make(chan error, 1)
	go func() { tidied <- f.Tidy(t.Context()) }()
	for len(tidied) == 0 {
		if _, err := os.Stat(staged + "/" + first[0]); err != nil {
			break
		}
	}
	moved := os.Rename(staged, placed) == nil
	check(t, <-tidied)
	if left, _ := os.ReadDir(placed); moved && len(left) < files {
		t.Errorf("the folder got its name, and has %d files of %d", len(left), files)
	}
}

// Bug 7002, for a server that deletes a folder's files through a handle.
func TestNoServerIsAskedToDeleteAFolderThatAWriterMayMove(t *testing.T) {
	t.Parallel()
	var staged string
	url, top := davServer(t, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == "MOVE" && strings.HasSuffix(r.Header.Get("Destination"), "/0/") { // it may yet be carried out
			staged = path.Clean(r.URL.Path)
			w.WriteHeader(http.StatusGatewayTimeout)
			return true
		}
		if target := path.Clean(r.URL.Path); r.Method == http.MethodDelete && (target == staged || path.Base(target) == partsFolder) {
			t.Errorf("it deletes %s", target)
		}
		return false
	})
	f := folderAt(t, &api.Destination{Url: url})
	check(t, f.PutAll(t.Context(), "0", []File{Small("0/a", []byte("a"))}, true, 1))
	check(t, f.Tidy(t.Context()))
	if left, _ := os.ReadDir(filepath.Join(top, f.path)); len(left) != 1 || staged == "" {
		t.Errorf("the folder has %v, after a move of %q", left, staged)
	}
}
