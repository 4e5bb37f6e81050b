// Package waittest lets a test wait on a condition. It imports nothing of tess, so any test may use it.
package waittest

import (
	"flag"
	"runtime"
	"strconv"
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
	start := time.Now()
	for asked := start; !done(); asked = time.Now() {
		waited, cost := time.Since(start), time.Since(asked)
		if waited > limit {
			t.Fatalf("gave up waiting until %s", what)
		}
		// Short waits are answered promptly, and long ones leave the cores to what they wait for,
		// the more so when asking is dear, as it is when done starts a process.
		time.Sleep(min(time.Millisecond+waited/20, max(25*time.Millisecond, 4*cost), 250*time.Millisecond))
	}
}

// Overlap is the TestMain of a package whose parallel tests mostly wait. It runs at least atOnce of them together,
// where Go would run one for each core. The -parallel flag still overrides it.
func Overlap(m *testing.M, atOnce int) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(atOnce, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	m.Run()
}
