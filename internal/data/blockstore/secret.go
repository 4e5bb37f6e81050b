package blockstore

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"example.org/tess/internal/platform/durable"
)

const secretLen = 32

// loadSecret returns the secret from which files' keys derive. It is stored with its own hash.
// If it is missing or damaged, a new one is made and the store starts empty.
func loadSecret(dir, indexPath string) ([]byte, error) {
	path := filepath.Join(dir, "secret.v1")
	withSum := func(secret []byte) []byte {
		sum := sha256.Sum256(secret)
		return append(bytes.Clone(secret), sum[:]...)
	}
	stored, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if len(stored) > secretLen && bytes.Equal(stored, withSum(stored[:secretLen])) {
		return stored[:secretLen], nil
	}
	if err := os.Remove(indexPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	secret := make([]byte, secretLen)
	rand.Read(secret)
	return secret, durable.WriteFile(path, withSum(secret), 0o600)
}
