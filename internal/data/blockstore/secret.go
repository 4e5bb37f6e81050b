package blockstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// loadSecret returns the secret under which a release up to 0.8 sealed the records in dir, or nil. If it is damaged, they fail their checks.
func loadSecret(dir string) ([]byte, error) {
	const secretLen = 32
	stored, err := os.ReadFile(filepath.Join(dir, "secret.v1"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return stored[:min(len(stored), secretLen)], err
}
