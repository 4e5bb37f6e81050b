package store

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/platform/waittest"
)

func TestAFirstWaveOfLargeOutputsLeavesRoomForOtherUsers(t *testing.T) {
	t.Parallel()
	const capacity, large = 10_000_000, 40_000
	g := newGrid(t, patient(Config{Capacity: capacity}), "s0", "s1")
	waittest.Until(t, "the first surveys", g.surveyed) // whose repairs are not rationed
	g.client.GiveUpAfter = 0
	put := func(ctx context.Context, user string, job, size int) error {
		object := fmt.Sprintf("task/%s/%d/1/", user, job)
		_, err := g.client.Put(ctx, g.capability(&api.Claims{WriteObject: object, Owner: user}), object, parceltest.Files{"f": parceltest.Noise(object, size)}.Parcel(t))
		return err
	}
	var stored atomic.Int32
	var wave sync.WaitGroup
	t.Cleanup(wave.Wait)
	for slot := range 12 {
		wave.Go(func() {
			for job := range 25 {
				if put(t.Context(), fmt.Sprint("large", slot%3), 100*slot+job, large) == nil {
					stored.Add(1)
				}
			}
		})
	}
	waittest.Until(t, "the wave stops", func() bool {
		before := stored.Load()
		time.Sleep(time.Second)
		return before*large > capacity*97/100 && stored.Load() == before
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for job := range 40 {
		check(t, put(ctx, "small", job, 1000))
	}
	g.logTombstone("task/large0/")
	wave.Wait()
}
