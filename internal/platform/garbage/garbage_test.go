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

func TestAnUnhurriedCollectionStartsLongBeforeItsLimit(t *testing.T) {
	t.Setenv("GOGC", "")
	read := func(name string) uint64 {
		set := []metrics.Sample{{Name: name}}
		metrics.Read(set)
		return set[0].Value.Uint64()
	}
	const forced, goal = "/gc/cycles/forced:gc-cycles", "/gc/heap/goal:bytes"
	live := make([]byte, 2*Least)
	runtime.GC()
	Allow(Usual)
	before := read(forced)
	if collectEarly(true); read(forced) != before || read(goal) < 8*Least {
		t.Errorf("with no garbage it made %d collections, and the limit is %d", read(forced)-before, read(goal))
	}
	runtime.KeepAlive(make([]byte, 2*Least))
	if collectEarly(true); read(forced) != before+1 {
		t.Errorf("with all the garbage that is allowed it made %d collections", read(forced)-before)
	}
	if collectEarly(false); read("/gc/gogc:percent") != 100 {
		t.Errorf("afterwards the limit is still %d", read(goal))
	}
	runtime.KeepAlive(live)
}
