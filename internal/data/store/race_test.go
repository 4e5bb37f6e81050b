package store

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/waittest"
)

// named returns a new object's name for which a store has some place in the order.
func (g *grid) named(task int, s *testStore, place int) string {
	for job := 0; ; job++ {
		if object := fmt.Sprintf("task/%d/%d/1/", task, job); placement.Order(g.Directory(), s.Region, object)[place].GetName() == s.Name {
			return object
		}
	}
}

// The slow store is never silent, and would take minutes.
func TestALateTransferGoesToAnotherStoreToo(t *testing.T) {
	t.Parallel()
	for place, leg := range []string{"upload", "second copy"} {
		for _, size := range []int{500_000, 1 << 20, 12 << 20} {
			t.Run(fmt.Sprint(leg, " of ", size), func(t *testing.T) {
				t.Parallel()
				g := newGridOn(t, &api.Settings{LeaseS: 120}, anyAddress, Config{}, "s0", "s1", "s2")
				waittest.Until(t, "the first surveys", g.surveyed)
				slow := g.stores[0]
				slow.intake.Store(newLink(8000))
				defer slow.intake.Store(nil)
				object := g.named(1, slow, place)
				ctx, cancel := context.WithTimeout(t.Context(), 55*time.Second) // before anybody would give it up as stuck
				defer cancel()
				stored, err := g.client.Put(ctx, g.capability(&api.Claims{WriteObject: object}), object, parceltest.Files{"f": parceltest.Noise(object, size)}.Parcel(t))
				check(t, err)
				check(t, g.Matchmaker.Keys.CheckStored(stored, object))
				if slices.Contains(auth.Holders(stored), slow.Name) {
					t.Error("the slow store was waited for")
				}
			})
		}
	}
}

// The slow store is never silent, and would take two minutes.
func TestAReadLeavesASlowStoreUnlessThatHasTheOnlyCopy(t *testing.T) {
	t.Parallel()
	const bytesPerS = 100_000
	// The lanes share the link, so each gets a TLS record only every 4 s. A shorter patience would take that for silence.
	g := newGridOn(t, &api.Settings{LeaseS: 200}, anyAddress, Config{}, "s0", "s1")
	slow := g.stores[0]
	var all []*api.Stored
	for task, seconds := range []int{120, 6} {
		object := g.named(task+1, slow, 0)
		stored, err := g.put(object, parceltest.Files{"f": parceltest.Noise(object, seconds*bytesPerS)}.Parcel(t))
		check(t, err)
		all = append(all, stored)
	}
	slow.outlet.Store(newLink(bytesPerS))
	defer slow.outlet.Store(nil)
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	_, err := g.client.Extract(ctx, g.reader(), all[0], t.TempDir())
	check(t, err)
	g.stores[1].stop()
	_, err = g.client.Extract(ctx, g.reader(), all[1], t.TempDir())
	check(t, err)
}

func TestAStoreIsGoneAroundThoughNoUploadToItIsLate(t *testing.T) {
	t.Parallel()
	g := newGridOn(t, &api.Settings{LeaseS: 20}, anyAddress, Config{}, "s0", "s1", "s2")
	slow, task := g.stores[0], 0
	slow.intake.Store(newLink(100_000))
	defer slow.intake.Store(nil)
	waittest.Until(t, "the client to find it slow", func() bool {
		task++
		object := fmt.Sprintf("task/%d/0/1/", task)
		_, err := g.put(object, parceltest.Files{"f": parceltest.Noise(object, 60_000)}.Parcel(t))
		check(t, err)
		return slices.Contains(g.client.FindsSlow(), slow.Name)
	})
}

func TestASlowThirdCopyHoldsNoCommit(t *testing.T) {
	t.Parallel()
	g := newGridOn(t, &api.Settings{LeaseS: 120, Copies: 3}, anyAddress, Config{}, "s0", "s1", "s2")
	waittest.Until(t, "the first surveys", g.surveyed)
	slow := g.stores[0]
	slow.intake.Store(newLink(8000))
	defer slow.intake.Store(nil)
	object := g.named(1, slow, 2)
	ctx, cancel := context.WithTimeout(t.Context(), 55*time.Second) // before anybody would give it up as stuck
	defer cancel()
	stored, err := g.client.Put(ctx, g.capability(&api.Claims{WriteObject: object}), object, parceltest.Files{"f": parceltest.Noise(object, 1<<20)}.Parcel(t))
	check(t, err)
	slow.intake.Store(nil)
	g.awaitCopies(3, []*api.Stored{stored})
}
