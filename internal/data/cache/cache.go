// Package cache is a region's cache server, and a site's (site.go).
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
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/cacheclient"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/disks"
	"example.org/tess/internal/data/sealed"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/dirlock"
	"example.org/tess/internal/platform/folder"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/outlier"
)

// Cache serves blocks on a node.
type Cache struct {
	// Blocks is the cache's disks. Whatever else is kept on one must Reserve its room there.
	Blocks *disks.Set

	node *node.Node
	// site is set in a site's cache, which has no members, stager or other sources.
	site *siteSource
	// incarnation tells this start of the cache from the others.
	incarnation       uint64
	tellNow           atomic.Bool // a new leader waits to hear from it
	members           *members
	link              *link
	inbound, outbound *pacer
	stager            *stager
	demand            demand
	counters          counters
	speed             speed

	peers                    *sealed.Client
	origins, stores, lenders *upstream
	lenderPaces              lenderPaces
	accessLog                *content.AccessLog

	// life ends when the cache stops. Runs last that long, whatever becomes of their readers.
	life    context.Context
	stop    context.CancelFunc
	filling sync.WaitGroup
	fitness *fitness
	ways    ways
	// answers and callers have the peers' notes, from this cache's probes and from theirs.
	answers, callers notes
	standing         standing
	bound            *boundFiles
	// passed is when a run was last sent through memory; nil if none has been.
	passed   atomic.Pointer[time.Time]
	passes   passes
	relogged relogged
	formers  answers[fileAt, any]

	mu   sync.Mutex
	runs map[fileOn][]*run // they never overlap
}

// Config is a cache's own settings.
type Config struct {
	Capacity     int64 // the most that the node's directory may hold, if no disks are given
	Disks, Flash []disks.Spec
	AccessLog    string // a file to which a JSON line is appended for each run of blocks sent to another region; empty for none
}

// Copies names what a cache keeps in a folder by the grid's ids.
func Copies() []string {
	return []string{"secret.v1", "index", "segments", disks.SavesFolder, disks.SavesFolder + "-parts"}
}

func openDisks(n *node.Node, cfg Config) (*disks.Set, error) {
	if len(cfg.Disks) == 0 {
		cfg.Disks = []disks.Spec{{Dir: n.Dir, Size: cfg.Capacity}}
	}
	own, err := os.Stat(n.Dir)
	if err != nil {
		return nil, err
	}
	var ownTaken atomic.Bool
	claim := func(dir string) (release func(), _ error) {
		if info, err := os.Stat(dir); err == nil && os.SameFile(info, own) && !ownTaken.Swap(true) {
			return func() {}, nil // the node has done all this
		}
		if err := folder.CheckMounted(dir); errors.Is(err, folder.ErrUnmounted) {
			return nil, err
		}
		lock, err := dirlock.Dir(dir)
		if err == nil {
			if err = n.KeepOwnCopies(dir, Copies()); err != nil {
				_ = lock.Close()
			}
		}
		if errors.Is(err, dirlock.ErrHeld) || errors.Is(err, node.ErrForeign) {
			err = fmt.Errorf("%w: %w", disks.ErrNotOurs, err)
		}
		return func() { _ = lock.Close() }, err // the process's end frees it too
	}
	return disks.Open(disks.Config{Disks: cfg.Disks, Flash: cfg.Flash, Claim: claim, Lease: func() time.Duration { return n.Directory().Lease() }, Log: n.Log})
}

// newReadable makes what a region's cache and a site's have in common.
func newReadable(n *node.Node, cfg Config) (*Cache, error) {
	blocks, err := openDisks(n, cfg)
	if err != nil {
		return nil, err
	}
	c := &Cache{Blocks: blocks, node: n, runs: map[fileOn][]*run{}, fitness: newFitness(), link: newLink(), speed: speed{port: portSpeed()}}
	c.life, c.stop = context.WithCancel(context.Background())
	c.registerMetrics()
	n.SetStatus(c.status)
	return c, nil
}

// New opens the disks of a region's cache, and adds its handlers to n.
func New(n *node.Node, cfg Config) (*Cache, error) {
	accessLog, err := content.OpenAccessLog(cfg.AccessLog, n.Log)
	if err != nil {
		return nil, err
	}
	c, err := newReadable(n, cfg)
	if err != nil {
		accessLog.Close()
		return nil, err
	}
	saves, room := c.Blocks.Saves()
	room.Withhold(progressLimit(saves.Size))
	c.accessLog, c.incarnation, c.peers = accessLog, rand.Uint64()|1, sealed.NewClient(n.Dialer, api.Role_ROLE_CACHE)
	c.members = newMembers(n, dial.WithToken(n.Dialer.Bulk(api.Role_ROLE_CACHE), func() string { return n.Token(auth.Data) }), c.unfit)
	c.members.writeNote, c.members.readNote = c.writeNote, c.readNote
	for _, s := range []*notes{&c.answers, &c.callers} {
		s.byName, s.lasts = map[string]note{}, func() time.Duration { return max(c.patience(), minProbeWait) }
	}
	c.standing.fetches = liveness.NewJudge(func() outlier.Rule { return liveness.MoveRule(n.Directory().Lease()) })
	c.standing.wakes = liveness.NewJudge(func() outlier.Rule {
		return outlier.Rule{Window: liveness.MoveRule(n.Directory().Lease()).Window, Floor: slowNap}
	})
	c.origins, c.stores = c.newUpstream(api.Role_ROLE_ORIGIN), c.newUpstream(api.Role_ROLE_STORE)
	c.lenders = c.newUpstream(api.Role_ROLE_CACHE)
	c.inbound, c.outbound = newPacer(n, c.members, inboundPath), newPacer(n, c.members, outboundPath)
	c.stager, c.bound = newStager(c), loadBoundFiles(n, c.Blocks)
	c.loadCounters()
	n.Mux.Handle(sealed.Route, sealed.Handler(c.serve))
	n.Handle(content.Route, content.Handler(c.lend), auth.Data, api.Role_ROLE_CACHE)
	n.Handle("POST "+membersPath, c.members, auth.Data, api.Role_ROLE_CACHE)
	n.Handle("GET "+detourPath+"{server}", http.HandlerFunc(c.serveDetour), auth.Data, api.Role_ROLE_CACHE)
	return c, nil
}

// Serve runs the cache, and any other loops, until ctx ends. It then closes the cache.
func (c *Cache) Serve(ctx context.Context, loops ...func(context.Context) error) error {
	c.Blocks.Consult(leaveTimeout)
	err := c.node.Serve(ctx, append(loops, c.members.run, c.stager.run, c.takeOrders, c.tell, c.bound.keep, c.keepCounters, c.probeSources, c.watchWays, c.sampleSuppliers, c.sampleLenders, c.watchStanding, c.timeWakes, c.watchWayIn, c.Blocks.Run, c.measure)...)
	c.stop()
	c.filling.Wait()
	c.peers.Close()
	c.bound.relays.CloseIdleConnections()
	c.members.client.CloseIdleConnections()
	c.inbound.client.CloseIdleConnections()
	c.outbound.client.CloseIdleConnections()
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
