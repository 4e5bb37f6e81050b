package archive

import (
	"bytes"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

const xrootdScript = "../../../../peers/xcache.sh"

// xrootdFolder returns a folder for real XRootD servers, or skips the test if there are none.
func xrootdFolder(t *testing.T) string {
	if os.Getenv("XROOTD_PREFIX") == "" {
		t.Skip("set XROOTD_PREFIX to where XRootD is installed")
	}
	top, err := os.MkdirTemp("", "tess-xrootd-")
	check(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(top) })
	check(t, os.Chmod(top, 0o755)) // as root, the servers become nobody
	return top
}

func TestRealXRootD(t *testing.T) {
	top := xrootdFolder(t)
	port := fmt.Sprint(nodetest.FreePorts(t, 1))
	if out, err := exec.Command("bash", xrootdScript, "origin", top+"/server", writeSample(t, top+"/data"), port).CombinedOutput(); err != nil {
		t.Fatalf("start XRootD: %v\n%s", err, out)
	}
	defer func() { check(t, exec.Command("bash", xrootdScript, "down", top+"/server").Run()) }()
	conforms(t, open(t, Config{Location: "http://127.0.0.1:" + port}))
	conforms(t, open(t, Config{Location: "https://127.0.0.1:" + port + "/", CA: top + "/server/cert.pem"}))
	stampsChange(t, open(t, Config{Location: "http://127.0.0.1:" + port}), replaceIn(t, top+"/data"))
}

func TestRealS3(t *testing.T) {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("needs SeaweedFS's weed on PATH")
	}
	dir := t.TempDir()
	check(t, os.WriteFile(dir+"/s3.json", []byte(`{"identities": [
		{"name": "writer", "credentials": [{"accessKey": "writer", "secretKey": "w"}], "actions": ["Admin"]},
		{"name": "reader", "credentials": [{"accessKey": "reader", "secretKey": "r"}], "actions": ["Read", "List"]}]}`), 0o600))
	port := nodetest.FreePorts(t, 8)
	address := fmt.Sprint("127.0.0.1:", port)
	args := []string{"server", "-ip=127.0.0.1", "-dir=" + dir, "-master.volumeSizeLimitMB=64", "-volume.minFreeSpace=0", "-master.telemetry=false", "-s3", "-s3.config=" + dir + "/s3.json",
		"-s3.port.iceberg=0", "-filer.localSocket=" + dir + "/f", "-s3.localSocket=" + dir + "/s"}
	for i, flag := range []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"} {
		args = append(args, fmt.Sprint("-", flag, "=", port+i))
	}
	weed := exec.CommandContext(t.Context(), "weed", args...)
	weed.Dir, weed.Env = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}
	check(t, weed.Start())
	t.Cleanup(func() { _ = weed.Wait() })

	writer := &server{base: url.URL{Scheme: "http", Host: address}}
	put := func(name string, data []byte) bool {
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, writer.url(name).String(), bytes.NewReader(data))
		req.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		check(t, v4.NewSigner().SignHTTP(t.Context(), aws.Credentials{AccessKeyID: "writer", SecretAccessKey: "w"}, req, "UNSIGNED-PAYLOAD", "s3", "us-east-1",
			time.Now(), func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }))
		resp, err := http.DefaultClient.Do(req)
		return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
	}
	waittest.Until(t, "the bucket", func() bool { return put("bucket", nil) })
	for name, data := range sample() {
		waittest.Until(t, name, func() bool { return put("bucket/pre fix/"+name, data) })
	}

	cfg := Config{Location: fmt.Sprintf("s3+http://%s/bucket/pre%%20fix", address), Credentials: dir + "/keys"}
	check(t, os.WriteFile(cfg.Credentials, []byte("reader\nwrong\n"), 0o600))
	a := open(t, cfg)
	if _, _, err := read(t, a, "run2", 0, 1); err == nil {
		t.Fatal("the server checks no signatures, so this test would prove nothing of them")
	}
	check(t, os.WriteFile(cfg.Credentials, []byte("reader\nr\n"), 0o600))
	conforms(t, a)
	stampsChange(t, a, func(name string, data []byte) { put("bucket/pre fix/"+name, data) })
}
