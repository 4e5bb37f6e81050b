package cacheclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
	"example.org/tess/internal/platform/liveness"
)

// A reader at a site that has caches of its own asks one of those first. Whatever goes wrong there, it goes on at the region's caches.

// siteCaches is a client's way to them.
type siteCaches struct {
	client *sealed.Client
	failed *liveness.Client
}

// own lists the caches of the client's site.
func (c *Client) own(d *api.Directory) []*api.Node {
	return slices.DeleteFunc(d.Servers(api.Role_ROLE_SITE_CACHE, c.region), func(n *api.Node) bool { return n.GetSite() != c.Site || n.GetDraining() })
}

// askSite takes a read as far as one of the site's caches will.
func (c *Client) askSite(ctx context.Context, r *read) {
	d, s, req := c.directory(), &c.site, r.fetch.Request
	for _, cache := range s.failed.Prefer(content.Owners(req.GetInput().GetFile().GetId(), c.own(d)), Patience(d)) {
		address, began := cache.GetAddress(), time.Now()
		if s.failed.Avoided(address) || c.slow(cache) {
			continue
		}
		r.fetch.Address, r.fetch.Patience = address, Patience(d)
		req.First, req.Count = content.Span(r.at, r.end-r.at)
		if err := c.timed(ctx, s.client, cache, d.Servers(api.Role_ROLE_CACHE, c.region), r); err != nil && r.writeErr == nil && ctx.Err() == nil && !final(err) && !errors.Is(err, liveness.ErrSlow) {
			s.failed.Avoid(address, Patience(d)/4+8*min(time.Since(began), Patience(d))) // it may pass a probe, and fail slowly again
		}
		return
	}
}
