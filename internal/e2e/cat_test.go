package e2e

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.org/tess/internal/localgrid/gridtest"
	"example.org/tess/internal/syntax/units"
)

func TestCatReadsThroughDamageAndTheLossOfTheOwner(t *testing.T) {
	t.Parallel()
	shape := gridtest.Small()
	shape.Caches, shape.Lease = 2, units.Duration(4*time.Second)
	g := gridtest.Start(t, shape)
	data := make([]byte, 1_000_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	g.Write(g.Archive, "run 1/a.root", data)
	g.Write(g.Archive, "run 1/empty", nil)
	g.Run("dataset", "add", "d", "run 1")
	cat := func(file string, flags ...string) []string {
		return append([]string{"cat", "d", "run 1/" + file, "--region", "r0"}, flags...)
	}
	prints := func(want []byte, args []string) {
		t.Helper()
		if got, stderr, code := g.Try(args...); code != 0 || got != string(want) {
			t.Errorf("%q: exit code %d and %d bytes, want %d: %s", args, code, len(got), len(want), stderr)
		}
	}
	prints(data[65530:65541], cat("a.root", "--range", "65530-65540"))
	prints(data[999_990:], cat("a.root", "--range", "999990-"))
	prints(data[5:], cat("a.root", "--range", "5-99999999"))
	prints(nil, cat("empty"))
	for _, c := range []struct {
		code int
		says string
		args []string
	}{
		{1, "past its end", cat("a.root", "--range", "1000000-")},
		{2, "0-1023", cat("a.root", "--range", "9-5")},
		{2, "0-1023", cat("a.root", "--range", "9")},
		{2, "region", []string{"cat", "d", "run 1/a.root"}},
		{1, "r9", []string{"cat", "d", "run 1/a.root", "--region", "r9"}},
		{1, "b.root", cat("b.root")},
	} {
		if stdout, stderr, code := g.Try(c.args...); code != c.code || stdout != "" || !strings.Contains(stderr, c.says) {
			t.Errorf("%q: exit code %d, want %d and %q: %s", c.args, code, c.code, c.says, stderr)
		}
	}
	for _, name := range []string{"r0-cache-0", "r0-cache-1"} {
		if segments, _ := filepath.Glob(filepath.Join(g.Process(name).Dir, "segments", "*")); len(segments) > 0 {
			if err := os.WriteFile(segments[0], data, 0o600); err != nil {
				t.Fatal(err)
			}
			prints(data, cat("a.root"))
			g.Kill(name)
			prints(data, cat("a.root"))
			return
		}
	}
	t.Error("no cache holds the file")
}
