package replay

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestABuildFromBeforeRelease07IsRefusedWithTheCause(t *testing.T) {
	for version, refused := range map[string]bool{"0.6.0": true, "0.7.0": false, "0.10.1": false} {
		o := Options{Tess: filepath.Join(t.TempDir(), "tess")}
		if err := os.WriteFile(o.Tess, []byte("#!/bin/sh\necho tess "+version), 0o700); err != nil {
			t.Fatal(err)
		}
		if _, err := o.program(t.Context(), ""); (err != nil) != refused || refused && !strings.Contains(err.Error(), "own tessbench") {
			t.Errorf("%s: %v", version, err)
		}
	}
}
