package pace

import (
	"cmp"
	"testing"
	"time"
)

func TestAnImageIsDueAsOftenAsPays(t *testing.T) {
	const minute, hour = time.Minute, time.Hour
	for name, c := range map[string]struct {
		life, most time.Duration
		cost       ImageCost
		want       time.Duration
	}{
		"the first":             {0, 0, FirstImage(2e9), 5 * minute},
		"a huge first":          {hour, 0, FirstImage(12e9), 20 * minute},
		"a steady machine":      {0, 0, ImageCost{Sending: 1}, 30 * minute},
		"a free save":           {10 * hour, 0, ImageCost{Sending: 1}, 5 * minute},
		"by its bytes":          {10 * hour, 0, ImageCost{Bytes: 100e6, Sending: 1}, 20 * minute},
		"on short-lived ones":   {150 * minute, 0, ImageCost{Bytes: 100e6, Sending: 1}, 10 * minute},
		"behind a crowded link": {10 * hour, 0, ImageCost{Bytes: 1e6, Sending: 20 * time.Second}, 20 * minute},
		"a long pause":          {10 * minute, 0, ImageCost{Pause: 6 * time.Second, Sending: 1}, 10 * minute},
		"a huge image":          {hour, 0, ImageCost{Bytes: 50e9, Sending: 1}, 30 * minute},
		"as its user says":      {10 * hour, minute, ImageCost{Bytes: 100e6, Sending: 1}, minute},
	} {
		if got := (ImageTerms{Lease: minute, Most: cmp.Or(c.most, 30*minute), Life: c.life}).Interval(c.cost); got.Round(time.Second) != c.want {
			t.Errorf("%s: every %v, want %v", name, got, c.want)
		}
	}
}
