package dispatch

import "testing"

func TestALinksRateIsItsCachesTogetherAndEndsWithThem(t *testing.T) {
	var u linkUse
	for now := 1.0; now <= 20; now++ { // they take turns to have the whole link
		if rate := u.add(100, now, 5); now >= 5 && rate != 100 {
			t.Fatalf("at %g s it is %g", now, rate)
		}
	}
	if rate := u.add(0, 26, 5); rate != 0 {
		t.Errorf("with nothing heard for a period it is %g", rate)
	}
}
