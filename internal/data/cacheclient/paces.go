package cacheclient

import (
	"context"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
	"example.org/tess/internal/platform/outlier"
)

const (
	sampleBlocks = 512 << 10 / content.BlockSize
	// idleAfterSample is how many times its length must pass before the next.
	idleAfterSample = 16
)

// FindsSlow names the caches that it goes around.
func (c *Client) FindsSlow() []string { return c.paces.Outliers() }

func (c *Client) slow(cache *api.Node) bool { return c.paces.Verdict(cache.GetName()) == outlier.Slow }

// rank has a site's cache compared with the region's, and not those with it.
func rank(cache *api.Node) int {
	if cache.GetRole() == api.Role_ROLE_SITE_CACHE {
		return 0
	}
	return 1
}

// timed makes a request for a read. It leaves a cache that proves slow, if one of the others can go on.
func (c *Client) timed(ctx context.Context, client *sealed.Client, cache *api.Node, others []*api.Node, r *read) error {
	req := r.fetch.Request
	sample := &api.ReadRequest{Input: req.GetInput(), First: req.GetFirst(), Count: min(req.GetCount(), sampleBlocks)}
	ctx, timing := c.paces.Time(ctx, cache.GetName(), rank(cache), func(v outlier.Verdict) bool {
		fit := slices.DeleteFunc(slices.Clone(others), func(n *api.Node) bool { return n.GetDraining() || c.slow(n) || c.failed.Avoided(n.GetAddress()) })
		if len(fit) > 0 && v == outlier.Doubted && !c.sampling.Swap(true) {
			go c.sample(content.Owners(sample.GetInput().GetFile().GetId(), fit)[0], sample)
		}
		return len(fit) > 0 && v == outlier.Slow
	})
	return client.DoTimed(ctx, timing, r.fetch, r.deliver)
}

// sample settles a doubt, by timing another cache on some blocks that the doubted one holds. A first read connects, and has it get them.
func (c *Client) sample(cache *api.Node, req *api.ReadRequest) {
	began, patience := time.Now(), Patience(c.directory())
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	fetch := sealed.Fetch{Address: cache.GetAddress(), Request: req, File: content.FileOf(req.GetInput().GetFile()), Patience: patience}
	drop := func(sealed.Batch) error { return nil }
	if c.caches.Do(ctx, fetch, drop) == nil {
		ctx, timing := c.paces.Time(ctx, cache.GetName(), rank(cache), nil)
		_ = c.caches.DoTimed(ctx, timing, fetch, drop) // the doubt then stays
	}
	time.AfterFunc(max(patience, idleAfterSample*time.Since(began)), func() { c.sampling.Store(false) })
}
