package parcel

import (
	"strings"
	"testing"
)

func TestANameHasALimit(t *testing.T) {
	for _, length := range []int{maxName, maxName + 1} {
		if _, err := newManifest([]File{{Name: strings.Repeat("n", length)}}, nil); (err != nil) != (length > maxName) {
			t.Errorf("%d bytes: %v", length, err)
		}
	}
}
