package checkpoint

import (
	"context"
	"errors"
	"net/http"
	"os"
	"sync/atomic"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/stripe"
	"example.org/tess/internal/platform/liveness"
)

// laneCounter counts the lanes that were served, and holds back a striped answer until there is one.
type laneCounter struct {
	next   http.RoundTripper
	served atomic.Int64
	first  chan struct{}
	asked  atomic.Bool
}

func (c *laneCounter) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := c.next.RoundTrip(r)
	switch {
	case err != nil:
	case r.URL.Path == stripe.LanePath:
		if resp.StatusCode == http.StatusOK {
			c.served.Add(1)
		}
		if !c.asked.Swap(true) {
			close(c.first)
		}
	case r.Header.Get("Tess-Stripe") != "":
		select {
		case <-c.first:
		case <-r.Context().Done():
		}
	}
	return resp, err
}

func TestALargeSaveComesFromAnotherRegionOverSeveralConnections(t *testing.T) {
	r, saver, next := newRegion(t, 0), attempt(0, 1), attempt(0, 2)
	n := r.Join(&api.Node{Name: "large", Role: api.Role_ROLE_CACHE, Region: "r0", CapacityBytes: 256 * limit}, "")
	s, err := NewServer(n, n.Dir+"/checkpoints", 64*limit, new(testCache))
	r.check(err)
	r.Run(n, func(ctx context.Context) error { return n.Serve(ctx, s.Run) })
	files := parceltest.Files{"image": parceltest.Noise("image", 24*limit), "log": []byte("so far")}
	r.check(r.answered(func() error { return r.client.Save(t.Context(), r.capability(saver), saver, 1, files.Parcel(t)) }))

	load := func(region string) (lanes int64, err error) {
		bulk, dir := r.Matchmaker.Dialer.Bulk(api.Role_ROLE_CACHE), t.TempDir()
		defer bulk.CloseIdleConnections()
		counter := &laneCounter{next: bulk, first: make(chan struct{})}
		pilot := NewClient(liveness.NewClient(&http.Client{Transport: stripe.NewTransport(counter)}), r.client.stores, region, r.Directory)
		if _, err = pilot.Load(t.Context(), r.capability(next), next, []*api.Resume{{Attempt: 1, Serial: 1, Caches: r.all()}}, dir); err == nil {
			files.MustBeIn(t, dir)
		}
		return counter.served.Load(), err
	}
	for region, striped := range map[string]bool{"r0": false, "r1": true} {
		if lanes, err := load(region); err != nil || lanes > 0 != striped {
			t.Errorf("a pilot in %s used %d lanes: %v", region, lanes, err)
		}
	}

	kept := (folder{dir: n.Dir + "/checkpoints"}).path(jobOf(saver), Version{1, 1, files.Parcel(t).Hash})
	r.check(os.Truncate(kept, 12*limit))
	if _, err := load("r1"); !errors.Is(err, ErrNone) {
		t.Errorf("a copy that ends early gave %v", err)
	}
}
