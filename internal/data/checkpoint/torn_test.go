package checkpoint

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"example.org/tess/api"
)

// A power cut leaves saves short, and a store has no repairs that would find them.
func TestACopyThatIsShortIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	for name, keep := range map[string]func(int64) int64{
		"empty":               func(int64) int64 { return 0 },
		"cut in its manifest": func(int64) int64 { return 20 },
		"cut in a file":       func(size int64) int64 { return size - 1 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, next := newRegion(t, 1), attempt(0, 2)
			c := r.keeper(0, 0)
			r.plant(attempt(0, 1), 1, c)
			info, err := os.Stat(c.files()[0])
			r.check(err)
			r.check(os.Truncate(c.files()[0], keep(info.Size())))
			pilot, _ := r.troubled()
			resume := &api.Resume{Attempt: 1, Serial: 1, SavedS: 36_000, Caches: r.all(), Heard: []string{c.Address}}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := pilot.client.Load(ctx, r.capability(next), next, []*api.Resume{resume}, t.TempDir()); !errors.Is(err, ErrNone) {
				t.Errorf("got %v", err)
			}
		})
	}
}
