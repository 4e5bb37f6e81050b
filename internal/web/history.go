package web

import (
	"cmp"
	"sync"
	"time"

	"example.org/tess/api"
)

const (
	sampleEvery = 2 * time.Second
	buckets     = 120 // in a chart
)

// span is how far back a chart goes.
type span struct {
	Name   string
	length time.Duration
}

func spans() [3]span {
	return [...]span{{"10m", 10 * time.Minute}, {"2h", 2 * time.Hour}, {"24h", 24 * time.Hour}}
}

// bucket sums a region's samples over one 120th of a span.
type bucket struct {
	number                    int64 // since 1970, which tells a current bucket from one that the ring has lapped
	samples                   float64
	computing, stalled, cores float64
	link, capacity            float64
	originBytes, servedBytes  float64
}

// history keeps a day of every region in fixed space. Each matchmaker keeps its own, so a failover loses none.
type history struct {
	mu      sync.Mutex
	regions map[string]*regionHistory
}

type regionHistory struct {
	last  map[string]*api.Traffic // by cache, kept while a new leader has yet to hear from it
	rings [3][buckets]bucket      // by span
}

func (s span) bucketAt(t time.Time) int64 { return t.UnixNano() / int64(s.length/buckets) }

func (h *history) record(now time.Time, regions []*api.RegionState) {
	h.mu.Lock()
	defer h.mu.Unlock()
	current := map[string]*regionHistory{}
	for _, r := range regions {
		past := h.regions[r.GetName()]
		if past == nil {
			past = &regionHistory{last: map[string]*api.Traffic{}}
		}
		origin, served := past.traffic(r.GetCaches())
		for i, s := range spans() {
			number := s.bucketAt(now)
			b := &past.rings[i][number%buckets]
			if b.number != number {
				*b = bucket{number: number}
			}
			b.samples++
			b.computing += float64(r.GetCoresComputing())
			b.stalled += float64(r.GetCoresStalled())
			b.cores += float64(r.GetCores())
			b.link += r.GetLinkBytesPerS()
			b.capacity += r.GetLinkCapacityBytesPerS()
			b.originBytes += float64(origin)
			b.servedBytes += float64(served)
		}
		current[r.GetName()] = past
	}
	h.regions = current
}

// traffic is what the caches have counted since each was last seen.
func (h *regionHistory) traffic(caches map[string]*api.Traffic) (origin, served int64) {
	for name, now := range caches {
		last := cmp.Or(h.last[name], now)
		if now.GetOriginBytes() >= last.GetOriginBytes() && now.GetServedBytes() >= last.GetServedBytes() { // or it has restarted
			origin, served = origin+now.GetOriginBytes()-last.GetOriginBytes(), served+now.GetServedBytes()-last.GetServedBytes()
		}
		h.last[name] = now
	}
	return origin, served
}

// series returns a region's buckets over one span, oldest first. Those with no samples are gaps.
func (h *history) series(region string, span int, now time.Time) (series [buckets]bucket) {
	h.mu.Lock()
	defer h.mu.Unlock()
	past, first := h.regions[region], spans()[span].bucketAt(now)-buckets+1
	for i := range int64(buckets) {
		if past != nil && past.rings[span][(first+i)%buckets].number == first+i {
			series[i] = past.rings[span][(first+i)%buckets]
		}
	}
	return series
}
