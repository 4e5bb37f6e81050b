package store

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/store/packs"
)

// Bug 4785. The object's bytes are gone, as if it had been deleted just before a crash.
func TestTheScrubWaitsForTheTombstones(t *testing.T) {
	t.Parallel()
	g := newGrid(t, patient(Config{}), "s0", "s1")
	files := parceltest.Files{"result": parceltest.Noise("result", 1000)}
	_, err := g.put("task/1/0/1/", files.Parcel(t))
	check(t, err)
	g.stores[0].stop()
	s := &server{Node: g.stores[0].Node, scrubbedBytes: prometheus.NewCounter(prometheus.CounterOpts{Name: "scrubbed"})}
	parceltest.Flip(t, s.Dir, files["result"])
	s.disk, err = packs.Open(packs.Config{Dir: filepath.Join(s.Dir, objectsFolder), Log: s.Log})
	check(t, err)
	defer s.disk.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if check(t, s.scrub(ctx)); s.erred() != "" {
		t.Error("the store reports damage")
	}
}
