package units

import (
	"fmt"
	"time"
)

// A Moment is a time of day in Unix milliseconds; 0 is unset.
type Moment int64

// String is in UTC.
func (m Moment) String() string {
	if m == 0 {
		return ""
	}
	return time.UnixMilli(int64(m)).UTC().Format(time.DateTime)
}

// Type implements pflag.Value.
func (*Moment) Type() string { return "time" }

// Set takes a date with or without a time, the last time that the clock read 18:00 or the like, or how long ago. All are in UTC unless they say otherwise.
func (m *Moment) Set(text string) error {
	for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02T15:04:05", "2006-01-02 15:04", "2006-01-02T15:04", time.DateOnly} {
		if t, err := time.Parse(layout, text); err == nil {
			*m = Moment(t.UnixMilli())
			return nil
		}
	}
	now := time.Now().UnixMilli()
	if t, err := time.Parse("15:04", text); err == nil {
		*m = Moment(now - (now-t.UnixMilli())%Day.Milliseconds())
		return nil
	}
	ago, err := ParseDuration(text)
	if err != nil {
		return fmt.Errorf("%q is not a time like 2027-01-05, '2027-01-05 14:30', 18:00 or 7d", text)
	}
	*m = Moment(now - ago.Milliseconds())
	return nil
}

// SetIfAny leaves m alone if text is empty.
func (m *Moment) SetIfAny(text string) error {
	if text == "" {
		return nil
	}
	return m.Set(text)
}
