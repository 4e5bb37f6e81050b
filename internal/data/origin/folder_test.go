package origin

import (
	"errors"
	"os"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/node"
)

func TestAnArchiveMayNotLieWhereTheOriginWrites(t *testing.T) {
	dir := t.TempDir()
	if err := errors.Join(os.MkdirAll(dir+"/trees/2024", 0o700), os.Mkdir(dir+"/trees2", 0o700), os.Symlink("trees", dir+"/link")); err != nil {
		t.Fatal(err)
	}
	for archive, refused := range map[string]bool{"trees": true, "link/2024": true, "trees2": false, ".": false} {
		if err := CheckApart(dir, dir+"/"+archive); (err != nil) != refused {
			t.Errorf("%s: %v", archive, err)
		}
	}
}

func TestTheSpoolRemovesOnlyItsOwnFiles(t *testing.T) {
	dir := t.TempDir()
	own, err := os.CreateTemp(dir, "")
	if err := errors.Join(err, own.Close(), os.WriteFile(dir+"/mail", nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	_, err = openSpool(dir, 0)
	if left, _ := os.ReadDir(dir); err != nil || len(left) != 1 || left[0].Name() != "mail" {
		t.Errorf("left %v, %v", left, err)
	}
}

func TestATreeIsKnownByItsName(t *testing.T) {
	if name := (&trees{dir: "trees"}).path(&api.File{}); !node.CopyForm.MatchString(name) {
		t.Errorf("%s is taken for someone else's", name)
	}
}
