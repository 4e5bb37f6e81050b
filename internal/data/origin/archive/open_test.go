package archive

import (
	"fmt"
	"net/http"
	"testing"

	"example.org/tess/internal/platform/bugtest"
)

func TestAFolderHasTheFilesThatItsServerServesAndDoesNotList(t *testing.T) {
	all, listed := t.TempDir(), t.TempDir()
	put(t, all+"/run/link", "1")
	put(t, all+"/run/f", "2")
	put(t, listed+"/run/f", "2")
	url := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		davOver(map[bool]string{true: listed, false: all}[r.Method == "PROPFIND"]).ServeHTTP(w, r)
	}))
	got, err := list(t, open(t, Config{Location: url}), "run")
	bugtest.Shows(t, err == nil && len(got) == 1, "3326: a dataset lacks the names that a WebDAV server hides", fmt.Sprint(got, err))
}
