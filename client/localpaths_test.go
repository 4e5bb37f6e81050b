package client

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"example.org/tess/internal/platform/bugtest"
)

func TestABundleDoesNotShowItsSendersFolders(t *testing.T) {
	dir := t.TempDir() + "/unannounced"
	if err := errors.Join(os.Mkdir(dir, 0o700), os.WriteFile(dir+"/cuts.txt", []byte("pt"), 0o600)); err != nil {
		t.Fatal(err)
	}
	local, err := gather([]File{{Path: dir + "/cuts.txt", Name: "cuts.txt"}}, "")
	if err != nil {
		t.Fatal(err)
	}
	sources, err := local.bundle.sources()
	sent, tarErr := asTar(sources)
	if err := errors.Join(err, tarErr); err != nil {
		t.Fatal(err)
	}
	bugtest.Shows(t, bytes.Contains(sent, []byte("/unannounced/")), "3412: all who may read a task's files see their local paths", "no path")
}
