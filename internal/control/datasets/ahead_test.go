package datasets_test

import (
	"net/http/httptest"
	"os"
	"testing"

	"golang.org/x/net/webdav"

	"example.org/tess/api"
	"example.org/tess/internal/data/remote/remotetest"
)

func TestMirroredFilesAreHashedAheadOfNeed(t *testing.T) {
	t.Parallel()
	g, mirror := start(t, func(s *api.Settings) { s.LeaseS = 3 }), t.TempDir()
	for _, dir := range []string{g.Archive, mirror} {
		for _, name := range []string{"cold.tape", "differs", "same"} {
			g.Write(dir, "run/"+name, []byte("new"))
		}
		g.check(os.Truncate(dir+"/run/cold.tape", 5<<30)) // too much to compare when it is added
	}
	g.Write(mirror, "run/differs", []byte("old"))
	tape := &remotetest.Tape{Disk: &webdav.Handler{FileSystem: webdav.Dir(mirror), LockSystem: webdav.NewMemLS()}}
	server := httptest.NewServer(tape)
	t.Cleanup(server.Close)
	stop := g.addOrigin("mirror", server.URL, "--spool-size", "10MB")
	g.add("run")
	g.Eventually("a hash", func() bool { return len(g.entries("d")[2].GetHash()) > 0 })
	g.Run("wait", g.Run("submit", "--count", "1", "--", "sleep", "3")) // for one more round
	stop()
	if got := g.Run("cat", "--region", "r0", "d", "run/same"); got != "new" {
		t.Errorf("with the mirror gone, the file has %q", got)
	}
	if recalls, early := tape.Counts(); recalls+early > 0 || len(g.entries("d")[1].GetHash()) > 0 {
		t.Errorf("%d recalls and %d reads of a file on tape; the file whose copies differ is %v", recalls, early, g.entries("d")[1])
	}
}
