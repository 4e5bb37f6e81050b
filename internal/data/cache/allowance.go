package cache

import (
	"cmp"
	"math"
	"sync"
	"time"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/node"
)

const (
	// Samples cross the link. Those that show nothing may take a 64th of what the cache fetches, and of its time a 512th.
	vainPerFetched, vainPerIdle = 64, 512
	// mostSaved keeps what was earned on an empty link by day from being spent on a full one by night.
	mostSaved = 2 * node.MostZeros
	// unknownRate stands for the rate of a link that has yet to carry anything. Were it near zero, one unlucky sample would be the last for a long time.
	unknownRate = 10 << 20
	// lately is about how long the cache's use of the link is remembered.
	lately = 4 * time.Second
)

// An allowance says when a cache may take samples. It is safe for concurrent use.
type allowance struct {
	mu       sync.Mutex
	bytes    float64 // one test may run into debt
	at       time.Time
	received int64   // by then
	use      float64 // bytes a second, lately
	full     bool
}

// earn takes all that the cache has received, the rate of its fetches, and its share of the link's cap. Either rate is 0 if unknown.
// It returns what the cache has lately received in a second.
func (a *allowance) earn(now time.Time, received int64, rate, share float64) (use float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	took, fetched := now.Sub(cmp.Or(a.at, now)).Seconds(), float64(received-a.received)
	rate = max(min(cmp.Or(rate, unknownRate), cmp.Or(share, math.Inf(1))), content.BlockSize)
	a.at, a.received, a.bytes = now, received, min(a.bytes+fetched/vainPerFetched+rate*took/vainPerIdle, mostSaved)
	a.use = a.use*math.Exp(-took/lately.Seconds()) + fetched/lately.Seconds()
	a.full = share > 0 && a.use > share/2
	return a.use
}

// spend takes the bytes of samples that showed nothing.
func (a *allowance) spend(bytes int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.bytes -= float64(bytes)
}

func (a *allowance) left() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.bytes >= 0
}

// forLink is left for a doubt about the link or what lies beyond it. While the cache gets half of its share, no verdict could gain much.
func (a *allowance) forLink() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.bytes >= 0 && !a.full
}
