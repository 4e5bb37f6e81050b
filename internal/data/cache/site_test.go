package cache

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/waittest"
)

type testSite struct {
	node  *node.Node
	stop  func()
	pause atomic.Int64 // before each write
	sent  atomic.Int64
}

type siteConn struct {
	net.Conn
	site *testSite
}

func (c siteConn) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(c.site.pause.Load()))
	c.site.sent.Add(int64(len(p)))
	return c.Conn.Write(p)
}

// startSite gives the region's client a cache at its site.
func (r *region) startSite(capacity int64) *testSite {
	s := &testSite{node: r.Join(&api.Node{Name: "near", Role: api.Role_ROLE_SITE_CACHE, Site: "s0"}, "")}
	s.node.Listener = wrapping{s.node.Listener, func(conn net.Conn) net.Conn { return siteConn{conn, s} }}
	s.stop = r.Run(s.node, func(ctx context.Context) error { return ServeSite(ctx, s.node, Config{Capacity: capacity}) })
	r.Settle(s.node)
	r.client.Site = "s0"
	return s
}

func (r *region) served() (bytes int64) {
	for _, c := range r.caches {
		bytes += c.stats().GetServedBytes()
	}
	return bytes
}

func TestAFileCrossesASitesLinkOnceAndDamageThereCostsNoOrigin(t *testing.T) {
	r := newRegion(t, longLease, 1, 2, 64<<20)
	site, f := r.startSite(64<<20), r.add(100*block+5)
	f.entry.Hash = nil
	// A pilot's client would also time the region's caches, if this machine were slow.
	client, in := sealed.NewClient(r.Matchmaker.Dialer, api.Role_ROLE_SITE_CACHE), r.Matchmaker.Keys.Input(f.entry, 0)
	defer client.Close()
	crowd := func() {
		var readers sync.WaitGroup
		for range 20 {
			readers.Go(func() {
				w, req := &exact{t, f.data}, &api.ReadRequest{Input: in, Count: content.Blocks(f.tree.Size)}
				fetch := sealed.Fetch{Address: site.node.Address, Request: req, File: f.tree.File, Patience: time.Minute}
				if err := client.Do(t.Context(), fetch, func(b sealed.Batch) error { _, err := w.Write(b.Data); return err }); err != nil || len(w.want) > 0 {
					t.Errorf("a read ended %d bytes short: %v", len(w.want), err)
				}
			})
		}
		readers.Wait()
	}
	wantServed := func(blocks int64) {
		t.Helper()
		want := f.entry.GetSize() + blocks*content.BlockSize
		waittest.Until(t, "the counts", func() bool { return r.served() >= want })
		if r.wantSent(0, f); r.served() != want {
			t.Errorf("the region sent the site %d bytes, want %d", r.served(), want)
		}
	}
	crowd()
	wantServed(1) // with which it checked the capability
	paths, _ := filepath.Glob(site.node.Dir + "/segments/*")
	stored, err := os.ReadFile(paths[0])
	must(t, err)
	stored[100] ^= 1
	must(t, os.WriteFile(paths[0], stored, 0o600))
	crowd()
	wantServed(2)

	before := site.sent.Load()
	if r.readWith(r.clientOf(r.Directory), f); site.sent.Load() != before {
		t.Error("a reader from elsewhere used it")
	}
}

func TestASitesCacheServesOnlyThoseWhomTheRegionWould(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 64<<20)
	site, mine, other := r.startSite(64<<20), r.add(10), r.add(10)
	r.read(mine, other)
	client, good := sealed.NewClient(r.Matchmaker.Dialer, api.Role_ROLE_SITE_CACHE), r.Matchmaker.Keys.Input(mine.entry, 0)
	defer client.Close()
	rehashed := proto.CloneOf(mine.entry)
	rehashed.Hash = other.entry.GetHash()
	for name, in := range map[string]*api.Input{
		"no token":     {File: mine.entry},
		"another file": {File: other.entry, Capability: good.GetCapability()},
		"another hash": {File: rehashed, Capability: good.GetCapability()},
		"expired":      r.Matchmaker.Keys.Input(mine.entry, 1),
	} {
		fetch := sealed.Fetch{Address: site.node.Address, Request: &api.ReadRequest{Input: in, Count: 1}, File: content.FileOf(in.GetFile()), Patience: time.Minute}
		if err := client.Do(t.Context(), fetch, func(sealed.Batch) error { return nil }); !errors.Is(err, content.ErrDenied) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestASitesCacheIsPassedByWhileItIsSlowOrDead(t *testing.T) {
	r := newRegion(t, shortLease, 1, 1, 1<<30)
	site, f := r.startSite(1<<30), r.add(crawlSize) // long enough for a second sample, if the region stalls during the first
	used := func() bool {
		before := site.sent.Load()
		r.read(f)
		return site.sent.Load()-before > f.entry.GetSize()/2
	}
	for _, pause := range []time.Duration{30 * time.Millisecond, 5 * time.Second} {
		waittest.Until(t, "the site's cache to be used", used)
		if site.pause.Store(int64(pause)); used() {
			t.Errorf("a reader stayed with a cache that took %v for each block", pause)
		}
		site.pause.Store(0)
	}
	site.stop()
	r.read(f)
	r.wantSent(0, f)
}

func TestACrowdGetsThroughASitesCacheThatIsTooSmall(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 1<<30)
	r.startSite(4 << 20)
	var readers sync.WaitGroup
	for range 12 {
		f := r.add(70 * block)
		readers.Go(func() { r.read(f); r.wantSent(0, f) })
	}
	readers.Wait()
}
