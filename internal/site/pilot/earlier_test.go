package pilot

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/internal/data/storeclient"
)

func TestOffersAreOnlyGlancedAtWhileTheStoresAreLikelyAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o offers
		silent := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
		skips := func(alone bool, look func(context.Context) error) bool {
			began := time.Now()
			return errors.Is(o.glance(t.Context(), time.Minute, alone, look), storeclient.ErrUnreachable) && time.Since(began) <= 3*time.Second
		}
		if skips(true, silent) {
			t.Error("the first job did not wait for the stores")
		}
		if o.missed.Store(new(time.Now())); !skips(false, silent) {
			t.Error("the next job waited too")
		}
		if time.Sleep(time.Hour); !skips(true, silent) || skips(true, func(context.Context) error { return nil }) {
			t.Error("during a cut it must take just what is within reach")
		}
		if skips(false, silent) {
			t.Error("after the cut it still does not wait")
		}
	})
}
