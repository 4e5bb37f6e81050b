package units

import (
	"fmt"
	"strings"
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
	text = strings.TrimSuffix(text, " UTC") // as tess prints times
	for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02T15:04:05", "2006-01-02 15:04", "2006-01-02T15:04", time.DateOnly} {
		if t, err := time.Parse(layout, text); err == nil {
			*m = Moment(t.UnixMilli())
			return nil
		}
	}
	now := time.Now().UnixMilli()
	if last, ok := lastAt(text, now); ok {
		*m = last
		return nil
	}
	ago, err := ParseDuration(text)
	if err != nil {
		return fmt.Errorf("%q is not a time like 2027-01-05, '2027-01-05 14:30', 18:00 or 7d", text)
	}
	*m = Moment(now - ago.Milliseconds())
	return nil
}

// lastAt reads 18:00 or 18:00:00 as the last time, up to ms, that the clock read so.
func lastAt(text string, ms int64) (Moment, bool) {
	for _, layout := range []string{"15:04", time.TimeOnly} {
		if t, err := time.Parse(layout, text); err == nil {
			return Moment(ms - (ms-t.UnixMilli())%Day.Milliseconds()), true
		}
	}
	return 0, false
}

// Coming reads a time that lies ahead: a date, how long from now, or the first time after both now and after that the clock reads 18:00 or the like.
// It returns 0 for no text.
func Coming(text string, now time.Time, after Moment) (m Moment, err error) {
	if last, ok := lastAt(text, max(now.UnixMilli(), int64(after))); ok {
		return last + Moment(Day.Milliseconds()), nil
	}
	if ahead, err := ParseDuration(strings.TrimPrefix(text, "+")); err == nil {
		return Moment(now.Add(ahead).UnixMilli()), nil
	}
	if err = m.SetIfAny(text); err == nil && text != "" && int64(m) < now.UnixMilli() {
		err = fmt.Errorf("%s UTC has passed: for now, write +0s", m)
	}
	return m, err
}

// SetIfAny leaves m alone if text is empty.
func (m *Moment) SetIfAny(text string) error {
	if text == "" {
		return nil
	}
	return m.Set(text)
}
