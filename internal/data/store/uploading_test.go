package store

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/waittest"
)

// The second store has its copy and surveys it, all while the first is still syncing.
func TestASurveyMakesNoCopyOfWhatIsBeingUploaded(t *testing.T) {
	t.Parallel()
	var slow atomic.Pointer[string]
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	g := newGridOn(t, &api.Settings{LeaseS: 3600}, anyAddress, Config{Sync: func(f *os.File) error {
		if dir := slow.Load(); dir != nil && strings.HasPrefix(f.Name(), *dir) && strings.Contains(f.Name(), "packs") {
			<-released
		}
		return f.Sync()
	}}, "s0", "s0", "s1")
	defer release()
	first, third := g.stores[0], g.stores[1]
	var object string
	for job := 0; object == "" || placement.Order(g.Directory(), placement.Centre, object)[0].GetName() != first.Name; job++ {
		object = fmt.Sprintf("task/1/%d/1/", job)
	}
	slow.Store(new(first.Dir))
	p, uploaded := output(object).Parcel(t), make(chan error, 1)
	go func() {
		_, err := g.put(object, p)
		uploaded <- err
	}()
	stored := &api.Stored{Object: object, ManifestHash: p.Hash[:]}
	waittest.Until(t, "the second store has it", func() bool { return len(g.holders(stored)) > 0 })
	third.stop()
	g.start(third)
	waittest.Until(t, "the surveys", g.surveyed)
	release()
	check(t, <-uploaded)
	if n := len(g.holders(stored)); n != 2 {
		t.Errorf("it is on %d stores", n)
	}
}

func TestNoRepairRunsOnAViewThatLacksAStore(t *testing.T) {
	t.Parallel()
	g := newGridOn(t, &api.Settings{LeaseS: 3600}, anyAddress, Config{}, "s0", "s0", "s1")
	s := &server{Node: g.stores[0].Node, client: g.client, asked: prometheus.NewCounter(prometheus.CounterOpts{Name: "asked"})}
	v := &view{peers: map[string]peerView{g.stores[1].Name: {}}}
	if err := (repair{server: s, view: v}).batch(t.Context(), nil, nil); !errors.Is(err, errPeerChanged) {
		t.Errorf("with one of two peers: %v", err)
	}
	v.peers[g.stores[2].Name] = peerView{}
	check(t, repair{server: s, view: v}.batch(t.Context(), nil, nil))
}

// An upload stalls on one store, and its repeat commits on the two others. One of those then loses its disk.
func TestAnUploadThatIsStuckHoldsUpNoRepair(t *testing.T) {
	t.Parallel()
	var stuck atomic.Pointer[string]
	var stalled atomic.Bool
	g := newGrid(t, Config{Sync: func(f *os.File) error {
		if dir := stuck.Load(); dir != nil && strings.HasPrefix(f.Name(), *dir) && strings.Contains(f.Name(), "incoming") && !stalled.Swap(true) {
			<-t.Context().Done()
		}
		return f.Sync()
	}, LeastPatience: time.Hour}, "s0", "s1", "s2")
	const object = "task/1/0/1/"
	p := parceltest.Files{"result": parceltest.Noise(object, 600_000)}.Parcel(t)
	send := func(to *testStore) error {
		_, err := g.raw.Fetch(t.Context(), liveness.Request{Method: http.MethodPut, Address: to.Address, Token: g.capability(&api.Claims{WriteObject: object}),
			Path: storeclient.ObjectPath + storeclient.Query(object, p.Hash), Body: p.Open(), Size: p.Size}, time.Hour)
		return err
	}
	last := placement.Order(g.Directory(), placement.Centre, object)[2].GetName()
	first := g.stores[slices.IndexFunc(g.stores, func(s *testStore) bool { return s.Name == last })]
	stuck.Store(new(first.Dir))
	go func() { _ = send(first) }()
	waittest.Until(t, "it stalls", stalled.Load)
	stored, err := g.put(object, p)
	check(t, err)
	lost := g.holders(stored)[0]
	g.wipe(lost)
	g.start(lost)
	g.awaitSites(2, []*api.Stored{stored})
}
