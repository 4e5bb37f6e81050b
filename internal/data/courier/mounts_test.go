package courier

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/folder"
)

func TestAFolderIsNotBegunUnderAMountPointThatHasLostItsDisk(t *testing.T) {
	const point = "group/all"
	for _, c := range []struct {
		file, below   string
		mounted, want bool
	}{
		{"group/all/README", "group/all/skim", true, true},
		{"group/all/README", "group/all/skim", false, false},
		{"group/README", "group/all/new/skim", false, false},
		{"group/all/README", "group/allies/skim", false, true},
		{"group/all/old/manifest.json", "group/all/skim", false, true},
		{"group/all/" + api.TopMark, "group/all/skim", false, true},
	} {
		top := t.TempDir()
		if err := os.MkdirAll(filepath.Dir(filepath.Join(top, c.file)), 0o777); err != nil {
			t.Fatal(err)
		} else if err := os.WriteFile(filepath.Join(top, c.file), nil, 0o666); err != nil {
			t.Fatal(err)
		}
		crossed, err := crossMounts(top, c.below, []string{point}, nil, func(dir string) (folder.Mount, error) {
			if above, _, within := strings.Cut(dir, point); within && c.mounted {
				return folder.Mount{Point: above + point}, nil
			}
			return folder.Mount{Point: "/"}, nil
		})
		if (err == nil) != c.want || slices.Equal(crossed, []string{point}) != c.mounted {
			t.Errorf("%+v: crossed %v, with %v", c, crossed, err)
		}
	}
}

func TestFoldersDoNotExcuseAMountPointThatThisStoreHasSeen(t *testing.T) {
	top, points := t.TempDir(), []string{"all"}
	if err := os.MkdirAll(top+"/all/old", 0o777); err != nil {
		t.Fatal(err)
	} else if _, err := crossMounts(top, "all/skim", points, points, folder.MountOf); err == nil {
		t.Error("it has passed")
	}
}
