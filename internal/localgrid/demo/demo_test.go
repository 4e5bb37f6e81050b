package demo_test

import (
	"os/exec"
	"strings"
	"testing"

	"example.org/tess/internal/localgrid/gridtest"
)

func TestDemo(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), gridtest.Build(t), "demo").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	for _, want := range []string{"Reclaim wave", "correct: all 10 histograms", "120 committed once each", "hit rate", "origin bytes"} {
		if !strings.Contains(string(out), want) {
			t.Errorf("%q is not in:\n%s", want, out)
		}
	}
}
