package demo_test

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/localgrid/gridtest"
)

// Only its owner may run the binary or read what it writes, which is the harder case for jobs.
func TestDemo(t *testing.T) {
	program := t.TempDir() + "/tess"
	if err := errors.Join(localgrid.Install(gridtest.Build(t), program), os.Chmod(program, 0o700)); err != nil {
		t.Fatal(err)
	}
	out, err := exec.CommandContext(t.Context(), "sh", "-c", `umask 077; exec "$0" demo`, program).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for _, want := range []string{"Reclaim wave", "correct: all 10 histograms", "120 committed once each", "hit rate", "origin bytes"} {
		if !strings.Contains(string(out), want) {
			t.Errorf("%q is not in:\n%s", want, out)
		}
	}
}
