package units

import (
	"testing"
	"time"
)

func TestAComingTimeIsNeverInThePast(t *testing.T) {
	now := time.Date(2027, 1, 10, 9, 0, 0, 0, time.UTC)
	evening := Moment(now.Add(14 * time.Hour).UnixMilli())
	for _, c := range []struct {
		text  string
		after Moment
		want  string
	}{
		{"18:00", 0, "2027-01-10 18:00:00"}, {"18:00:30", 0, "2027-01-10 18:00:30"}, {"08:00", 0, "2027-01-11 08:00:00"}, {"10:00", evening, "2027-01-11 10:00:00"},
		{"+2h", evening, "2027-01-10 11:00:00"}, {"+0s", 0, "2027-01-10 09:00:00"}, {"2027-01-12", 0, "2027-01-12 00:00:00"}, {"", 0, ""},
	} {
		if got, err := Coming(c.text, now, c.after); err != nil || got.String() != c.want {
			t.Errorf("%q after %q is %q (%v)", c.text, c.after, got, err)
		}
	}
	for _, text := range []string{"2027-01-10", "2026-01-12 08:00", "soon"} {
		if got, err := Coming(text, now, 0); err == nil {
			t.Errorf("%q is taken for %s", text, got)
		}
	}
}

func TestATimeOfDayWithSecondsIsNoDuration(t *testing.T) {
	var m Moment
	if err := m.Set("08:47:10"); err != nil || m.String()[11:] != "08:47:10" || time.Since(time.UnixMilli(int64(m))) > Day+time.Minute {
		t.Errorf("it is %s (%v)", m, err)
	}
}
