package cache

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/checkpoint"
)

// countersFile holds an api.CacheStats, so that the counts outlast a restart.
const countersFile = "counters.v1"

// counters count from the cache's first start.
type counters struct {
	origin, staged, store, region, served, lent atomic.Int64
	passed, sent                                atomic.Int64 // since this start
	fetchingBefore                              float64      // seconds, until this start
	byOrigin                                    sync.Map     // of *atomic.Int64, since this start
}

func (c *counters) fetched(from api.Role, server string, bytes int64, urgent bool) {
	switch from {
	case api.Role_ROLE_STORE:
		c.store.Add(bytes)
	case api.Role_ROLE_CACHE:
		c.region.Add(bytes)
	default:
		c.origin.Add(bytes)
		n, known := c.byOrigin.Load(server)
		if !known {
			n, _ = c.byOrigin.LoadOrStore(server, new(atomic.Int64))
		}
		n.(*atomic.Int64).Add(bytes)
		if !urgent {
			c.staged.Add(bytes)
		}
	}
}

// CheckpointLimit is the most that checkpoints may take of a cache of the given capacity.
func CheckpointLimit(capacity int64) int64 { return capacity / 4 }

// progressLimit adds what the parts of finished pieces may take.
func progressLimit(capacity int64) int64 { return checkpoint.WithParts(CheckpointLimit(capacity)) }

// Pinnable is how many bytes of files such a cache holds whatever checkpoints and parts take.
func Pinnable(capacity int64) int64 { return blockstore.Room(capacity, progressLimit(capacity)) }

func (c *Cache) stats() *api.CacheStats {
	size, used := c.Blocks.Size(), c.Blocks.Used()
	rate, load := c.speed.get()
	busy, backlog, _ := c.link.load()
	byOrigin := map[string]int64{}
	for name, n := range c.counters.byOrigin.Range {
		byOrigin[name.(string)] = n.(*atomic.Int64).Load()
	}
	return &api.CacheStats{
		Waits: c.link.held(), ByOrigin: byOrigin,
		ServeBytesPerS: rate, ServeLoad: load,
		CapacityBytes: size, UsedBytes: used, RoomBytes: c.Blocks.Room(), PinnableBytes: Pinnable(size),
		OriginBytes: c.counters.origin.Load(), StagedBytes: c.counters.staged.Load(), ServedBytes: c.counters.served.Load(),
		RegionBytes: c.counters.region.Load(), LentBytes: c.counters.lent.Load(),
		FetchingS: c.counters.fetchingBefore + busy.Seconds(), DemandBacklogBytes: backlog, RoundTripS: c.link.longestRoundTrip().Seconds(),
	}
}

func (c *Cache) status() *api.NodeStatus {
	size, used := c.Blocks.Size(), c.Blocks.Used()
	status := &api.NodeStatus{UsedBytes: used, FreeBytes: size - used}
	_, status.Problems = c.Blocks.Problems()
	if status.Problems = append(status.Problems, c.detourProblems()...); c.site == nil {
		status.FindsSlow = append(c.origins.paces.Outliers(), c.stores.paces.Outliers()...)
	}
	for _, reason := range c.problems() {
		status.Problems = append(status.Problems, reason+", so the region's other caches stand in for it")
	}
	return status
}

// loadCounters starts from zero if the file is missing or damaged.
func (c *Cache) loadCounters() {
	saved := &api.CacheStats{}
	if raw, err := os.ReadFile(filepath.Join(c.node.Dir, countersFile)); err == nil && proto.Unmarshal(raw, saved) == nil {
		c.counters.origin.Store(saved.GetOriginBytes())
		c.counters.staged.Store(saved.GetStagedBytes())
		c.counters.served.Store(saved.GetServedBytes())
		c.counters.region.Store(saved.GetRegionBytes())
		c.counters.lent.Store(saved.GetLentBytes())
		c.counters.fetchingBefore = saved.GetFetchingS()
	}
}

// saveCounters does not sync or insist: the counts are only reported.
func (c *Cache) saveCounters(stats *api.CacheStats) {
	saveHint(filepath.Join(c.node.Dir, countersFile), stats)
}

// saveHint replaces a file that the cache can do without.
func saveHint(path string, hint proto.Message) {
	if raw, err := proto.Marshal(hint); err == nil && os.WriteFile(path+".new", raw, 0o600) == nil {
		_ = os.Rename(path+".new", path)
	}
}

func (c *Cache) keepCounters(ctx context.Context) error {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for saved := c.stats(); ; {
		select {
		case <-tick.C:
		case <-ctx.Done():
			return nil
		}
		if now := c.stats(); differ(now, saved) {
			c.saveCounters(now)
			saved = now
		}
	}
}

func (c *Cache) registerMetrics() {
	counter := func(name, help string, value func() int64) {
		c.node.Metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Namespace: "tess_cache", Name: name, Help: help},
			func() float64 { return float64(value()) }))
	}
	gauge := func(name, help string, value func() int64) {
		c.node.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "tess_cache", Name: name, Help: help},
			func() float64 { return float64(value()) }))
	}
	c.node.Metrics.MustRegister(c.link.waits.seconds, c.link.waits.steps)
	counter("origin_bytes_total", "Bytes of files fetched from origins.", c.counters.origin.Load)
	counter("staged_bytes_total", "Of the bytes from origins, those that no reader was waiting for.", c.counters.staged.Load)
	counter("store_bytes_total", "Bytes of bundles, images and outputs fetched from stores.", c.counters.store.Load)
	counter("region_bytes_total", "Bytes fetched from other regions' caches.", c.counters.region.Load)
	counter("lent_bytes_total", "Bytes sent to other regions' caches.", c.counters.lent.Load)
	counter("served_bytes_total", "Bytes sent to readers, other caches aside.", c.counters.served.Load)
	counter("damaged_blocks_total", "Stored blocks that failed their check.", c.Blocks.Damaged)
	counter("evicted_unasked_bytes_total", "Bytes evicted without the leader's leave, which may have been a bound job's.", c.Blocks.Unasked)
	counter("passed_bytes_total", "Bytes that went to readers through memory, since nothing could be evicted for them.", c.counters.passed.Load)
	counter("flash_read_bytes_total", "Bytes read from flash.", func() int64 { n, _ := c.Blocks.Flash(); return n })
	counter("flash_written_bytes_total", "Bytes copied to flash.", func() int64 { _, n := c.Blocks.Flash(); return n })
	gauge("used_bytes", "Bytes on disk.", c.Blocks.Used)
	gauge("capacity_bytes", "The limit on bytes on disk.", c.Blocks.Size)
	gauge("serve_bytes_per_second", "The most that it can send to readers; 0 if unknown.", func() int64 { n, _ := c.speed.get(); return int64(n) })
	gauge("backlog_bytes", "Bytes from outside the region that readers wait for.", func() int64 { _, n, _ := c.link.load(); return n })
	gauge("link_bytes_per_second", "This cache's recent rate over the link.", func() int64 { _, _, n := c.link.load(); return int64(n) })
}
