package datasets_test

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestAFileReplacedAtTwoXRootDServersGivesItsNewBytes(t *testing.T) {
	if os.Getenv("XROOTD_PREFIX") == "" {
		t.Skip("set XROOTD_PREFIX to where XRootD is installed")
	}
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	g.Write(g.Archive, "other", nil)
	top := must(os.MkdirTemp("", "tess-xrootd-"))(g)
	t.Cleanup(func() { _ = os.RemoveAll(top) })
	g.check(os.Chmod(top, 0o755)) // as root, the servers become nobody
	names, date := []string{"a", "b"}, time.Unix(1_700_000_000, 0)
	put := func(data string) {
		for _, name := range names {
			file := top + "/" + name + "/run/f"
			g.check(os.MkdirAll(top+"/"+name+"/run", 0o755), os.WriteFile(file, []byte(data), 0o644), os.Chtimes(file, date, date))
		}
	}
	xrootd := func(args ...string) {
		if out, err := exec.Command("bash", append([]string{"../../../peers/xcache.sh"}, args...)...).CombinedOutput(); err != nil {
			t.Fatalf("XRootD %v: %v\n%s", args, err, out)
		}
	}
	put("old")
	for _, name := range names {
		dir, port := top+"/server-"+name, fmt.Sprint(nodetest.FreePorts(t, 1))
		t.Cleanup(func() { xrootd("down", dir) })
		xrootd("origin", dir, top+"/"+name, port)
		g.addOrigin(name, "http://127.0.0.1:"+port)
	}
	g.gives("old", g.add("run"), "run/f")
	put("new")
	g.gives("new", g.add("run"), "run/f")
}
