package archive

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"example.org/tess/internal/data/remote"
	"example.org/tess/internal/data/remote/remotetest"
	"example.org/tess/internal/platform/node/nodetest"
)

const xrootdScript = "../../../../peers/xcache.sh"

func xrootdFolder(t *testing.T) string { return remotetest.XRootDFolder(t) }

func TestRealXRootD(t *testing.T) {
	top := xrootdFolder(t)
	port := fmt.Sprint(nodetest.FreePorts(t, 1))
	if out, err := exec.Command("bash", xrootdScript, "origin", top+"/server", writeSample(t, top+"/data"), port).CombinedOutput(); err != nil {
		t.Fatalf("start XRootD: %v\n%s", err, out)
	}
	defer func() { check(t, exec.Command("bash", xrootdScript, "down", top+"/server").Run()) }()
	conforms(t, open(t, Config{Location: "http://127.0.0.1:" + port}))
	conforms(t, open(t, Config{Location: "https://127.0.0.1:" + port + "/", Access: remote.Access{CA: top + "/server/cert.pem"}}))
	stampsChange(t, open(t, Config{Location: "http://127.0.0.1:" + port}), replaceIn(t, top+"/data"))
}

func TestRealS3(t *testing.T) {
	bucket := remotetest.S3(t)
	for name, data := range sample() {
		bucket.Put("bucket/pre fix/"+name, data)
	}
	cfg := Config{Location: bucket.GetUrl(), Access: remote.Access{Credentials: t.TempDir() + "/keys"}}
	check(t, os.WriteFile(cfg.Credentials, []byte("reader\nwrong\n"), 0o600))
	a := open(t, cfg)
	if _, _, err := read(t, a, "run2", 0, 1); err == nil {
		t.Fatal("the server checks no signatures, so this test would prove nothing of them")
	}
	check(t, os.WriteFile(cfg.Credentials, []byte("reader\nr\n"), 0o600))
	conforms(t, a)
	stampsChange(t, a, func(name string, data []byte) { bucket.Put("bucket/pre fix/"+name, data) })
}
