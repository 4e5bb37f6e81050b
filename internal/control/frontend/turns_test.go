package frontend

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
)

func TestAListingWaitsForOneOfEachUserWhoFloods(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lines userLines
		var flood sync.WaitGroup
		shared := semaphore.NewWeighted(1)
		list := func(user string) {
			if err := lines.acquire(t.Context(), user, shared); err != nil {
				t.Error(err)
			}
			time.Sleep(time.Second)
			shared.Release(1)
		}
		for range 600 {
			flood.Go(func() { list("alice") })
		}
		synctest.Wait()
		began := time.Now()
		list("bob")
		if took := time.Since(began); took > 3*time.Second {
			t.Errorf("a newcomer's listing took %v", took)
		}
		flood.Wait()
		if len(lines.lines) > 0 {
			t.Errorf("%d lines are left", len(lines.lines))
		}
	})
}
