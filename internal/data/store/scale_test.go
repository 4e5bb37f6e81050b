package store

import (
	"bytes"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/waittest"
)

var objects = flag.Int("objects", 100_000, "for BenchmarkRepair") //nolint:gochecknoglobals // a flag

// questions is how often the stores have asked each other about an object since they started.
func (g *grid) questions() (total float64) {
	for _, s := range g.stores {
		families, err := s.Metrics.Gather()
		check(g.t, err)
		for _, f := range families {
			if f.GetName() == "tess_store_repair_questions_total" {
				total += f.GetMetric()[0].GetCounter().GetValue()
			}
		}
	}
	return total
}

// surveyed reports whether each store has counted its copies on the others as they are.
func (g *grid) surveyed() bool {
	stores := g.Directory().Servers(api.Role_ROLE_STORE, "")
	answers := g.client.Holds(g.t.Context(), g.stores[0].Token(auth.Store), stores, nil)
	for name, answer := range answers {
		for other, theirs := range answers {
			if other != name && answer.Standing.Surveyed[other] != theirs.Generation {
				return false
			}
		}
	}
	return len(answers) == len(stores)
}

// singleCopy uploads an object to the first store while the others are frozen.
func (g *grid) singleCopy(object string) *api.Stored {
	for _, s := range g.stores[1:] {
		s.frozen.Lock()
		defer s.frozen.Unlock()
	}
	p := output(object).Parcel(g.t)
	_, err := g.raw.Fetch(g.t.Context(), liveness.Request{Method: http.MethodPut, Address: g.stores[0].Address, Body: p.Open(), Size: p.Size,
		Path: storeclient.ObjectPath + storeclient.Query(object, p.Hash), Token: g.capability(&api.Claims{WriteObject: object})}, time.Minute)
	if liveness.Status(err) != http.StatusServiceUnavailable {
		g.t.Fatalf("an upload with one store up: %v", err)
	}
	return &api.Stored{Object: object, ManifestHash: p.Hash[:]}
}

func TestRepairAsksOnlyAboutWhatHasChanged(t *testing.T) {
	t.Parallel()
	g := newGridOn(t, &api.Settings{LeaseS: 60}, anyAddress, Config{ScrubRate: 1}, "s0", "s1", "s2")
	waittest.Until(t, "the first surveys", g.surveyed)
	all := g.putMany(1, 200)
	before := g.questions()
	victim := all[7]
	parceltest.Flip(t, g.holders(victim)[0].Dir, output(victim.Object)["result"])
	for _, s := range g.stores {
		_, _ = g.raw.Fetch(t.Context(), liveness.Request{Method: http.MethodPost, Address: s.Address, Token: g.reader(),
			Path: storeclient.SuspectPath + storeclient.Query(victim.Object, [32]byte(victim.ManifestHash))}, time.Minute) // two refuse
	}
	g.awaitSites(2, all[7:8])
	waittest.Until(t, "the stores to settle", g.surveyed)
	if asked := g.questions() - before; asked == 0 || asked >= float64(len(all)) {
		t.Errorf("one bad copy among %d objects took %v questions", len(all), asked)
	}
}

// BenchmarkRepair starts three stores that hold two copies of many objects. Its lease is 2 s, so 60 leases stand for an hour.
func BenchmarkRepair(b *testing.B) {
	const lease = 2 * time.Second
	g := newGridOn(b, &api.Settings{LeaseS: lease.Seconds()}, anyAddress, Config{}, "s0", "s1", "s2")
	var filling sync.WaitGroup
	for i, s := range g.stores {
		s.stop()
		filling.Go(func() { fillDisk(b, s, func(n int) bool { return n%3 != i }) })
	}
	filling.Wait()
	mend := func(object string) float64 {
		stored, began := g.singleCopy(object), time.Now()
		g.awaitSites(2, []*api.Stored{stored})
		return time.Since(began).Seconds()
	}
	for b.Loop() {
		for _, s := range g.stores {
			s.stop()
			g.start(s)
		}
		began := time.Now()
		waittest.Within(b, time.Hour, "the surveys to begin", func() bool { return g.questions() > 0 })
		b.ReportMetric(mend("task/0/1/1/"), "s-to-mend-in-survey")
		waittest.Within(b, time.Hour, "the surveys", g.surveyed)
		b.ReportMetric(time.Since(began).Seconds(), "s-to-survey")
		asked := g.questions()
		b.ReportMetric(asked, "questions-at-start")
		time.Sleep(61 * lease)
		b.ReportMetric(g.questions()-asked, "questions-in-quiet-hour")
		b.ReportMetric(mend("task/0/2/1/"), "s-to-mend")
	}
}

func fillDisk(b *testing.B, s *testStore, holds func(int) bool) {
	disk, err := packs.Open(packs.Config{Dir: filepath.Join(s.Dir, "objects"), Log: s.Log, Sync: func(*os.File) error { return nil }})
	check(b, err)
	defer disk.Close()
	p := parceltest.Files{"o": nil}.Parcel(b)
	const writers, jobs = 16, 10_000
	var wg sync.WaitGroup
	for w := range writers {
		wg.Go(func() {
			for n := w; n < *objects; n += writers {
				if holds(n) {
					check(b, disk.Put(fmt.Sprintf("task/%d/%d/1/", 1000+n/jobs, n%jobs), p.Manifest, bytes.NewReader(nil), packs.Once))
				}
			}
		})
	}
	wg.Wait()
}
