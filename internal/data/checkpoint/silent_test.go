package checkpoint

import (
	"testing"
	"time"

	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/waittest"
)

func TestWhatADeadCacheHeldGetsASecondCopyAgain(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 3)
	first, second, third := r.keeper(0, 0), r.keeper(0, 1), r.keeper(0, 2)
	r.plant(attempt(0, 1), 1, first, second)
	// The repairs that follow a start would make the copy too, so let them end.
	time.Sleep(4 * node.StatusInterval(r.Directory()))
	first.stop()
	waittest.Until(t, "a copy on the third cache", func() bool { return len(third.files()) == 1 })
}
