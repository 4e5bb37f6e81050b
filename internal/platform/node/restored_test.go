package node

import (
	"testing"

	"example.org/tess/api"
)

func TestAServerReportsAfterARestoreThoughItRefusesNobody(t *testing.T) {
	for next, want := range map[uint64]bool{11: false, 50: false, 1_800_000_000_000: true} {
		if got := restored(&api.Directory{Epoch: next}, &api.Directory{Epoch: 10}); got != want {
			t.Errorf("from epoch 10 to %d: %v", next, got)
		}
	}
}
