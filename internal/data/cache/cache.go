// Package cache is a region's cache server.
//
// Each file has one owner among the region's caches, and only the owner fetches it from
// outside. Any other cache that is asked for the file reads it from the owner, until it has
// itself found the owner gone. So a reader with a stale directory or a broken path can ask
// whichever cache it reaches, and the origin still sends each block once.
//
// Readers and the planner's staging orders share one table of runs in flight (fill.go), which
// wait their turn on the link (link.go). An order may name another region to copy from, whose
// caches lend what they hold (lend.go); the origins supply the rest (sources.go).
package cache

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/cacheclient"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/diskturns"
	"example.org/tess/internal/platform/node"
)

// Cache serves blocks on a node.
type Cache struct {
	// Blocks is the cache's disk. Whatever else is kept in the node's directory must Reserve its room there.
	Blocks *blockstore.Store

	node     *node.Node
	capacity int64
	// incarnation tells this start of the cache from the others.
	incarnation       uint64
	members           *members
	link              *link
	inbound, outbound *pacer
	stager            *stager
	demand            demand
	counters          counters
	buffers           sync.Pool
	reads, writes     diskturns.Turns // apart, so that a crowd of readers does not idle the link

	peers                    *sealed.Client
	origins, stores, lenders *upstream
	accessLog                *content.AccessLog

	// life ends when the cache stops. Runs last that long, whatever becomes of their readers.
	life    context.Context
	stop    context.CancelFunc
	filling sync.WaitGroup
	disk    diskHealth
	fitness *fitness
	// suspects are the servers, by name, that failed a run which no other could supply.
	suspects sync.Map
	// vouched has those of them that a peer has said it reaches, since the last look.
	vouched sync.Map
	// recalled says that a peer needs this cache back, though it is cut off.
	recalled atomic.Bool
	bound    *boundFiles
	// passed is when a run was last sent through memory; nil if none has been.
	passed atomic.Pointer[time.Time]
	passes passes
	// wideOnly is when a server last refused part of a wide block; nil if none has.
	wideOnly atomic.Pointer[time.Time]
	relogged relogged

	mu   sync.Mutex
	runs map[uint64][]*run // by file; they never overlap
}

// Config is a cache's own settings.
type Config struct {
	Capacity  int64  // the most that the node's directory may hold
	AccessLog string // a file to which a JSON line is appended for each run of blocks sent to another region; empty for none
}

// New opens the cache in the node's directory, and adds its handlers to n.
func New(n *node.Node, cfg Config) (*Cache, error) {
	accessLog, err := content.OpenAccessLog(cfg.AccessLog, n.Log)
	if err != nil {
		return nil, err
	}
	blocks, err := blockstore.Open(n.Dir, cfg.Capacity, n.Log)
	if err != nil {
		accessLog.Close()
		return nil, err
	}
	blocks.Withhold(progressLimit(cfg.Capacity))
	c := &Cache{
		Blocks: blocks, node: n, capacity: cfg.Capacity, accessLog: accessLog, incarnation: rand.Uint64() | 1, runs: map[uint64][]*run{},
		fitness: newFitness(), reads: diskturns.New(), writes: diskturns.New(),
		peers:   sealed.NewClient(n.Dialer),
		buffers: sync.Pool{New: func() any { return new(sealed.Buffer) }},
	}
	c.life, c.stop = context.WithCancel(context.Background())
	c.members = newMembers(n, dial.WithToken(n.Dialer.Bulk(api.Role_ROLE_CACHE), func() string { return n.Token(auth.Data) }), c.unfit)
	c.members.asked = func(address, server string) { go c.vouch(address, server) }
	c.link = newLink()
	c.origins, c.stores = newUpstream(n, api.Role_ROLE_ORIGIN, c.link), newUpstream(n, api.Role_ROLE_STORE, c.link)
	c.lenders = newUpstream(n, api.Role_ROLE_CACHE, c.link)
	c.inbound, c.outbound = newPacer(n, c.members, inboundPath), newPacer(n, c.members, outboundPath)
	c.stager, c.bound = newStager(c), loadBoundFiles(n, blocks)
	c.loadCounters()
	c.registerMetrics()
	n.SetStatus(c.status)
	n.Mux.Handle(sealed.Route, sealed.Handler(c.serve))
	n.Handle(content.Route, content.Handler(c.lend), auth.Data, api.Role_ROLE_CACHE)
	n.Handle("POST "+membersPath, http.HandlerFunc(c.serveProbe), auth.Data, api.Role_ROLE_CACHE)
	n.Handle("GET "+reachPath+"{server}", http.HandlerFunc(c.serveReach), auth.Data, api.Role_ROLE_CACHE)
	n.Handle("GET "+vouchPath+"{server}", http.HandlerFunc(c.serveVouch), auth.Data, api.Role_ROLE_CACHE)
	return c, nil
}

// Serve runs the cache, and any other loops, until ctx ends. It then closes the cache.
func (c *Cache) Serve(ctx context.Context, loops ...func(context.Context) error) error {
	c.Blocks.Consult(leaveTimeout)
	err := c.node.Serve(ctx, append(loops, c.members.run, c.stager.run, c.takeOrders, c.tell, c.bound.keep, c.keepCounters, c.probeSources, c.watchSources, c.watchIsolation, c.watchDisk)...)
	c.stop()
	c.filling.Wait()
	c.peers.Close()
	c.bound.relays.CloseIdleConnections()
	c.members.client.CloseIdleConnections()
	c.origins.close()
	c.stores.close()
	c.lenders.close()
	c.accessLog.Close()
	c.saveCounters(c.stats())
	c.Blocks.Close()
	return err
}

func (c *Cache) patience() time.Duration { return cacheclient.Patience(c.node.Directory()) }

// longestPause bounds the wait between two tries at a block.
func (c *Cache) longestPause() time.Duration { return min(c.patience()/2, time.Second) }
