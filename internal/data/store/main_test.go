package store

import (
	"fmt"
	"os"
	"testing"

	"example.org/tess/internal/platform/waittest"
)

func TestMain(m *testing.M) {
	if orders := os.Getenv(crowdVariable); orders == "" {
		waittest.Overlap(m, 4)
	} else if err := beCrowd(orders); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
}
