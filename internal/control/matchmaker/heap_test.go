package matchmaker

import "testing"

func TestHeadroomIsBounded(t *testing.T) {
	const mb = 1 << 20
	for live, want := range map[int64]int64{0: 24, 50: 50, 128: 128, 384: 1152, 1024: 2048, 2048: 2048, 4096: 2048, 20_000: 8000} {
		if got := headroom(live*mb, 100_000); got != want*mb {
			t.Errorf("with %d MB live the heap may grow by %d MB, want %d", live, got/mb, want)
		}
	}
	if got := headroom(384*mb, 64); got != 384*mb {
		t.Errorf("with 64 attempts the heap may grow by %d MB", got/mb)
	}
}
