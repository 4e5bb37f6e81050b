//go:build !linux

package folder

import (
	"os"
	"path/filepath"
)

// Only Linux has a path for an open folder.
func pathTo(dir *os.File) string { return filepath.Clean(dir.Name()) }
