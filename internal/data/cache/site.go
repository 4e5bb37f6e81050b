package cache

import (
	"cmp"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/cacheclient"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
	"example.org/tess/internal/platform/node"
)

// A site's cache is to the region's caches what any reader is. It has no key that an origin, a store or a cache would take, so it fetches
// with its readers' own capabilities, and it learns whether one is good by reading a block with it. The leader knows nothing of what it holds.

// ServeSite runs a site's cache until ctx ends.
func ServeSite(ctx context.Context, n *node.Node, cfg Config) error {
	c, err := newReadable(n, cfg)
	if err != nil {
		return err
	}
	c.site = &siteSource{node: n, region: cacheclient.New(n.Dialer, n.Region, n.Directory), fetched: &c.counters.region}
	c.site.region.GiveUp = c.patience() // its readers may have a better way there
	defer c.Blocks.Close()
	defer c.site.region.Close()
	defer c.filling.Wait()
	defer c.stop()
	n.Mux.Handle(sealed.Route, sealed.Handler(c.serveSite))
	return n.Serve(ctx, c.Blocks.Run, c.measure)
}

// siteSource is the region, as a site's cache sees it.
type siteSource struct {
	node    *node.Node
	region  *cacheclient.Client
	fetched *atomic.Int64
	// admitted has the region's answers, by capability and entry.
	admitted answers[string, content.File]
	cold     sync.Map // the files that the region has lately had to fetch for this site
}

// admit returns the file's hash, if the region lets in be read. Its word stands for a lease at most.
func (s *siteSource) admit(life context.Context, in *api.Input, block int64) (content.File, error) {
	key := string(in.GetFile().Digest()) + in.GetCapability()
	file, err := s.admitted.once(key, s.node.Directory().Lease(), func() (file content.File, err error) {
		err = s.fetch(life, in, block, block+1, func(served content.File, _ content.Block) error { file = served; return nil })
		return file, err
	})
	if err != nil {
		s.admitted.forget(key)
	}
	return file, err
}

func (s *siteSource) fetch(life context.Context, in *api.Input, first, end int64, deliver deliverFunc) error {
	return s.region.Copy(life, siteFetch{io.Discard, s, in.GetFile().GetId(), deliver}, in, first*content.BlockSize, content.Bytes(in.GetFile().GetSize(), first, end))
}

type siteFetch struct {
	io.Writer
	source  *siteSource
	file    uint64
	deliver deliverFunc
}

// Keep implements cacheclient.BlockKeeper.
func (f siteFetch) Keep(b sealed.Batch) error {
	f.source.fetched.Add(int64(len(b.Data)))
	return b.Each(f.deliver)
}

// Missed implements cacheclient.MissCounter.
func (f siteFetch) Missed(int64) {
	now := time.Now()
	f.source.cold.Store(f.file, now)
	time.AfterFunc(cacheclient.Patience(f.source.node.Directory()), func() { f.source.cold.CompareAndDelete(f.file, now) })
}

// serveSite is serve for a site's cache. It does not wait out any trouble of its own, since the reader can do without it.
func (c *Cache) serveSite(ctx context.Context, req *api.ReadRequest, reply *sealed.Reply) error {
	in := req.GetInput()
	if err := cmp.Or(checkSize(in.GetFile()), checkRange(in.GetFile(), req.GetFirst(), req.GetCount())); err != nil {
		return err
	}
	_, stop := c.waiting(ctx, reply, nil)
	want, err := c.site.admit(c.life, in, req.GetFirst())
	if stop(); err != nil {
		return err
	}
	r := c.newReading(in.GetFile(), want, req.GetFirst(), req.GetCount())
	defer r.close()
	r.capability = in.GetCapability()
	if _, cold := c.site.cold.Load(in.GetFile().GetId()); !cold { // a miss is what crosses the region's link
		r.missed = 0
	}
	return c.sendBlocks(ctx, r, reply, false, in)
}
