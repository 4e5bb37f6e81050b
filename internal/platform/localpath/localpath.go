// Package localpath reads a user's paths as the kernel does. Package filepath removes ".." by text,
// which names another folder if what comes before it is a symbolic link.
package localpath

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// Clean returns a path to the same file with no needless element. It resolves only the links that ".." follows.
func Clean(path string) string {
	if !strings.Contains(path, "..") {
		return filepath.Clean(path)
	}
	clean := "."
	if filepath.IsAbs(path) {
		clean = "/"
	}
	for element := range strings.SplitSeq(path, "/") {
		if element == ".." && isLink(clean) {
			if target, err := filepath.EvalSymlinks(clean); err == nil {
				clean = target
			}
		}
		clean = filepath.Join(clean, element)
	}
	return clean
}

func isLink(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode().Type() == fs.ModeSymlink
}

// From returns what path means to a program that works in dir.
func From(dir, path string) string {
	if dir == "" || filepath.IsAbs(path) {
		return Clean(path)
	}
	return Clean(dir + "/" + path)
}

// url also matches one with a single slash, which is what cleaning it as a path leaves.
var url = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]+:/`)

// Check refuses a URL, which the kernel would take for a folder named after its scheme.
func Check(path string) error {
	if url.MatchString(path) {
		return fmt.Errorf("%q is a URL, and only a path on this machine will do here; if you mean a folder of that name, put ./ before it", path)
	}
	return nil
}

// Abs returns an absolute path to the same file. It refuses a URL, and an empty path, such as an unset variable gives.
func Abs(path string) (string, error) {
	if path == "" {
		return "", errors.New("the path is empty: is a variable not set?")
	} else if filepath.IsAbs(path) {
		return Clean(path), nil
	}
	dir, err := os.Getwd()
	return From(dir, path), cmp.Or(Check(path), err)
}
