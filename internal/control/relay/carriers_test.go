package relay

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/crossing"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/liveness"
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
					if _, done, err := rt.awaitTurn(ctx, size, 0); err == nil {
						mu.Lock()
						order = append(order, size)
						mu.Unlock()
						time.Sleep(time.Second + time.Duration(size))
						done()
					}
				})
				synctest.Wait()
			}
			mu.Lock()
			atOnce := len(order)
			mu.Unlock()
			giveUp()
			all.Wait()
			if rest := order[atOnce+1:]; atOnce != wantAtOnce || len(order) < 90 || len(order) > 92 || !slices.IsSorted(rest) { // one was at the head already
				t.Errorf("at %g bytes a second %d went at once, and all in the order %v", rate, atOnce, order)
			}
		})
	}
}

// Each takes one round trip, and all together would fill a hundredth of the link for a second.
func TestSmallParkedOutputsFillAFastLink(t *testing.T) {
	n := nodetest.New(t, &api.Settings{LeaseS: 60}).Join(&api.Node{Name: "relay", Role: api.Role_ROLE_RELAY, Region: "r0"}, "")
	const outputs, size, roundTrip = 2000, 5000, 150 * time.Millisecond
	var perSecond float64
	synctest.Test(t, func(*testing.T) {
		d := &api.Directory{Layout: &api.Layout{Regions: []*api.Region{{Name: "r0", LinkBytesPerS: 1e9}}}}
		rt := &returner{relay: &relay{node: n}, turns: make(chan struct{}, carriers), crossings: crossing.New(n.Role, n.Region, func() *api.Directory { return d })}
		began := time.Now()
		for range outputs {
			rt.working.Go(func() {
				if _, done, err := rt.awaitTurn(context.Background(), size, 0); err == nil {
					time.Sleep(roundTrip)
					done()
				}
			})
		}
		rt.working.Wait()
		perSecond = outputs / time.Since(began).Seconds()
	})
	bugtest.Shows(t, perSecond < 110, "8841: a relay carries only 16 outputs in a round trip, however small they are", perSecond)
}

// slowToFail is a cache that takes three seconds to fail for any job but the first, whose output it lacks.
type slowToFail struct{}

func (slowToFail) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.Contains(r.URL.Path, "/1/0/") {
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	}
	select {
	case <-time.After(3 * time.Second):
	case <-r.Context().Done():
	}
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
}

// Bug 5780. After a lease with no headway the leader runs all their jobs again.
func TestSmallOutputsThatKeepFailingStarveNoLargerOne(t *testing.T) {
	n := nodetest.New(t, &api.Settings{LeaseS: 60}).Join(&api.Node{Name: "relay", Role: api.Role_ROLE_RELAY, Region: "r0"}, "")
	for rate, failing := range map[float64]uint32{1000: 5, 0: 5 * carriers} {
		synctest.Test(t, func(t *testing.T) {
			d := &api.Directory{
				Layout: &api.Layout{Regions: []*api.Region{{Name: "r0", LinkBytesPerS: rate}}},
				Nodes:  []*api.Node{{Name: "cache", Role: api.Role_ROLE_CACHE, Region: "r0", Address: "cache:1"}},
			}
			directory, via := func() *api.Directory { return d }, liveness.NewClient(&http.Client{Transport: slowToFail{}})
			rt := &returner{relay: &relay{node: n}, turns: make(chan struct{}, carriers), crossings: crossing.New(n.Role, n.Region, directory)}
			rt.caches = checkpoint.NewClient(via, via, "r0", directory)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			carry := func(job uint32, size int64) error {
				_, err := rt.carry(ctx, &api.Report{Id: &api.AttemptID{Task: 1, Job: job, Attempt: 1}, Parked: &api.Parked{Size: size}})
				return err
			}
			for job := range failing {
				rt.working.Go(func() { _ = carry(1+job, 1) })
			}
			synctest.Wait()
			if err := carry(0, 1000); !errors.Is(err, checkpoint.ErrLost) {
				t.Errorf("at %g bytes a second it never had a turn: %v", rate, err)
			}
			cancel()
			rt.working.Wait()
			time.Sleep(time.Minute) // for probes to end
		})
	}
}
