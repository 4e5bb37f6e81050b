package replay

import (
	"testing"
	"time"
)

func TestALogsTimeIsReadThroughAJumpOfItsClock(t *testing.T) {
	from, day := time.Unix(1e9, 0), 24*time.Hour
	for _, c := range []struct{ night, at, jump time.Duration }{
		{6 * time.Minute, -2 * time.Minute, 0},
		{6 * time.Minute, time.Second, -3 * time.Hour},
		{6 * time.Minute, 5 * time.Minute, time.Hour},
		{30 * time.Minute, 29 * time.Minute, 100 * day},
		{10 * time.Hour, 9 * time.Hour, 0},
	} {
		if got := unjumped(from.Add(c.at+c.jump), from, c.night).Sub(from); got != c.at {
			t.Errorf("%+v: %v", c, got)
		}
	}
}
