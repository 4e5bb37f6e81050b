package trace

import (
	"testing"
	"time"
)

func TestOnlyAReaderThatWasKeptWaitingMayHaveMetADeadline(t *testing.T) {
	for name, c := range map[string]struct {
		before, broken string
		gap            time.Duration
		want           bool
	}{
		"it was being fed":       {"pipe:[1]", "pipe:[1]", time.Millisecond, false},
		"it was kept waiting":    {"pipe:[1]", "pipe:[1]", time.Second, true},
		"another was being fed":  {"pipe:[2]", "pipe:[1]", time.Millisecond, true},
		"it has had nothing":     {"", "pipe:[1]", time.Millisecond, true},
		"nothing is known of it": {"", "", time.Millisecond, true},
	} {
		told, th, now := false, &thread{}, time.Now()
		th.feed.note(c.before, now)
		th.feed.note(c.broken, now.Add(c.gap))
		(&tracer{Options: Options{Tell: func(e Event, _ string) { told = e == Unread }}}).lostReader(th)
		if told != c.want {
			t.Errorf("%s: told is %v", name, told)
		}
	}
}
