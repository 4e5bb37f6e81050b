package frontend

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.org/tess/internal/control/record"
)

func TestOnlyMatchingThatStaysSlowIsRefused(t *testing.T) {
	for _, c := range []struct {
		first, others time.Duration
		refused       bool
	}{{time.Hour, time.Millisecond, false}, {0, 100 * time.Millisecond, true}} {
		var now time.Time
		var err error
		b, takes := &MatchBudget{now: func() time.Time { return now }}, c.first
		for i := 0; i < 100_000 && err == nil; i, takes = i+1, c.others {
			_, err = b.Match(t.Context(), func() bool { now = now.Add(takes); return true })
		}
		if record.IsRefusal(err) != c.refused || c.refused && b.names > 200 {
			t.Errorf("at %v a name: %v after %d names", c.others, err, b.names)
		}
	}
}

func TestMatchingStopsWhenItsCallerHasGone(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := (&MatchBudget{now: time.Now}).Match(ctx, func() bool { return true }); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
