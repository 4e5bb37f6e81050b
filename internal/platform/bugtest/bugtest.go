// Package bugtest marks the tests of bugs that are known and not yet fixed.
package bugtest

import "testing"

// Shows ends the test of a known bug. If the bug has shown, in just the way that is known, the test is reported as skipped.
// If not it fails: either the bug is fixed, and the test must now demand that, or the test no longer reaches it.
func Shows(t testing.TB, shown bool, bug string, got any) {
	t.Helper()
	if shown {
		t.Skip("expected failure:", bug)
	} else {
		t.Fatalf("a known bug did not show: %s\ngot %v", bug, got)
	}
}
