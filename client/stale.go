package client

import (
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.org/tess/internal/platform/localpath"
)

// replaces reports whether a name is, or lies in, one of the new files and folders.
func (r *resending) replaces(name string) bool {
	return slices.ContainsFunc(r.files, func(f File) bool { return strings.HasPrefix(name+"/", f.Name+"/") })
}

// checkFolders refuses a new file that would turn one of the task's links or files into a folder, and so hide what a link leads to.
func (r *resending) checkFolders() error {
	for _, f := range r.files {
		for folder := path.Dir(f.Name); folder != "." && folder != "/"; folder = path.Dir(folder) {
			if !r.has(folder) || r.isFolder(folder) || r.replaces(folder) {
				continue
			}
			if target := string(r.entries[folder].GetTarget()); target != "" {
				return fmt.Errorf("the task has %s as a link to %s: say where %s belongs, as in --send-as %s=%[3]s",
					folder, target, f.Path, path.Join(path.Dir(folder), target, f.Name[len(folder):]))
			}
			return fmt.Errorf("the task has %s as a file, so it cannot hold %s: send the whole folder", folder, f.Path)
		}
	}
	return nil
}

// checkCopies refuses a new file or folder if the task may have been sent one of its changed files under a shorter name too,
// which the jobs would go on reading. Such a copy has the same contents and date, and no other local source.
func (r *resending) checkCopies(f File) error {
	abs, err := localpath.Abs(f.Path)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(r.entries)) {
		if !strings.HasPrefix(name+"/", f.Name+"/") || !r.entries[name].IsFile() {
			continue
		}
		local := abs + name[len(f.Name):]
		for _, short, found := strings.Cut(name, "/"); found; _, short, found = strings.Cut(short, "/") {
			if r.has(short) && !r.replaces(short) && r.contents(short, true) == r.contents(name, true) && r.hasChanged(name, local) && !r.hasOwnSource(short, local) {
				return fmt.Errorf("the task's %s may be a copy of %s: add --send-as %[1]s=%[3]s to replace it too, or give --send-as %[4]s=%[5]s to leave it",
					short, name, localpath.Clean(f.Path)+name[len(f.Name):], f.Name, f.Path)
			}
		}
	}
	return nil
}

// hasChanged reports whether a local file exists, and differs from a sent one. Only its size and date tell.
func (r *resending) hasChanged(name, local string) bool {
	info, err := os.Stat(local)
	return err == nil && !r.isAsSent(name, info)
}

func (r *resending) isAsSent(name string, info os.FileInfo) bool {
	e := r.entries[name]
	return info.Size() == e.Size() && info.ModTime().Equal(time.Unix(0, e.GetModifiedNs()))
}

// hasOwnSource reports whether a sent file lies unchanged under its name in the working folder, or in one above another file.
func (r *resending) hasOwnSource(name, other string) bool {
	folders := []string{"."}
	for folder := other; folder != "/"; folders = append(folders, folder) {
		folder = filepath.Dir(folder)
	}
	return slices.ContainsFunc(folders, func(folder string) bool {
		info, err := os.Stat(filepath.Join(folder, name))
		return err == nil && r.isAsSent(name, info)
	})
}
