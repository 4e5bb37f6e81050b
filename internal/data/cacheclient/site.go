package cacheclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
	"example.org/tess/internal/platform/liveness"
)

// A reader at a site that has caches of its own asks one of those first. Whatever goes wrong there, it goes on at the region's caches.

const (
	// A read's cost is the time that it waited, for each byte and for requestBytes more.
	requestBytes = 256 << 10
	// A site's cache that costs more than doubtCost is compared with the region's, and passed by if it costs slowFactor times as much.
	doubtCost, slowFactor = 1 / 25e6, 3
	// judgeAfter is for how long it must have cost that much, by the clock and in reads' waits. A crowd's waits add up in one hiccup.
	judgeAfter   = 2 * time.Second
	sampleBlocks = 1 << 20 / content.BlockSize
)

var errSlow = errors.New("the site's cache is slower than the region's")

// siteCaches is a client's way to them.
type siteCaches struct {
	client *sealed.Client
	failed *liveness.Client

	mu      sync.Mutex
	sampled time.Time
	costs   map[string]cost // by address, with "" for the region
}

// cost sums the latest reads from one place.
type cost struct {
	waited time.Duration
	bytes  int64
	at     time.Time
	good   time.Time // when it was last within doubtCost
}

func (c cost) perByte() float64 { return c.waited.Seconds() / float64(c.bytes) }

// recent returns nothing if the last read is too long ago. So a place that is not used is tried again now and then.
func (s *siteCaches) recent(address string, d *api.Directory) cost {
	if c := s.costs[address]; time.Since(c.at) < 4*Patience(d) {
		return c
	}
	return cost{}
}

func (s *siteCaches) note(address string, d *api.Directory, waited time.Duration, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.recent(address, d)
	if c.waited > 2*judgeAfter {
		c.waited, c.bytes = c.waited/2, c.bytes/2
	}
	c.waited, c.bytes, c.at = c.waited+waited, c.bytes+bytes, time.Now()
	if c.perByte() <= doubtCost {
		c.good = c.at
	} else if c.good.IsZero() {
		c.good = c.at.Add(-waited)
	}
	s.costs[address] = c
}

func (c cost) doubtful() bool { return c.waited >= judgeAfter && c.at.Sub(c.good) >= judgeAfter }

func (s *siteCaches) slow(address string, d *api.Directory) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	here, region := s.recent(address, d), s.recent("", d)
	return here.doubtful() && region.bytes > 0 && here.perByte() > slowFactor*region.perByte()
}

// needsSample reports whether it is time to find out what the region's caches cost, and if so counts that as done.
func (s *siteCaches) needsSample(address string, d *api.Directory) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.recent(address, d).doubtful() || s.recent("", d).bytes > 0 || time.Since(s.sampled) < Patience(d) {
		return false
	}
	s.sampled = time.Now()
	return true
}

// sample times the region's owner of a file on some blocks that have just come through the site's cache.
func (c *Client) sample(d *api.Directory, in *api.Input, first, end int64) {
	owners, first := content.Owners(in.GetFile().GetId(), d.Servers(api.Role_ROLE_CACHE, c.region)), max(first, end-sampleBlocks)
	if len(owners) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), Patience(d))
	defer cancel()
	fetch, began := sealed.Fetch{
		Address: owners[0].GetAddress(), Request: &api.ReadRequest{Input: in, First: first, Count: end - first}, File: content.FileOf(in.GetFile()), Patience: Patience(d),
	}, time.Now()
	if c.caches.Do(ctx, fetch, func(sealed.Batch) error { return nil }) == nil {
		c.site.note("", d, time.Since(began), (end-first)*content.BlockSize+requestBytes)
	}
}

// timed makes a request for a read, and notes its cost unless the region had to fetch some of it.
func (c *Client) timed(ctx context.Context, client *sealed.Client, address string, d *api.Directory, r *read) error {
	s := &c.site
	fetch, since, extra, cold := r.fetch, time.Now(), int64(requestBytes), false
	fetch.Missed = func(bytes int64) {
		if cold = true; r.fetch.Missed != nil {
			r.fetch.Missed(bytes)
		}
	}
	return client.Do(ctx, fetch, func(b sealed.Batch) error {
		if !cold {
			s.note(address, d, time.Since(since), int64(len(b.Data))+extra)
		}
		if address != "" && s.needsSample(address, d) {
			go c.sample(d, fetch.Request.GetInput(), fetch.Request.GetFirst(), b.First+content.Blocks(int64(len(b.Data))))
		}
		err := r.deliver(b)
		if since, extra = time.Now(), 0; err == nil && address != "" && r.at < r.end && s.slow(address, d) {
			return errSlow
		}
		return err
	})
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
		if s.failed.Avoided(address) || s.slow(address, d) {
			continue
		}
		r.fetch.Address, r.fetch.Patience = address, Patience(d)
		req.First, req.Count = content.Span(r.at, r.end-r.at)
		if err := c.timed(ctx, s.client, address, d, r); err != nil && r.writeErr == nil && ctx.Err() == nil && !final(err) && !errors.Is(err, errSlow) {
			s.failed.Avoid(address, Patience(d)/4+8*min(time.Since(began), Patience(d))) // it may pass a probe, and fail slowly again
		}
		return
	}
}
