package fetch

import (
	"compress/gzip"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node/nodetest"
)

func program(arch string) string { return "#!/bin/sh\necho built for " + arch + "\n" }
func sum(arch string) string     { return fmt.Sprintf("%x", sha256.Sum256([]byte(program(arch)))) }

// A worker runs the lines against two relays, of which the first sends the wrong program.
type worker struct {
	t       *testing.T
	tmp     string
	release *api.SiteRelease
	ca      []byte
	served  atomic.Int32
}

func newWorker(t *testing.T) *worker {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	w := &worker{t: t, tmp: filepath.Join(t.TempDir(), "it's a folder"), release: &api.SiteRelease{Release: &api.PilotRelease{
		Name: "one", Builds: []*api.Build{{Arch: "amd64", Sha256: sum("amd64")}, {Arch: "arm64", Sha256: sum("arm64")}},
	}}}
	w.check(os.Mkdir(w.tmp, 0o700))
	g := nodetest.New(t, nil)
	for i := range 2 {
		n := g.Join(&api.Node{Role: api.Role_ROLE_RELAY, Name: fmt.Sprint("relay", i), Region: "r0"}, "")
		n.Handle("GET "+api.BuildPath+"{sum}", http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			w.served.Add(1)
			arch := "nothing"
			if i > 0 {
				arch = map[string]string{sum("amd64"): "amd64", sum("arm64"): "arm64"}[r.PathValue("sum")]
			}
			zip := gzip.NewWriter(out)
			defer zip.Close()
			fmt.Fprint(zip, program(arch))
		}), auth.Relay, api.Role_ROLE_SITE)
		g.Run(n, func(ctx context.Context) error { return n.Serve(ctx) })
		w.ca, w.release.Relays = n.Authority().Certificate, append(w.release.Relays, n.Address)
		w.release.Ticket = n.Keys.Sign(auth.Relay, &api.Claims{Role: api.Role_ROLE_SITE, Name: "s"})
	}
	return w
}

func (w *worker) check(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *worker) folder() string {
	return filepath.Join(w.tmp, fmt.Sprint("tess-builds-", os.Getuid()))
}

// expect starts a pilot on a processor. What it prints must end with want, and it must fail unless that is the program's line.
func (w *worker) expect(processor, want string) {
	w.t.Helper()
	cmd := exec.CommandContext(w.t.Context(), "/bin/sh", "-ec", "uname() { echo "+processor+"; }; sleep() { :; }\n"+Lines(w.release, w.ca, "")+"exec "+Program)
	cmd.Dir, cmd.Env = "/", []string{"TMPDIR=" + w.tmp, "PATH=" + os.Getenv("PATH")}
	if out, err := cmd.CombinedOutput(); !strings.HasSuffix(string(out), want+"\n") || (err == nil) != strings.HasPrefix(want, "built") {
		w.t.Errorf("want %q; got %v:\n%s", want, err, out)
	}
}

func TestPilotsThatStartTogetherGetTheBuildForTheirProcessor(t *testing.T) {
	w := newWorker(t)
	var pilots sync.WaitGroup
	for range 4 {
		pilots.Go(func() { w.expect("x86_64", "built for amd64") })
		pilots.Go(func() { w.expect("aarch64", "built for arm64") })
	}
	pilots.Wait()
	before := w.served.Load()
	w.expect("x86_64", "built for amd64")
	w.expect("ppc64le", "release one has no build for ppc64le")
	if left, _ := os.ReadDir(w.folder()); w.served.Load() != before || len(left) != 2 {
		t.Errorf("a later pilot made %d requests, and the folder holds %v", w.served.Load()-before, left)
	}
}

func TestAProgramWithAnotherHashIsNeverRun(t *testing.T) {
	w := newWorker(t)
	spoil := func() {
		path := filepath.Join(w.folder(), sum("amd64"), "tess")
		w.check(os.Remove(path))
		w.check(os.WriteFile(path, []byte(program("nothing")), 0o700))
	}
	w.expect("x86_64", "built for amd64")
	spoil()
	w.expect("x86_64", "built for amd64")
	spoil()
	w.release.Relays = w.release.Relays[:1]
	w.expect("x86_64", "curl, gzip and sha256sum")
}

func TestAFolderThatIsALinkIsNotUsed(t *testing.T) {
	w, elsewhere := newWorker(t), t.TempDir()
	w.check(os.Symlink(elsewhere, w.folder()))
	w.expect("x86_64", "built for amd64")
	if left, _ := os.ReadDir(elsewhere); len(left) > 0 {
		t.Errorf("it holds %v", left)
	}
}
