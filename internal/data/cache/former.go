package cache

import (
	"context"
	"errors"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/liveness"
)

// formersFor is for how long a former owner's word stands that it has some of a file, or none.
// A file's columns are hundreds of runs, and the answer is nearly always none.
const formersFor = time.Second

// askFormers gets a run from the caches that may have owned its file. Each is first asked for no blocks, which it refuses if it neither
// holds nor is fetching any of the file. The link waits for those answers, so they are asked for together, and once for an order.
func (c *Cache) askFormers(f content.Fetch, r *run, o *order, formers []*api.Node, deliver deliverFunc) error {
	words := make([]chan error, len(formers))
	for i, former := range formers {
		if _, lacks := o.lacking.Load(former.GetName()); !lacks {
			none := r.rest(f, former)
			none.First, none.Count, words[i] = 0, 0, make(chan error, 1)
			c.filling.Go(func() {
				_, err := c.formers.once(fileAt{f.ID, none.Name}, formersFor, func() (any, error) { return nil, c.askFormer(none, nil) })
				words[i] <- err
			})
		}
	}
	for i, former := range formers {
		if words[i] == nil {
			continue
		}
		err := <-words[i]
		if errors.Is(err, content.ErrUnavailable) {
			o.lacking.Store(former.GetName(), true)
			continue
		} else if !errors.Is(err, liveness.ErrSilent) {
			err = c.askFormer(r.rest(f, former), deliver)
		}
		if err == nil || local(err) {
			return err
		} else if errors.Is(err, liveness.ErrSilent) {
			c.members.doubt(former)
		}
	}
	return errNotHeld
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
