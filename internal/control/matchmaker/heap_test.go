package matchmaker

import "testing"

func TestHeadroomIsBounded(t *testing.T) {
	const mb = 1 << 20
	for live, want := range map[int64]int{0: 100, 50 * mb: 100, 128 * mb: 100, 384 * mb: 300, 1024 * mb: 200, 2048 * mb: 100, 20_000 * mb: 100} {
		if got := gcPercent(live); got != want {
			t.Errorf("with %d MB live the heap may grow by %d%%, want %d", live/mb, got, want)
		}
	}
}
