// Package waittest lets a test wait on a condition. It imports nothing of tess, so any test may use it.
package waittest

import (
	"testing"
	"time"
)

// Until waits for done to report true, and fails the test after a minute. what completes "gave up waiting until".
func Until(t testing.TB, what string, done func() bool) {
	t.Helper()
	Within(t, time.Minute, what, done)
}

// Within is Until with a limit of the caller's.
// done runs on the caller's goroutine, so it may fail the test and set the caller's variables.
func Within(t testing.TB, limit time.Duration, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); {
		waited := time.Since(start)
		if waited > limit {
			t.Fatalf("gave up waiting until %s", what)
		}
		// Short waits are answered promptly, and long ones leave the cores to what they wait for.
		time.Sleep(min(time.Millisecond+waited/20, 25*time.Millisecond))
	}
}
