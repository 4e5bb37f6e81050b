package checkpoint

import (
	"errors"
	"os"
	"testing"
	"time"
)

func TestAScanRemovesOnlyWhatAServerWrote(t *testing.T) {
	dir := t.TempDir()
	err := errors.Join(os.WriteFile(dir+"/model.pt", nil, 0o600), os.WriteFile(dir+"/arriving-17", nil, 0o600), newSaveDir(dir, 0, nil).scan(time.Now()))
	if left, _ := os.ReadDir(dir); err != nil || len(left) != 1 || left[0].Name() != "model.pt" {
		t.Errorf("left %v, %v", left, err)
	}
}
