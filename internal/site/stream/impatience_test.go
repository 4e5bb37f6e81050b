package stream

import (
	"errors"
	"testing"
	"time"
)

func TestAProgramThatEndsAProcessAroundAStallSpoilsTheRun(t *testing.T) {
	for name, c := range map[string]struct {
		stall, ago time.Duration
		open       bool
		count      int
		want       error
	}{
		"during the stall": {stall: 2 * time.Hour, open: true, count: 1, want: ErrGaveUp},
		"just after it":    {stall: 2 * time.Hour, count: 1, want: ErrGaveUp},
		"long after it":    {stall: 2 * time.Hour, ago: time.Hour, count: 1},
		"with no stall":    {count: 1},
		"it is patient":    {stall: 2 * time.Hour},
	} {
		var got error
		count := 0
		r := &run{slack: time.Hour, ticked: time.Now(), open: map[*response]bool{}, failed: func(err error) { got = err }}
		r.impatience.begin(func() int { return count })
		resp := &response{run: r, began: time.Now(), waiting: time.Now().Add(-c.stall)}
		if r.add(resp); !c.open {
			resp.end(true)
		}
		count, r.impatience.stalled = c.count, r.impatience.stalled.Add(-c.ago)
		if _, _ = (&Doubts{run: r, offsets: map[*response]int64{}}).Cleared(); !errors.Is(got, c.want) {
			t.Errorf("%s: the run heard %v", name, got)
		}
	}
}
