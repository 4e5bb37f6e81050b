// Package remotetest starts real storage servers on loopback, or skips the test where they are not installed. It has mocks of the services around them.
package remotetest

import (
	"bytes"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/remote"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// XRootDFolder returns a folder for XRootD servers.
func XRootDFolder(t testing.TB) string {
	if os.Getenv("XROOTD_PREFIX") == "" {
		t.Skip("set XROOTD_PREFIX to where XRootD is installed")
	}
	top, err := os.MkdirTemp("", "tess-xrootd-")
	check(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(top) })
	check(t, os.Chmod(top, 0o755)) // as root, the servers become nobody
	return top
}

// startXRootD returns a function that kills the server, waits, and starts it again.
func startXRootD(t testing.TB, top, directives, role, name string, args ...string) (crash func(down time.Duration)) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	check(t, err)
	script, dir := filepath.Dir(strings.TrimSpace(string(module)))+"/peers/xcache.sh", top+"/"+name
	run := func(args ...string) {
		cmd := exec.Command("bash", append([]string{script}, args...)...)
		cmd.Env = append(os.Environ(), "ACCESS=r/w", "SIGNAL=KILL", "TLS_DIR="+top, "EXTRA="+directives)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("XRootD: %v\n%s", err, out)
		}
	}
	args = append([]string{role, dir}, args...)
	run(args...)
	t.Cleanup(func() { run("down", dir) })
	return func(down time.Duration) {
		run("down", dir)
		time.Sleep(down)
		run(args...)
	}
}

func writable(t testing.TB, dir string) string {
	check(t, os.Mkdir(dir, 0o777))
	check(t, os.Chmod(dir, 0o777))
	return dir
}

// A Server is one XRootD server that takes files.
type Server struct {
	*api.Destination
	Data  string                   // the folder that has them
	Crash func(down time.Duration) // kills it, and starts it again
}

// XRootD starts a server with some more directives.
func XRootD(t testing.TB, directives string) Server { return xrootdIn(t, XRootDFolder(t), directives) }

func xrootdIn(t testing.TB, top, directives string) Server {
	port := fmt.Sprint(nodetest.FreePorts(t, 1))
	crash := startXRootD(t, top, directives, "origin", "server", writable(t, top+"/data"), port)
	return Server{&api.Destination{Name: "xrootd", Url: "https://127.0.0.1:" + port, Ca: top + "/cert.pem"}, top + "/data", crash}
}

// XRootDCluster starts a manager and two data servers that take files.
func XRootDCluster(t testing.TB) *api.Destination {
	const space = "cms.space min 1m 2m"
	top, first := XRootDFolder(t), nodetest.FreePorts(t, 4)
	port := func(i int) string { return fmt.Sprint(first + i) }
	startXRootD(t, top, space, "manager", "manager", port(0), port(1))
	for i, name := range []string{"a", "b"} {
		startXRootD(t, top, space, "member", name, port(0), port(2+i), writable(t, top+"/data-"+name))
	}
	return &api.Destination{Name: "xrootd", Url: "https://localhost:" + port(1), Ca: top + "/cert.pem"}
}

// A Bucket is the one named "bucket" on an S3 server, which also lets the key "reader" with the secret "r" read it.
type Bucket struct {
	*api.Destination // its prefix "pre fix", with keys that may write
	Address          string

	t testing.TB
}

// S3 starts SeaweedFS.
func S3(t testing.TB) Bucket {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("needs SeaweedFS's weed on PATH")
	}
	dir := t.TempDir()
	check(t, os.WriteFile(dir+"/s3.json", []byte(`{"identities": [
		{"name": "writer", "credentials": [{"accessKey": "writer", "secretKey": "w"}], "actions": ["Admin"]},
		{"name": "reader", "credentials": [{"accessKey": "reader", "secretKey": "r"}], "actions": ["Read", "List"]}]}`), 0o600))
	check(t, os.WriteFile(dir+"/keys", []byte("writer w"), 0o600))
	port := nodetest.FreePorts(t, 8)
	args := []string{"server", "-ip=127.0.0.1", "-dir=" + dir, "-master.volumeSizeLimitMB=64", "-volume.max=0", "-volume.minFreeSpace=0", "-master.telemetry=false",
		"-s3", "-s3.config=" + dir + "/s3.json", "-s3.port.iceberg=0", "-filer.localSocket=" + dir + "/f", "-s3.localSocket=" + dir + "/s"}
	for i, flag := range []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"} {
		args = append(args, fmt.Sprint("-", flag, "=", port+i))
	}
	weed := exec.CommandContext(t.Context(), "weed", args...)
	weed.Dir, weed.Env = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}
	check(t, weed.Start())
	t.Cleanup(func() { _ = weed.Wait() })
	b := Bucket{Address: fmt.Sprint("127.0.0.1:", port), t: t}
	b.Destination = &api.Destination{Name: "s3", Url: "s3+http://" + b.Address + "/bucket/pre%20fix", Credentials: dir + "/keys"}
	b.Put("bucket", nil)
	b.Put("bucket/ready", []byte("x"))
	return b
}

// Put writes a bucket or an object, by its whole path, as soon as the server takes it.
func (b Bucket) Put(name string, data []byte) {
	waittest.Until(b.t, name, func() bool {
		req, err := http.NewRequestWithContext(b.t.Context(), http.MethodPut, remote.Below(url.URL{Scheme: "http", Host: b.Address}, name).String(), bytes.NewReader(data))
		check(b.t, err)
		check(b.t, remote.Bucket{Region: "us-east-1"}.Sign(req, b.GetCredentials()))
		resp, err := http.DefaultClient.Do(req)
		return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
	})
}
