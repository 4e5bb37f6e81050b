package store

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/waittest"
)

func TestAFirstWaveOfLargeOutputsLeavesRoomForOtherUsers(t *testing.T) {
	t.Parallel()
	const capacity, large = 10_000_000, 40_000
	g := newGrid(t, Config{Capacity: capacity}, "s0", "s1")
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

func TestARestartDoesNotGiveAUserTheLastRoom(t *testing.T) {
	const size = 1_000_000
	usage := packs.Usage{Bytes: 48_000_000, Free: 12_000_000}
	measure := func() (packs.Usage, error) { return usage, nil }
	for range 3 {
		for r := new(ration); usage.Free >= size && r.take("large", size, measure); r.settle("large", size, true) {
			usage.Bytes, usage.Free = usage.Bytes+size, usage.Free-size
		}
	}
	if usage.Free < size || !new(ration).take("small", size/10, measure) {
		t.Errorf("%d bytes are left, and none for another user", usage.Free)
	}
}

// The second store refuses an upload by its ration, so the first has a single copy, with no receipt. A survey then comes upon it.
func TestASurveyDoesNotCopyWhatTheRationHasRefused(t *testing.T) {
	t.Parallel()
	if free := roomAfterSurvey(t, false); free < 95_000 {
		t.Errorf("%d bytes are left for other users", free)
	}
}

func TestASurveyAfterARestartDoesNotCopyWhatTheRationHasRefused(t *testing.T) {
	t.Parallel()
	if free := roomAfterSurvey(t, true); free < 95_000 {
		t.Errorf("%d bytes are left for other users", free)
	}
}

func roomAfterSurvey(t *testing.T, restart bool) int64 {
	g := newGrid(t, patient(Config{Capacity: 1_000_000}), "s0", "s1")
	first := g.stores[0]
	first.stop()
	g.cfg.Capacity = 0
	g.start(first)
	waittest.Until(t, "the first surveys", g.surveyed)
	upload := func(to *testStore, object string, size int) error {
		p := parceltest.Files{"f": parceltest.Noise(object, size)}.Parcel(t)
		_, err := g.raw.Fetch(t.Context(), liveness.Request{Method: http.MethodPut, Address: to.Address, Token: g.capability(&api.Claims{WriteObject: object, Owner: "large"}),
			Path: storeclient.ObjectPath + storeclient.Query(object, p.Hash), Body: p.Open(), Size: p.Size}, time.Minute)
		return err
	}
	check(t, upload(first, "task/1/0/1/", 900_000))
	for _, to := range g.stores { // the second passes it to the first as it comes, and that one's receipt must not free it of the ration (bug 8751)
		if err := upload(to, "task/1/1/1/", 95_000); liveness.Status(err) != http.StatusInsufficientStorage {
			t.Fatalf("an upload into the last room: %v", err)
		}
	}
	if restart {
		g.deciding(allow)
		first.stop()
		g.start(first)
	}
	_, err := g.Registry.Apply(t.Context(), &api.ApplyRequest{Layout: &api.Layout{Settings: &api.Settings{LeaseS: 1, Copies: 3}}}) // which starts a survey
	check(t, err)
	waittest.Until(t, "the survey", func() bool { s := g.inspect("", false)[first.Name].Standing; return s != nil && s.Copies == 3 })
	return g.standingOf(g.stores[1]).GetFreeBytes()
}
