package checkpoint

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/waittest"
)

func TestAPilotThatIsCutOffTakesNoSaveForLost(t *testing.T) {
	t.Parallel()
	onlyLists := func(req *http.Request) error {
		if req.URL.Path == jobPath(attempt(0, 1)) {
			return nil
		}
		return down(req)
	}
	for name, c := range map[string]struct {
		trouble func(*http.Request) error
		heard   bool    // the leader hears the cache
		spare   uint64  // the save that a store has
		told    uint64  // and the one that the log knows of
		savedS  float64 // the work at stake
		want    error
	}{
		"hours of work":                {trouble: down, heard: true, told: 2, savedS: 36_000, want: ErrOutOfReach},
		"a save that was not told of":  {trouble: down, heard: true, want: ErrOutOfReach},
		"a spare copy that is old":     {trouble: down, heard: true, spare: 1, told: 2, want: ErrOutOfReach},
		"only small answers arrive":    {trouble: onlyLists, heard: true, told: 2, want: ErrOutOfReach},
		"a spare copy that is as good": {trouble: down, heard: true, spare: 2, told: 2},
		"the cache is down":            {trouble: down, told: 2, want: ErrNone},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, id, next := newRegion(t, 1), attempt(0, 1), attempt(0, 2)
			cache := r.keeper(0, 0)
			r.startStore("store", 1000*limit)
			r.plant(id, 2, cache)
			pilot, network := r.troubled()
			network.troubles.Store(cache.Address, c.trouble)
			if c.spare > 0 {
				r.check(r.answered(func() error {
					return pilot.client.Save(t.Context(), r.capability(id), id, c.spare, state(id, c.spare).Parcel(t))
				}))
			}
			resume := &api.Resume{Attempt: 1, Serial: c.told, SavedS: c.savedS, Caches: r.all()}
			if resume.Heard = []string{"another cache"}; c.heard {
				resume.Heard = append(resume.Heard, cache.Address)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			if _, err := pilot.client.Load(ctx, r.capability(next), next, []*api.Resume{resume}, t.TempDir()); !errors.Is(err, c.want) {
				t.Errorf("got %v, want %v", err, c.want)
			}
		})
	}
}

func TestAPilotThatIsCutOffTakesNoPartForLost(t *testing.T) {
	t.Parallel()
	r, merge := newRegion(t, 1), piece(9, 1)
	pilot, network := r.troubled()
	part := &api.Part{Piece: 4, Attempt: 1, Hash: make([]byte, 32), RanS: 36_000, Heard: []string{r.keeper(0, 0).Address}}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	load := func() error {
		_, err := pilot.client.LoadPart(ctx, r.capability(merge), merge, part, r.all(), t.TempDir(), time.Now().Add(-time.Minute))
		return err
	}
	network.troubles.Store(r.keeper(0, 0).Address, down)
	if err := load(); !errors.Is(err, ErrOutOfReach) {
		t.Errorf("cut off from its cache: %v", err)
	}
	network.troubles.Clear()
	waittest.Until(t, "a part that its cache lacks is called lost", func() bool { return errors.Is(load(), ErrLost) })
}
