package cache

import (
	"math"
	"testing"
	"time"
)

func TestSpeedFollowsTheBusiestPartAndOutlastsIdleness(t *testing.T) {
	s := speed{port: 1250e6}
	for _, step := range []struct {
		when                    string
		bytes, full, rate, load float64
	}{
		{"unused", 0, 0.5, 1250e6, 0},
		{"from memory", 125e6, 0.01, 1250e6, 0.1},
		{"from a crowded disk", 170e6, 1, 170e6, 1},
		{"only filling", 0, 1, 170e6, 0},
		{"from memory again", 125e6, 0.01, 1250e6, 0.1},
	} {
		for range 240 {
			s.add(1, step.bytes, step.full, time.Minute)
		}
		if rate, load := s.get(); math.Abs(rate/step.rate-1) > 0.01 || math.Abs(load-step.load) > 0.01 {
			t.Errorf("%s: %g B/s at a load of %.2f", step.when, rate, load)
		}
	}
}
