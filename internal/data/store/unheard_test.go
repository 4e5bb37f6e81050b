package store

import (
	"errors"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/liveness"
)

// deafOnce loses the answer to its first request.
type deafOnce struct {
	http.RoundTripper
	calls atomic.Int32
}

func (d *deafOnce) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := d.RoundTripper.RoundTrip(r)
	if d.calls.Add(1) > 1 || err != nil {
		return resp, err
	}
	_, err = io.Copy(io.Discard, resp.Body)
	return nil, errors.Join(errors.New("the answer was lost"), err, resp.Body.Close())
}

// withDeafStore stops a store that has an object, and returns a server of its disk that runs no loop.
func withDeafStore(t *testing.T) (repair, packs.ID, *deafOnce) {
	g := newGrid(t, patient(Config{}), "s0", "s1", "s2")
	stored := g.putMany(1, 1)[0]
	holder, link := g.holders(stored)[0], &deafOnce{RoundTripper: g.connections.Transport}
	holder.stop()
	client := &http.Client{Transport: link}
	s := &server{Node: holder.Node, sentBytes: prometheus.NewCounter(prometheus.CounterOpts{Name: "sent"}), cfg: g.cfg, peers: liveness.NewClient(client), client: storeclient.New(client, g.Directory)}
	s.client.LeastPatience = g.cfg.LeastPatience
	s.racer, s.repairs = storeclient.NewRacer(s.peers, s.patience), prometheus.NewCounter(prometheus.CounterOpts{Name: "repairs"})
	var err error
	s.disk, err = packs.Open(packs.Config{Dir: filepath.Join(s.Dir, "objects"), Log: s.Log})
	check(t, err)
	t.Cleanup(func() { check(t, s.disk.Close()) })
	v := &view{policy: placement.Of(g.Directory()), others: s.partners(""), up: slices.Clone(s.partners(""))}
	s.view.Store(v)
	return repair{server: s, view: v}, packs.ID{Key: stored.Object, Hash: parcel.HashFrom(stored.ManifestHash)}, link
}

// Bug 4980.
func TestACopyThatGotNoAnswerIsCountedLater(t *testing.T) {
	t.Parallel()
	r, id, _ := withDeafStore(t)
	if left := r.mend(t.Context(), id, []*api.Node{r.self()}); left == nil || left.lack != nothingYet {
		t.Errorf("three stores have it, and what is left to do is %+v", left)
	}
	if left := r.mend(t.Context(), id, []*api.Node{r.self()}); left != nil {
		t.Errorf("after a copy that was answered, what is left to do is %+v", left)
	}
}

func TestAStoreIsToldOfItsSurplusUntilItHasHeard(t *testing.T) {
	t.Parallel()
	r, _, link := withDeafStore(t)
	r.surplusOn.Store(r.view.up[0].GetName(), true)
	for range 3 {
		r.tellSurplus(t.Context(), r.view)
	}
	if link.calls.Load() != 2 {
		t.Errorf("it was told %d times, and the first answer was lost", link.calls.Load())
	}
}
