package demo_test

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
)

// Root's jobs run as nobody.
func TestDemoOfABinaryThatOnlyItsOwnerMayRun(t *testing.T) {
	program := t.TempDir() + "/tess"
	if err := errors.Join(localgrid.Install(gridtest.Build(t), program), os.Chmod(program, 0o700)); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.CommandContext(t.Context(), "sh", "-c", `umask 077; exec "$0" demo`, program).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}
