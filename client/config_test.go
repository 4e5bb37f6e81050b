package client_test

import (
	"errors"
	"os"
	"testing"

	"example.org/tess/client"
)

func TestATokenSavedOverAPublicFileIsPrivate(t *testing.T) {
	path := t.TempDir() + "/client.yaml"
	if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Chmod(path, 0o644), client.Config{Token: "secret"}.Save(path)); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the token's file is %v, %v", info.Mode(), err)
	}
}
