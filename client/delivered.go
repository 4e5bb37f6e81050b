package client

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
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

// deliveredNote begins the record of a fetch into a delivered folder, which would otherwise pass for a fetched one from then on.
const deliveredNote = "delivered"

// spareDelivered keeps a fetch with patterns from narrowing the manifest of a delivery.
func spareDelivered(dir string, task uint64, globs []string) error {
	record := filepath.Join(dir, fetchedName)
	text, _ := os.ReadFile(record) // the fetch reports one that cannot be read
	switch delivered := isDelivered(dir); {
	case len(globs) > 0 && (delivered || bytes.HasPrefix(text, []byte(deliveredNote))):
		return fmt.Errorf("task %d has been delivered to %s, whose manifest must list all its outputs: choose another folder", task, dir)
	case delivered:
		return os.WriteFile(record, []byte(deliveredNote), 0o666)
	}
	return nil
}
