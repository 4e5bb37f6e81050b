// Package seedtest says how many seeds a dear simulation runs. It imports nothing of tess, so any test may use it.
package seedtest

import "os"

// Count is all if TESS_ALL_SEEDS is set, and otherwise a quarter of it.
//
// All seeds reach rarer histories, and add minutes to the tests on two cores (journal/test-suite.md).
// .ci/run sets it, and so should whoever changes what is simulated.
func Count(all uint64) uint64 {
	if os.Getenv("TESS_ALL_SEEDS") != "" {
		return all
	}
	return (all + 3) / 4
}
