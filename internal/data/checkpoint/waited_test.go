package checkpoint

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.org/tess/api"
)

func TestWhatEarlierAttemptsWaitedForASaveIsNotWaitedAgain(t *testing.T) {
	for waited, want := range map[float64]time.Duration{0: 1000, 400: 600, 5000: 0} {
		l := &loader{resume: []*api.Resume{{Attempt: 3, WaitedS: waited}, {Attempt: 2, Serial: 10, SavedS: 1000}}}
		if got := l.atStake(nil); got != want*time.Second {
			t.Errorf("after %v s: %v, want %d s", waited, got, want)
		}
	}
}

func TestWhatEarlierMergesWaitedForAPartIsNotWaitedAgain(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	caches, merge := r.all(), piece(9, 1)
	r.caches["cache-0"].stop()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	part := &api.Part{Piece: 4, Attempt: 1, Hash: make([]byte, 32), RanS: 36_000, WaitedS: 36_000}
	if _, err := r.client.LoadPart(ctx, r.capability(merge), merge, part, caches, t.TempDir(), time.Now().Add(-time.Hour)); !errors.Is(err, ErrLost) {
		t.Error(err)
	}
}
