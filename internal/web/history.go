package web

import (
	"cmp"
	"maps"
	"slices"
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
	Number                    int64 // since 1970, which tells a current bucket from one that the ring has lapped
	Samples                   float64
	Computing, Stalled, Cores float64
	Link, Capacity            float64
	OriginBytes, ServedBytes  float64
}

// history keeps a day of every region in fixed space. Each matchmaker keeps its own, so a failover loses none.
type history struct {
	mu      sync.Mutex
	regions map[string]*regionHistory
}

type regionHistory struct {
	last  map[string]*api.Traffic // by cache, kept while a new leader has yet to hear from it
	Rings [3][buckets]bucket      // by span
}

func (s span) bucketAt(t time.Time) int64 { return t.UnixNano() / int64(s.length/buckets) }

// region needs h.mu.
func (h *history) region(name string) *regionHistory {
	if h.regions == nil {
		h.regions = map[string]*regionHistory{}
	}
	if h.regions[name] == nil {
		h.regions[name] = &regionHistory{last: map[string]*api.Traffic{}}
	}
	return h.regions[name]
}

func (h *history) record(now time.Time, regions []*api.RegionState) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, r := range regions {
		past := h.region(r.GetName())
		origin, served := past.traffic(r.GetCaches())
		for i, s := range spans() {
			number := s.bucketAt(now)
			b := &past.Rings[i][number%buckets]
			if b.Number != number {
				*b = bucket{Number: number}
			}
			b.Samples++
			b.Computing += float64(r.GetCoresComputing())
			b.Stalled += float64(r.GetCoresStalled())
			b.Cores += float64(r.GetCores())
			b.Link += r.GetLinkBytesPerS()
			b.Capacity += r.GetLinkCapacityBytesPerS()
			b.OriginBytes += float64(origin)
			b.ServedBytes += float64(served)
		}
	}
	// A new leader may list no regions at first, so one goes only once it has had no sample for a day.
	const day = 2 // among the spans
	maps.DeleteFunc(h.regions, func(_ string, past *regionHistory) bool {
		return !slices.ContainsFunc(past.Rings[day][:], func(b bucket) bool { return b.Number > spans()[day].bucketAt(now)-buckets })
	})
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
		if past != nil && past.Rings[span][(first+i)%buckets].Number == first+i {
			series[i] = past.Rings[span][(first+i)%buckets]
		}
	}
	return series
}
