package cache

import (
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
)

// nearbyRuns is how many runs a cache asks of its own region's stores at once.
const nearbyRuns = 16

// fetchNearby is cross for a store of the cache's own region. That takes nothing of the link, so it neither waits for the link nor counts in its rate.
func (c *Cache) fetchNearby(u *upstream, store *api.Node, f content.Fetch, last bool, r *run, deliver deliverFunc) error {
	c.link.leave(&r.ticket)
	trusted := !u.failed.Avoided(store.GetAddress())
	if err := u.nearby.Acquire(c.life, 1); err != nil {
		return err
	}
	defer u.nearby.Release(1)
	if err := c.stillWanted(u, store, r, trusted && !last && u.failed.Avoided(store.GetAddress())); err != nil {
		return err
	}
	r.launch()
	asked := time.Now()
	f = r.rest(f, store)
	err := c.fetchTimed(c.life, u, store, f, last, r, func(file content.File, b content.Block) error {
		c.counters.fetched(u.role, store.GetName(), int64(len(b.Data)), true)
		return deliver(file, b)
	})
	u.note(store, f, err, asked)
	return err
}
