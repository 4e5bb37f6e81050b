package client

import (
	"os"
	"slices"
	"strings"

	"example.org/tess/internal/results"
)

// isDelivered reports whether a task's folder has outputs that Get has not put there.
func isDelivered(dir string) bool {
	entries, _ := os.ReadDir(dir) // the fetch reports one that cannot be read
	return slices.ContainsFunc(entries, func(e os.DirEntry) bool { return results.Owns(e.Name()) && !strings.HasPrefix(e.Name(), ".") }) &&
		!slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() == fetchedName })
}
