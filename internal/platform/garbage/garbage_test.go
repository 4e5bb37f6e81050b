package garbage

import (
	"runtime"
	"runtime/metrics"
	"testing"

	"example.org/tess/internal/platform/waittest"
)

func TestALargeHeapIsNotAllowedASmallOnesShare(t *testing.T) {
	t.Setenv("GOGC", "")
	percent := func() uint64 {
		runtime.GC()
		set := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(set)
		return set[0].Value.Uint64()
	}
	Allow(Usual)
	waittest.Until(t, "room for garbage beside a small heap", func() bool { return percent() > 300 })
	large := make([]byte, 2*Least)
	waittest.Until(t, "Go's own rule for a large one", func() bool { return percent() == 100 })
	runtime.KeepAlive(large)
}
