package auth

import (
	"testing"
	"time"
)

func TestAGridIsOlderThanAnyClockByWhichItCanRun(t *testing.T) {
	ca, err := NewCA()
	if err != nil {
		t.Fatal(err)
	}
	// The clock that made it may have been that far ahead.
	if founded, err := Founded(ca.Certificate); err != nil || founded.After(time.Now().Add(-backdating)) {
		t.Errorf("founded %v (%v)", founded, err)
	}
}
