package stream

import (
	"errors"
	"testing"
	"time"

	"example.org/tess/internal/site/trace"
)

func TestAProgramThatEndsAProcessAroundAStallSpoilsTheRun(t *testing.T) {
	const long = 2 * time.Hour
	type events = []trace.Event
	for name, c := range map[string]struct {
		stall, ago    time.Duration
		during, after events
		want          error
	}{
		"during the stall":        {stall: long, during: events{trace.Ended}, want: ErrGaveUp},
		"just after it":           {stall: long, after: events{trace.Ended}, want: ErrGaveUp},
		"long after it":           {stall: long, ago: time.Hour, after: events{trace.Ended}},
		"with no stall":           {after: events{trace.Ended}},
		"a reader has not waited": {stall: long, during: events{trace.Exited}, after: events{trace.Unread}, want: ErrGaveUp},
		"a reader has had enough": {stall: long, after: events{trace.Exited, trace.Unread}},
		"a helper is done":        {stall: long, during: events{trace.Exited}},
	} {
		var got error
		var counts [trace.Kinds]int
		r := &run{slack: time.Hour, ticked: time.Now(), open: map[*response]bool{}, failed: func(err error) { got = err }}
		r.impatience.begin(func() [trace.Kinds]int { return counts })
		resp := &response{run: r, began: time.Now(), waiting: time.Now().Add(-c.stall)}
		r.add(resp)
		for _, e := range c.during {
			counts[e]++
		}
		resp.stopWaiting()
		resp.end(true)
		for _, e := range c.after {
			counts[e]++
		}
		r.impatience.stalled = r.impatience.stalled.Add(-c.ago)
		if _, _ = (&Doubts{run: r, offsets: map[*response]int64{}}).Cleared(); !errors.Is(got, c.want) {
			t.Errorf("%s: the run heard %v", name, got)
		}
	}
}
