package cache

import (
	"net/http"
	"testing"

	"example.org/tess/internal/data/content"
)

// Bugs 6105 and 5602.
func TestAFewMoreConnectionsAreOpenedOnlyWhileRunsWaitOnALinkWithRoom(t *testing.T) {
	const regionCap = 1.5e6
	for name, c := range map[string]struct {
		regionCap, rate float64
		waiting         int
		asked           int64
		want            int
	}{
		"that is half idle":   {regionCap, regionCap / 2, 1, 640 << 10, 5},
		"that is full":        {regionCap, regionCap * 0.9, 1, 640 << 10, 2},
		"with no run waiting": {regionCap, regionCap / 2, 0, 640 << 10, 2},
		"with no cap":         {0, regionCap / 2, 1, 640 << 10, 2},
		"with a slow server":  {regionCap, regionCap / 10, 1, 8 << 20, connFew},
	} {
		l, pool := newLink(), connPool{open: func(*pooledConn) *http.Client { return nil }}
		l.setCap(c.regionCap)
		l.rate, l.urgent.waiting = c.rate, make([]*ticket, c.waiting)
		for range c.asked / content.WideSize {
			pool.take(content.WideSize, l.heldBack())
		}
		if len(pool.all) != c.want {
			t.Errorf("a link %s has %d connections, want %d", name, len(pool.all), c.want)
		}
	}
}
