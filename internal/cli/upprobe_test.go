package cli_test

import (
	"os"
	"os/exec"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestUpNeedsNoTemporaryFolder(t *testing.T) {
	program, dir := gridtest.Build(t), t.TempDir()
	up := exec.CommandContext(t.Context(), program, "up", "--dir", dir+"/grid", "--detach", "--regions", "1", "--pilots", "0")
	up.Env = append(os.Environ(), "TMPDIR="+dir+"/missing")
	if out, err := up.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	if out, err := exec.CommandContext(t.Context(), program, "down", "--dir", dir+"/grid").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}
