package matchmaker

import (
	"testing"
)

func TestHeadroomIsBounded(t *testing.T) {
	const mb = 1 << 20
	for live, want := range map[int64]int{0: 100, 50 * mb: 100, 128 * mb: 100, 384 * mb: 300, 1024 * mb: 200, 2048 * mb: 100, 4096 * mb: 50, 20_000 * mb: 40} {
		if got := gcPercent(live, 100_000); got != want {
			t.Errorf("with %d MB live the heap may grow by %d%%, want %d", live/mb, got, want)
		}
	}
	if got := gcPercent(384*mb, 64); got != 100 {
		t.Errorf("with 64 attempts the heap may grow by %d%%", got)
	}
}
