package cache

import (
	"context"
	"errors"
	"time"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/liveness"
)

// formersFor is for how long a former owner's word stands that it has some of a file, or none.
// A file's columns are hundreds of runs, and the answer is nearly always none.
const formersFor = time.Second

// askIfHeld first asks for no blocks, which a cache refuses if it neither holds nor is fetching any of the file.
func (c *Cache) askIfHeld(f content.Fetch, deliver deliverFunc) error {
	none := f
	none.First, none.Count = 0, 0
	_, err := c.formers.once(fileAt{f.ID, f.Name}, formersFor, func() (any, error) { return nil, c.askFormer(none, nil) })
	if errors.Is(err, content.ErrUnavailable) || errors.Is(err, liveness.ErrSilent) {
		return err
	}
	return c.askFormer(f, deliver)
}

// askFormer takes heartbeats for silence after a while, since a former owner has nothing to wait for but its disk.
func (c *Cache) askFormer(f content.Fetch, deliver deliverFunc) error {
	ctx, cancel := context.WithCancelCause(c.life)
	defer cancel(nil)
	watchdog := liveness.Watch(cancel, liveness.Limit{After: stalledAfter * f.Patience, Err: liveness.ErrSilent})
	defer watchdog.Stop()
	return f.Do(ctx, c.members.client, func(file content.File, b content.Block) error {
		watchdog.Pause()
		defer watchdog.Resume()
		return deliver(file, b)
	})
}
