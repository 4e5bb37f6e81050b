package checkpoint

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
)

func TestAWatcherReadsWhatIsNewOfItsTaskAndChangesNothing(t *testing.T) {
	r, id := newRegion(t, 1), piece(4, 2)
	watcher := func(task uint64) string {
		return r.Matchmaker.Keys.Sign(auth.Data, &api.Claims{Role: api.Role_ROLE_CAPABILITY, ReadsSaves: task})
	}
	watch := func(capability string, oldest uint32, has ...parcel.Hash) (names []string, err error) {
		_, err = r.client.Watch(t.Context(), capability, &api.BegunPiece{Id: piece(4, 3), Oldest: oldest, Regions: []string{"r0"}}, Wanted{Patterns: []string{"**"}, Has: has},
			func(f parcel.File, from io.Reader) error {
				names = append(names, f.Name)
				return f.Copy(io.Discard, from)
			})
		return names, err
	}
	r.save(id, 1, r.keeper(0, 0))
	r.save(id, 2, r.keeper(0, 0))
	r.client.Discard(t.Context(), watcher(1), id)
	known, _ := state(id, 2).Parcel(t).File("state")
	if names, err := watch(watcher(1), 0, known.Hash); err != nil || !slices.Equal(names, []string{"step-2/out"}) {
		t.Errorf("it got %q, %v", names, err)
	}
	if _, err := watch(watcher(1), 3); !errors.Is(err, ErrNone) {
		t.Errorf("a save from before a restore: %v", err)
	}
	for _, other := range []string{watcher(2), r.capability(id)} {
		if _, err := watch(other, 0); liveness.Status(err) != http.StatusForbidden {
			t.Errorf("with another capability: %v", err)
		}
	}
	if err := r.client.PutPart(t.Context(), watcher(1), id, "r0", r.Directory().Servers(api.Role_ROLE_CACHE, "r0"), state(id, 1).Parcel(t)); liveness.Status(err) != http.StatusForbidden {
		t.Errorf("a watcher's write: %v", err)
	}
}

// Bug 5303.
func TestTheFullestSaveIsFoundWhereverItLies(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 3)
	r.startStore("store", 1000*limit)
	watcher := r.Matchmaker.Keys.Sign(auth.Data, &api.Claims{Role: api.Role_ROLE_CAPABILITY, ReadsSaves: 1})
	const earlier, later = 9, 10 // whose step's output is a byte longer
	fullest := func(job uint32) (got string, err error) {
		err = r.answered(func() error {
			_, err := r.client.Fullest(t.Context(), watcher, &api.BegunPiece{Id: attempt(job, 1), Regions: []string{"r0"}}, Wanted{Patterns: []string{"*/out"}},
				func(f parcel.File, from io.Reader) error {
					got = f.Name
					return f.Copy(io.Discard, from)
				})
			return err
		})
		return got, err
	}
	r.plant(attempt(0, 1), later, r.keeper(0, 2))
	r.plant(attempt(1, 1), earlier, r.keeper(1, 0))
	r.plant(attempt(1, 1), later, r.keeper(1, 1))
	r.plant(attempt(2, 1), earlier, r.keeper(2, 0))
	for _, c := range r.caches {
		c.full.Store(true)
	}
	r.save(attempt(2, 1), later)
	r.save(attempt(3, 1), later)
	for job, where := range []string{"on a third cache", "behind a cache's older one", "on a store, behind an older one", "only on a store"} {
		if got, err := fullest(uint32(job)); err != nil || got != "step-10/out" {
			t.Errorf("of a save %s it read %q, %v", where, got, err)
		}
	}
	r.keeper(4, 0).stop()
	if _, err := fullest(4); !errors.Is(err, ErrNone) {
		t.Errorf("with no save, and one cache down: %v", err)
	}
	r.keeper(4, 1).stop()
	if _, err := fullest(4); err == nil || errors.Is(err, ErrNone) {
		t.Errorf("with two down, which may have both copies: %v", err)
	}
}
