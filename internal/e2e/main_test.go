package e2e

import (
	"testing"

	"example.org/tess/internal/platform/waittest"
)

func TestMain(m *testing.M) { waittest.Overlap(m, 3) }
