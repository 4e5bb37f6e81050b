package pilot

import (
	"slices"
	"testing"

	"example.org/tess/internal/site/fence"
)

// This only compares lists. No test may connect to these addresses.
func TestTheMetadataServicesAreBarredUnlessTheyAreLent(t *testing.T) {
	for lent, want := range map[bool]fence.Barred{false: fence.Metadata(), true: nil} {
		if got, err := (&Config{Unbarred: lent}).barred(); err != nil || !slices.Equal(got, want) {
			t.Errorf("with --lend-metadata=%v it bars %v (%v)", lent, got, err)
		}
	}
}
