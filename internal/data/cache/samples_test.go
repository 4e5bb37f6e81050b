package cache

import (
	"testing"
	"time"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/outlier"
)

func TestASampleGrowsWhileDelayHidesTheRates(t *testing.T) {
	for name, c := range map[string]struct {
		own, rival int64 // bytes a second
		delay      time.Duration
		leastBar   float64
		vain       int64
	}{
		"a quiet machine":            {crawlRate, 1e9, time.Millisecond, 2e6, 0},
		"a delay that hides the bar": {crawlRate / 10, 1e9, 50 * time.Millisecond, 2e6, 0},
		"a delay that hides the lag": {crawlRate, 1e9, 100 * time.Millisecond, 2e6, 0},
		"both quick":                 {1e9, 1e9, 100 * time.Millisecond, 0, 2 * content.BlockSize},
		"both slow":                  {crawlRate, crawlRate, time.Millisecond, 0, 2 * content.BlockSize},
		"thin and uneven links":      {80_000, 240_000, time.Millisecond, 0, 10 * content.BlockSize},
	} {
		_, bar, vain := compare(content.BlockSize, true, func(size int64) (own, rival outlier.Pace) {
			at := func(rate int64) outlier.Pace {
				return outlier.Of(c.delay+time.Duration(size*int64(time.Second)/rate), size)
			}
			return at(c.own), at(c.rival)
		})
		if bar.Rate() < c.leastBar || vain != c.vain {
			t.Errorf("%s: the bar is %.0f bytes a second, and %d bytes were in vain", name, bar.Rate(), vain)
		}
	}
}
