package job

import (
	"math"
	"testing"
	"time"
)

func TestADiskIsWatchedMoreCloselyAsItFills(t *testing.T) {
	for room, want := range map[int64]time.Duration{math.MaxInt64: diskLook, 200 << 20: 20 * time.Millisecond, 5 << 20: quickestLook, 0: quickestLook} {
		var d diskWatch
		if d.room.Store(room); d.period() != want {
			t.Errorf("with room for %d bytes it looks every %v", room, d.period())
		}
	}
}
