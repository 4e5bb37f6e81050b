package storeclient

import (
	"testing"
	"time"
)

func TestATransferThatStandsStillIsNotNearItsEnd(t *testing.T) {
	const size, sample, took = 12 << 20, 384 << 10, 12 * time.Second
	for _, c := range []struct {
		read       int64
		idle, left time.Duration
	}{
		{size / 4, 0, 3 * took},
		{size * 3 / 4, 0, took / 3},
		{size - 1, 11 * time.Second, 11 * time.Second}, // sockets took nearly all of it at once
		{size, 0, took},
	} {
		if got := secondsLeft(size, sample, c.read, took, c.idle); got != c.left.Seconds() {
			t.Errorf("%+v: %v s are left", c, got)
		}
	}
}
