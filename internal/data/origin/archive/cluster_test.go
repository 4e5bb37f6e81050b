package archive

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/remote"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

// TestRealXRootDCluster has three data servers. The first also has a copy of each small file of the second.
func TestRealXRootDCluster(t *testing.T) {
	top := xrootdFolder(t)
	put := func(server uint64, name string, data []byte) string {
		path := fmt.Sprint(top, "/data", server, "/", name)
		check(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, 0o644)))
		return path
	}
	for name, data := range sample() {
		server := 1 + content.Key(name)%3
		put(server, name, data)
		if server == 2 && len(data) < 10 {
			put(1, name, data)
		}
	}
	port := nodetest.FreePorts(t, 5)
	run := func(args ...string) {
		cmd := exec.Command("bash", append([]string{xrootdScript}, args...)...)
		cmd.Env = append(os.Environ(), "TLS_DIR="+top, "EXTRA=xrootd.seclib libXrdSec.so\nsec.protocol ztn -tokenlib none")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
	}
	for i := range 4 {
		dir, cluster := fmt.Sprint(top, "/server", i), fmt.Sprint(port+4)
		t.Cleanup(func() { run("down", dir) })
		if i == 0 {
			run("manager", dir, cluster, fmt.Sprint(port))
		} else {
			run("member", dir, cluster, fmt.Sprint(port+i), fmt.Sprint(top, "/data", i))
		}
	}
	check(t, os.WriteFile(top+"/token", []byte("eyJ0eXAiOiJKV1QifQ.e30.c2ln\n"), 0o600))
	a := open(t, Config{Location: fmt.Sprint("https://localhost:", port), Access: remote.Access{CA: top + "/cert.pem", Credentials: top + "/token"}})
	waittest.Until(t, "the cluster to form", func() bool {
		servers, _ := a.(*guarded).backend.(webDAV).dataServers(t.Context(), fmt.Sprint("localhost:", port), "/", 0)
		return len(servers) == 3
	})
	conforms(t, a)

	refuses := func(name, reason string) {
		t.Helper()
		if _, err := list(t, a, name); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), reason) {
			t.Errorf("list %q: got %v, want a refusal for %q", name, err, reason)
		}
	}
	put(1, "run/mark/f", []byte("FIRST"))
	put(1, "run/mark/f?2", []byte("OTHER"))
	refuses("run", "f?2")
	if got, _, err := read(t, a, "run/mark/f?2", 0, 5); !errors.Is(err, ErrInvalid) {
		t.Errorf("a name with a question mark gave %q, %v", got, err)
	}
	check(t, os.RemoveAll(top+"/data1/run/mark"))
	for name, reason := range map[string]string{"run/closed/f": "403", "run/a\nb": "line break", "run/big.root": "another copy"} {
		path := put(1+(content.Key("run/big.root")+1)%3, name, []byte("x"))
		if reason == "403" {
			path = filepath.Dir(path)
			check(t, os.Chmod(path, 0))
		}
		refuses("run", reason)
		check(t, errors.Join(os.Chmod(path, 0o755), os.RemoveAll(path)))
	}
	put(3, "run/space ", []byte("after"))
	if got, _, err := read(t, a, "run/space ", 0, 5); err != nil || !bytes.Equal(got, []byte("after")) {
		t.Errorf("a name that ends in a space gave %q, %v", got, err)
	}
	if got, err := list(t, a, "run"); err != nil || got["run/space "] != 5 {
		t.Errorf("a name that ends in a space is listed in %v, %v", got, err)
	}

	run("down", top+"/server3")
	if got, err := list(t, a, "many"); err == nil || errors.Is(err, ErrMissing) {
		t.Errorf("with a server down, the listing has %d files: %v", len(got), err)
	}
}

func TestAListingThatMayBeShortIsRefused(t *testing.T) {
	entry := func(href, inside string) string {
		return "<response><href>" + href + "</href>" + inside + "</response>"
	}
	const folder = "<propstat><prop><resourcetype><collection/></resourcetype></prop></propstat>"
	const file = "<propstat><prop><getcontentlength>5</getcontentlength></prop></propstat>"
	for what, c := range map[string]struct {
		entries string
		below   int
	}{
		"a closed folder":        {entry("/d/sub", folder), http.StatusForbidden},
		"a folder without DAV":   {entry("/d/sub", folder), http.StatusMethodNotAllowed},
		"a folder that has gone": {entry("/d/sub", folder), http.StatusNotFound},
		"a folder with a size":   {entry("/d/sub/", file), http.StatusForbidden},
		"a listing cut short":    {entry("/d/", folder+"<status>HTTP/1.1 507 Insufficient Storage</status>"), 0},
		"a bare question mark":   {entry("/d/f?2", file), 0},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.Method == http.MethodHead:
				w.Header().Set("Content-Length", "4096")
			case r.URL.Path == "/d":
				w.WriteHeader(http.StatusMultiStatus)
				fmt.Fprint(w, "<multistatus>", entry("/d/", folder), entry("/d/f", file), c.entries, "</multistatus>")
			default:
				w.WriteHeader(c.below)
			}
		}))
		a := open(t, Config{Location: server.URL})
		if got, err := list(t, a, "d"); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: %v, %v", what, got, err)
		}
		if c.below == http.StatusForbidden {
			if got, err := list(t, a, "d/sub"); !errors.Is(err, ErrInvalid) {
				t.Errorf("%s, named by itself: %v, %v", what, got, err)
			}
		}
		server.Close()
	}
}

func TestAnS3NameCanBeAFileAndAFolder(t *testing.T) {
	mayList := true
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodHead:
			w.Header().Set("Content-Length", "3")
		case mayList:
			fmt.Fprint(w, "<ListBucketResult><Contents><Key>run/</Key></Contents><Contents><Key>run/f</Key><Size>5</Size></Contents></ListBucketResult>")
		default:
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	defer server.Close()
	a := open(t, Config{Location: "s3+" + server.URL + "/bucket"})
	for _, want := range []string{"map[run:3 run/f:5]", "map[run:3]"} {
		if got, err := list(t, a, "run"); err != nil || fmt.Sprint(got) != want {
			t.Errorf("got %v, %v; want %s", got, err, want)
		}
		mayList = false
	}
}
