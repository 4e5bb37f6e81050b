package image

import (
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
)

// Homes lists the home folders of the pilot's account, which its environment and the system may not agree on.
func Homes() (all []string) {
	given := []string{os.Getenv("HOME")}
	if account, err := user.Current(); err == nil {
		given = append(given, account.HomeDir)
	}
	for _, dir := range given {
		if dir, err := filepath.EvalSymlinks(dir); err == nil && filepath.IsAbs(dir) {
			all = append(all, dir)
		}
	}
	return all
}

// Files is what must be shown for that program to work, beyond the system's files. That is the prefix under
// which it is installed, but of a person's folder only the parts that are Apptainer's.
func Files(program string, homes []string) []string {
	prefix := filepath.Dir(filepath.Dir(program))
	paths := []string{prefix}
	switch {
	case prefix == "/" && slices.Contains([]string{"/bin", "/sbin"}, filepath.Dir(program)) || strings.HasPrefix(prefix+"/", "/usr/"):
		paths = []string{"/var/lib/apptainer"}
	case isPersonal(prefix, homes):
		paths = append(apptainerHelpers(prefix), program)
		for _, part := range []string{"etc", "libexec", "var", "var/lib"} {
			paths = append(paths, filepath.Join(prefix, part, "apptainer"))
		}
	}
	return slices.DeleteFunc(paths, missing)
}

// apptainerHelpers lists the programs under prefix by which Apptainer opens images, and their libraries if there are any such.
func apptainerHelpers(prefix string) (paths []string) {
	for _, name := range []string{"unsquashfs", "mksquashfs", "squashfuse", "squashfuse_ll", "fuse-overlayfs", "fuse2fs", "gocryptfs"} {
		paths = append(paths, filepath.Join(prefix, "bin", name))
	}
	if paths = slices.DeleteFunc(paths, missing); len(paths) > 0 {
		paths = append(paths, filepath.Join(prefix, "lib"))
	}
	return paths
}

func missing(path string) bool {
	_, err := os.Stat(path)
	return err != nil
}

// isPersonal reports whether dir is somebody's home or their .local, or holds one of homes.
func isPersonal(dir string, homes []string) bool {
	has := func(name string) bool { _, err := os.Lstat(filepath.Join(dir, name)); return err == nil }
	return dir == "/" || dir == "/home" || filepath.Dir(dir) == "/home" || filepath.Base(dir) == ".local" ||
		slices.ContainsFunc([]string{".ssh", ".globus", ".config/tess", ".bash_history"}, has) ||
		slices.ContainsFunc(homes, func(home string) bool { return strings.HasPrefix(home+"/", dir+"/") })
}
