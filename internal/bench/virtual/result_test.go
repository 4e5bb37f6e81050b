package virtual

import (
	"math"
	"slices"
	"testing"
)

func TestTheTailIsOfTheLastJobs(t *testing.T) {
	ends := slices.Concat(slices.Repeat([]float64{0.5}, 900), slices.Repeat([]float64{1.1}, 90), slices.Repeat([]float64{1.25}, 8), []float64{1.4, 1.6})
	if got := tailOf(ends); math.Abs(got.Last20-1.2) > 1e-9 || got.Last100 != 1.1 || got.Late != 10 || got.VeryLate != 2 {
		t.Errorf("%+v", got)
	}
}
