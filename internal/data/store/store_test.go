package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/parcel/parceltest"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/waittest"
)

func TestAnUploadIsAtTwoSitesWhenItReturns(t *testing.T) {
	t.Parallel()
	// This holds while all stores are up. A store whose disk stalls for a twentieth of a lease is rightly passed over.
	g := newGridOn(t, &api.Settings{LeaseS: 3600}, anyAddress, Config{}, "s0", "s0", "s1")
	all := g.putMany(1, 60)
	for _, stored := range all {
		if h := g.holders(stored); len(h) != 2 || h[0].Site == h[1].Site {
			var names []string
			for _, holder := range h {
				names = append(names, holder.Name+" at "+holder.Site)
			}
			t.Fatalf("%s has %d receipts, and is on %q", stored.Object, len(stored.Receipts), names)
		}
	}
	g.mustRead(all)
	var result bytes.Buffer
	check(t, g.client.Read(t.Context(), g.reader(), all[0], "result", &result))
	if !bytes.Equal(result.Bytes(), output(all[0].Object)["result"]) {
		t.Error("Read gave other bytes")
	}
	if err := g.client.Read(t.Context(), g.reader(), all[0], "absent", io.Discard); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("reading a name that is not there: %v", err)
	}
}

func TestCapabilitiesAllowOnlyWhatTheyName(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{}, "s0", "s1", "s2")
	stored, other := g.putMany(1, 1)[0], output("other").Parcel(t)
	const next = "task/1/1/1/"
	for name, c := range map[string]struct {
		token, object string
		want          error
	}{
		"no token":        {"", next, storeclient.ErrRefused},
		"expired":         {g.capability(&api.Claims{WriteObject: next, ExpiresMs: 1}), next, storeclient.ErrRefused},
		"a reader's":      {g.reader(), next, storeclient.ErrRefused},
		"a receipt":       {stored.Receipts[0], next, storeclient.ErrRefused},
		"another object":  {g.capability(&api.Claims{WriteObject: "task/1/1/2/"}), next, storeclient.ErrRefused},
		"past its size":   {g.capability(&api.Claims{WriteObject: next, MaxBytes: 999}), next, storeclient.ErrTooLarge},
		"written already": {g.capability(&api.Claims{WriteObject: stored.Object}), stored.Object, storeclient.ErrRefused},
	} {
		if _, err := g.client.Put(t.Context(), c.token, c.object, other); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
	for _, claims := range []*api.Claims{{}, {ReadPrefix: "task/2/"}} {
		if _, err := g.client.Manifest(t.Context(), g.capability(claims), stored); !errors.Is(err, storeclient.ErrRefused) {
			t.Errorf("reading with %v: %v", claims, err)
		}
	}
	_, err := g.raw.Fetch(t.Context(), liveness.Request{Method: http.MethodPost, Address: g.stores[0].Address, Path: storeclient.HoldsPath, Token: g.reader()}, time.Minute)
	if liveness.Status(err) != http.StatusForbidden {
		t.Errorf("a capability on the stores' own route: %v", err)
	}
	g.mustRead([]*api.Stored{stored})
}

// load uploads from several goroutines. next returns all that was acknowledged, once there are 20 more.
func (g *grid) load() (next func() []*api.Stored, stop func() []*api.Stored) {
	var mu sync.Mutex
	var acked []*api.Stored
	var jobs atomic.Int64
	var wg sync.WaitGroup
	ctx, cancel := context.WithCancel(g.t.Context())
	for range 4 {
		wg.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(40 * time.Millisecond) {
				object := fmt.Sprintf("task/9/%d/1/", jobs.Add(1))
				stored, err := g.put(object, output(object).Parcel(g.t))
				if err != nil {
					g.t.Errorf("an upload failed with two stores up: %v", err)
					return
				}
				mu.Lock()
				acked = append(acked, stored)
				mu.Unlock()
			}
		})
	}
	sofar := func() []*api.Stored {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(acked)
	}
	next = func() []*api.Stored {
		want := len(sofar()) + 20
		waittest.Until(g.t, "uploads to go on", func() bool { return len(sofar()) >= want })
		return sofar()
	}
	return next, func() []*api.Stored { cancel(); wg.Wait(); return sofar() }
}

func TestEveryDiskCanBeWipedOrRolledBackInTurnUnderLoad(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{}, "s0", "s1", "s2")
	next, stop := g.load()
	defer stop()
	for _, s := range g.stores {
		next()
		s.stop()
		old := t.TempDir()
		check(t, os.CopyFS(old, os.DirFS(s.Dir)))
		g.start(s)

		next()
		g.wipe(s)
		check(t, os.CopyFS(s.Dir, os.DirFS(old)))
		g.start(s)
		g.awaitSites(2, next())

		g.wipe(s)
		next()
		g.start(s)
		g.awaitSites(2, next())
	}
	g.mustRead(stop())
}

func TestALostSiteIsRepairedAroundAndThenBackTo(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{}, "s0", "s0", "s1")
	all := g.putMany(1, 60)
	g.wipe(g.stores[2])
	g.mustRead(all)
	g.awaitSites(1, all)
	g.start(g.stores[2])
	g.awaitSites(2, all)
	g.wipe(g.stores[0])
	g.wipe(g.stores[1])
	g.mustRead(all)
	waittest.Until(t, "the single copies to be reported", func() bool { return g.Status(g.stores[2].Name).GetSingleCopies() == 60 })
}

func TestAFrozenStoreStopsNeitherUploadsNorReads(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{}, "s0", "s1", "s2")
	all := g.putMany(1, 20)
	g.stores[0].frozen.Lock()
	defer g.stores[0].frozen.Unlock()
	g.mustRead(append(all, g.putMany(2, 40)...))
}

func TestBadCopiesAreNeverReturnedAndAreReplaced(t *testing.T) {
	t.Parallel()
	for name, cfg := range map[string]Config{"found by a reader": {ScrubRate: 1}, "found by the scrub": {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newGrid(t, cfg, "s0", "s1", "s2")
			all := g.putMany(1, 40)
			for _, stored := range all {
				first := placement.Order(g.Directory(), placement.Centre, stored.Object)[0].Name
				s := g.stores[slices.IndexFunc(g.stores, func(s *testStore) bool { return s.Name == first })]
				if !parceltest.Flip(t, s.Dir, output(stored.Object)["result"]) {
					t.Fatal("found nothing to damage")
				}
			}
			if cfg.ScrubRate == 1 {
				g.mustRead(all)
			}
			g.awaitSites(2, all)
		})
	}
}

func TestAnObjectWithNoGoodCopyIsReportedUntilItIsDeleted(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{}, "s0", "s1", "s2")
	victim := g.putMany(1, 3)[1]
	reported := func() bool {
		return slices.ContainsFunc(g.stores, func(s *testStore) bool {
			return strings.Contains(fmt.Sprint(g.Status(s.Name).GetProblems()), victim.Object)
		})
	}
	// While one holder is down, the other may make a copy on the third store. So the copies are counted once all have stopped.
	for _, s := range g.stores {
		s.stop()
	}
	holders := slices.DeleteFunc(slices.Clone(g.stores), func(s *testStore) bool {
		return !parceltest.Flip(t, s.Dir, output(victim.Object)["result"])
	})
	if len(holders) < 2 {
		t.Fatalf("found %d copies to damage", len(holders))
	}
	for _, s := range g.stores {
		g.start(s)
	}
	waittest.Until(t, "the report", reported)
	for _, s := range holders {
		s.stop()
		g.start(s)
	}
	began := time.Now()
	waittest.Until(t, "a report from after the restarts", func() bool { return time.Since(began) > 2*g.Directory().Lease() && reported() })
	g.logTombstone(victim.Object)
	waittest.Until(t, "the report to end", func() bool { return !reported() })
}

// undelivered is a leader that has left no object to a destination.
type undelivered struct {
	api.UnimplementedOutputsHandler
}

func (undelivered) Whereabouts(context.Context, *api.WhereaboutsRequest) (*api.WhereaboutsResponse, error) {
	return new(api.WhereaboutsResponse), nil
}

func TestOnlyATombstoneDeletesAndNothingBringsBack(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{}, "s0", "s1", "s2")
	path, outputs := api.NewOutputsHandler(undelivered{})
	g.Matchmaker.Handle(path, outputs, auth.Control, api.Role_ROLE_STORE)
	doomed, kept := g.putMany(1, 20), g.putMany(12, 20)
	away := g.stores[0]
	away.stop()
	g.logTombstone(api.TaskObjects(1))
	awaitGone := func() {
		for _, stored := range doomed {
			waittest.Until(t, "the deletion of "+stored.Object, func() bool { return len(g.holders(stored)) == 0 })
		}
	}
	awaitGone()
	g.start(away)
	g.awaitSites(2, kept)
	awaitGone()
	if _, err := g.put("task/1/99/1/", output("late").Parcel(t)); !errors.Is(err, storeclient.ErrGone) {
		t.Errorf("an upload under a tombstone: %v", err)
	}
	if _, err := g.client.Manifest(t.Context(), g.reader(), doomed[0]); !errors.Is(err, storeclient.ErrGone) {
		t.Errorf("reading a deleted object: %v", err)
	}
	g.mustRead(kept)
}

func TestFullStoresSaySoAndUploadsWaitForRoom(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{Capacity: 1 << 20}, "s0", "s1")
	_, err := g.put("task/1/0/1/", parceltest.Files{"f": parceltest.Noise("", 1_000_000)}.Parcel(t))
	check(t, err)
	done := make(chan error)
	go func() {
		_, err := g.put("task/2/0/1/", parceltest.Files{"f": parceltest.Noise("", 700_000)}.Parcel(t))
		done <- err
	}()
	waittest.Until(t, "both to be full", func() bool { return g.Status(g.stores[0].Name).GetFull() && g.Status(g.stores[1].Name).GetFull() })
	g.logTombstone(api.TaskObjects(1))
	check(t, <-done)
	waittest.Until(t, "both to have room", func() bool { return !g.Status(g.stores[0].Name).GetFull() && !g.Status(g.stores[1].Name).GetFull() })
}

func TestADrainedStoreCanBeRemoved(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{}, "s0", "s1", "s2")
	all, leaving := g.putMany(1, 40), g.stores[1]
	_, err := g.Registry.SetNodeState(t.Context(),
		&api.SetNodeStateRequest{Name: leaving.Name, State: api.SetNodeStateRequest_STATE_DRAINING})
	check(t, err)
	g.Settle(g.stores[0].Node, g.stores[1].Node, g.stores[2].Node)
	g.awaitSites(2, all)
	for _, stored := range all {
		waittest.Until(t, "two copies elsewhere", func() bool {
			h := g.holders(stored)
			return slices.Contains(h, g.stores[0]) && slices.Contains(h, g.stores[2])
		})
	}
	waittest.Until(t, "the drain to be reported", func() bool { return g.Status(leaving.Name).GetSingleCopies() == 0 })
}

func TestMembersAreServedAsProvedBlocks(t *testing.T) {
	t.Parallel()
	g := newGrid(t, Config{ScrubRate: 1}, "s0", "s1")
	data := parceltest.Noise("bundle", 5*content.BlockSize+17)
	p := parceltest.Files{"a": []byte("first"), "bundle.tar": data}.Parcel(t)
	_, err := g.put("upload/1/", p)
	check(t, err)
	entry := &api.File{Id: 7, Object: "upload/1/", Path: "bundle.tar", Size: int64(len(data)), Hash: p.Files[1].Hash[:]}
	client := &http.Client{Transport: g.Matchmaker.Dialer.Bulk(api.Role_ROLE_STORE)}
	defer client.CloseIdleConnections()
	fetch := func(s *testStore) (got []byte, err error) {
		f, err := content.NewFetch(g.Granted(entry), g.Matchmaker.Keys.Sign(auth.Data, &api.Claims{Role: api.Role_ROLE_CACHE}))
		check(t, err)
		f.Address, f.First, f.Count, f.Patience = s.Address, 2, 4, time.Minute
		err = f.Do(t.Context(), client, func(_ content.File, b content.Block) error {
			got = append(got, b.Data...)
			return nil
		})
		return got, err
	}
	for _, s := range g.stores {
		if got, err := fetch(s); err != nil || !bytes.Equal(got, data[2*content.BlockSize:]) {
			t.Fatalf("%s gave %d bytes: %v", s.Name, len(got), err)
		}
	}
	g.stores[1].stop()
	parceltest.Flip(t, g.stores[0].Dir, data)
	if _, err := fetch(g.stores[0]); !errors.Is(err, content.ErrUnavailable) {
		t.Fatalf("a damaged member gave %v", err)
	}
}

// BenchmarkUpload is the whole path: TLS, two stores and both their fsyncs.
func BenchmarkUpload(b *testing.B) {
	for _, c := range []struct{ size, clients, copies int }{{200, 1, 2}, {200, 128, 2}, {32 << 10, 128, 2}, {32 << 10, 128, 3}, {64 << 20, 4, 2}, {64 << 20, 4, 3}} {
		b.Run(fmt.Sprintf("bytes=%d/clients=%d/copies=%d", c.size, c.clients, c.copies), func(b *testing.B) {
			g := newGridOn(b, &api.Settings{LeaseS: 60, Copies: uint32(c.copies)}, anyAddress, Config{}, "s0", "s1", "s2")
			waittest.Until(b, "the first surveys", g.surveyed)
			files := []parcel.Source{parcel.Bytes("result", parceltest.Noise("", c.size))}
			var jobs atomic.Int64
			var wg sync.WaitGroup
			b.SetBytes(int64(c.size))
			b.ResetTimer()
			for range c.clients {
				wg.Go(func() {
					for job := jobs.Add(1); job <= int64(b.N); job = jobs.Add(1) {
						p, _ := parcel.New(files, nil)
						if _, err := g.put(fmt.Sprintf("task/1/%d/1/", job), p); err != nil {
							b.Error(err)
						}
					}
				})
			}
			wg.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "objects/s")
		})
	}
}

func TestAStoreDoesNotGetNearlyFullWhileOthersHaveRoom(t *testing.T) {
	t.Parallel()
	g := newGridOn(t, &api.Settings{LeaseS: 60}, anyAddress, Config{Capacity: 1_000_000}, "s0", "s1", "s2")
	waittest.Until(t, "the stores to meet", g.surveyed)
	// All of these would go to the first store by choice, and together take 98% of it.
	for job, stored := 0, 0; stored < 10; job++ {
		object := fmt.Sprintf("task/1/%d/1/", job)
		if placement.Order(g.Directory(), placement.Centre, object)[0].Name == g.stores[0].Name {
			_, err := g.put(object, parceltest.Files{"f": parceltest.Noise(object, 98_000)}.Parcel(t))
			check(t, err)
			stored++
		}
	}
	for name, answer := range g.client.Holds(t.Context(), g.stores[0].Token(auth.Store), g.Directory().Servers(api.Role_ROLE_STORE, ""), nil) {
		if used := answer.Standing.Status.UsedBytes; used > 900_000 {
			t.Errorf("%s holds %d bytes", name, used)
		}
	}
}
