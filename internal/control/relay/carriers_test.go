package relay

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/crossing"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestParkedOutputsTakeTurnsOnTheLinkTheSmallestFirst(t *testing.T) {
	n := nodetest.New(t, &api.Settings{LeaseS: 60}).Join(&api.Node{Name: "relay", Role: api.Role_ROLE_RELAY, Region: "r0"}, "")
	for rate, wantAtOnce := range map[float64]int{1000: 1, 0: carriers} {
		synctest.Test(t, func(t *testing.T) {
			d := &api.Directory{Layout: &api.Layout{Regions: []*api.Region{{Name: "r0", LinkBytesPerS: rate}}}}
			rt := &returner{relay: &relay{node: n}, turns: make(chan struct{}, carriers), crossings: crossing.New(n.Role, n.Region, func() *api.Directory { return d })}
			var mu sync.Mutex
			var order []int64
			var all sync.WaitGroup
			unwanted, giveUp := context.WithCancel(t.Context())
			for size := int64(100); size > 0; size-- {
				ctx := t.Context()
				if size%10 == 5 {
					ctx = unwanted
				}
				all.Go(func() {
					if _, done, err := rt.awaitTurn(ctx, size); err == nil {
						mu.Lock()
						order = append(order, size)
						mu.Unlock()
						time.Sleep(time.Second + time.Duration(size))
						done()
					}
				})
				synctest.Wait()
			}
			atOnce := len(order)
			giveUp()
			all.Wait()
			if rest := order[atOnce+1:]; atOnce != wantAtOnce || len(order) < 90 || len(order) > 92 || !slices.IsSorted(rest) { // one was at the head already
				t.Errorf("at %g bytes a second %d went at once, and all in the order %v", rate, atOnce, order)
			}
		})
	}
}
