package frontend

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"example.org/tess/internal/control/record"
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

func TestOneUsersLongListingsLeaveATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, began := newSharedTurns(2), time.Now()
		var flood sync.WaitGroup
		for range 6 {
			flood.Go(func() { _ = turns.do(t.Context(), "alice", func() error { time.Sleep(time.Minute); return nil }) })
		}
		synctest.Wait()
		if err := turns.do(t.Context(), "bob", func() error { return nil }); err != nil || time.Since(began) > 0 {
			t.Errorf("another user's listing waited %v: %v", time.Since(began), err)
		}
		if flood.Wait(); time.Since(began) != 3*time.Minute {
			t.Errorf("six listings, two at a time, took %v", time.Since(began))
		}
	})
}

func TestReadingEndsWithItsCaller(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	for _, want := range []error{nil, context.Canceled} {
		_, got := record.Bytes(heeding{db, ctx}, record.Key("k"))
		if scanned := record.Scan(heeding{db, ctx}, nil, nil, nil); !errors.Is(got, want) || !errors.Is(scanned, want) {
			t.Errorf("reads end with %v and %v, want %v", got, scanned, want)
		}
		hangUp()
	}
}
