package cache

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/waittest"
)

func TestCrowdCostsOneFetchPerBlock(t *testing.T) {
	r := newRegion(t, longLease, 2, 3, 64<<20)
	files := []*file{r.add(0), r.add(1), r.add(block), r.add(block + 1), r.add(37*block + 99), r.add(100 * block)}
	files[4].entry.Hash = nil
	var readers sync.WaitGroup
	for i := range uint64(200) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(i, 0))
			f := files[i%uint64(len(files))]
			offset := random.IntN(len(f.data) + 1)
			if err := r.try(t.Context(), r.client, f, offset, random.IntN(len(f.data)-offset+1)); err != nil {
				t.Error(err)
			}
		})
	}
	readers.Wait()
	r.read(files...)
	r.wantSent(0, files...)
	for _, f := range files[1:] {
		for i, c := range r.owners(f) {
			if held := len(c.segments(f)) > 0; held != (i == 0) {
				t.Errorf("%s: owner number %d holds it: %t", f.entry.GetPath(), i, held)
			}
		}
	}
}

func TestSparseReadFetchesAndStoresOnlyItsBlocks(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 1<<30)
	f := r.add(300 * block)
	for _, i := range []int{290, 7, 150} {
		if err := r.try(t.Context(), r.client, f, i*block+5, 10); err != nil {
			t.Fatal(err)
		}
	}
	if sent, stored := f.sent.Load(), r.caches["c0"].onDisk(); sent != 3*content.BlockSize || stored > 11*content.BlockSize/2 { // its other files take a block and a half
		t.Errorf("three blocks cost %d bytes at the origin and %d on disk", sent, stored)
	}
	r.read(f)
	r.wantSent(0, f)
}

type misses struct {
	io.Writer
	bytes int64
}

func (m *misses) Missed(bytes int64) { m.bytes += bytes }

func TestReaderLearnsWhatItMissed(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 64<<20)
	f := r.add(10 * block)
	for _, read := range []struct{ offset, length, missed int64 }{{3*block + 1, 5, content.BlockSize}, {0, 10 * block, 10*block - content.BlockSize}, {0, 10 * block, 0}} {
		m := &misses{Writer: io.Discard}
		must(t, r.client.Copy(t.Context(), m, r.Matchmaker.Keys.Input(f.entry, 0), read.offset, read.length))
		if m.bytes != read.missed {
			t.Errorf("%+v: missed %d bytes", read, m.bytes)
		}
	}
}

func TestFetchOutlivesItsFirstReader(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 64<<20)
	f := r.add(block)
	ctx, leave := context.WithCancel(t.Context())
	left := make(chan struct{})
	r.origins[0].answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
		leave()
		<-left
		return r.honest(ctx, req, out)
	})
	if err := r.try(ctx, r.client, f, 0, block); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	close(left)
	waittest.Until(t, "the fetch to end", r.caches["c0"].idle)
	r.origins[0].stop()
	r.read(f)
	r.wantSent(0, f)
}

func TestSizeLimitHoldsUnderLoad(t *testing.T) {
	const capacity = 8 << 20
	r := newRegion(t, longLease, 1, 1, capacity)
	r.startPlanner()
	c := r.caches["c0"]
	var readers sync.WaitGroup
	for range 24 {
		f := r.add(20*block + 1000)
		readers.Go(func() { r.read(f) })
	}
	huge := r.add(3 * capacity)
	readers.Go(func() { r.read(huge) })
	readers.Wait()
	waittest.Until(t, "the fetches to end", c.idle)
	r.read(huge)
	waittest.Until(t, "the fetches to end", c.idle)
	if used := c.onDisk(); used > capacity || used < capacity*3/4 {
		t.Errorf("a full cache of %d bytes takes %d", capacity, used)
	}
}

func TestFileLargerThanTheCacheIsFetchedOnce(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 4<<20)
	r.startPlanner()
	f := r.add(20 << 20)
	r.read(f)
	r.wantSent(0, f)
}

func TestRestartKeepsBlocksAndCounts(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 64<<20)
	f := r.add(70*block + 3)
	r.read(f)
	r.caches["c0"].stop()
	c := r.restart(r.caches["c0"])
	r.read(f)
	r.wantSent(0, f)
	waittest.Until(t, "the counts", func() bool {
		return c.stats().GetOriginBytes() == f.entry.GetSize() && c.stats().GetServedBytes() == 2*f.entry.GetSize()
	})
}

func TestCapabilityReadsOnlyItsFile(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 64<<20)
	mine, other := r.add(10), r.add(10)
	r.read(mine, other)
	good := r.Matchmaker.Keys.Input(mine.entry, 0)
	rehashed := proto.CloneOf(mine.entry)
	rehashed.Hash = other.entry.GetHash()
	for name, in := range map[string]*api.Input{
		"no token":     {File: mine.entry},
		"another file": {File: other.entry, Capability: good.GetCapability()},
		"another hash": {File: rehashed, Capability: good.GetCapability()},
		"expired":      r.Matchmaker.Keys.Input(mine.entry, 1),
	} {
		if err := r.client.Copy(t.Context(), &exact{t: t}, in, 0, 10); !errors.Is(err, content.ErrDenied) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if err := r.client.Copy(t.Context(), io.Discard, good, 5, 6); !errors.Is(err, content.ErrBadRequest) {
		t.Errorf("past the end: %v", err)
	}
}

func TestOperatorsCapHoldsForTheWholeRegion(t *testing.T) {
	r := newRegion(t, longLease, 1, 3, 64<<20)
	layout := proto.CloneOf(r.Directory().GetLayout())
	layout.Regions[0].LinkBytesPerS = 40 * block
	if _, err := r.Registry.Apply(t.Context(), &api.ApplyRequest{Layout: layout}); err != nil {
		t.Fatal(err)
	}
	r.settle()
	began := time.Now()
	var waits []func()
	for range 12 {
		waits = append(waits, r.crowd(1, r.add(2*block)))
	}
	for _, wait := range waits {
		wait()
	}
	if took := time.Since(began); took < time.Second/2 {
		t.Errorf("24 blocks at 40 a second took only %v", took)
	}
}

func TestHotFileSpreadsWithoutAnotherFetch(t *testing.T) {
	r := newRegion(t, longLease, 1, 3, 64<<20)
	f := r.add(10 * block)
	owners := r.owners(f)
	r.read(f)
	for range 30 {
		for reader := range uint64(hotReaders) {
			owners[0].demand.hot(f.entry.GetId(), reader, hotBlocks)
		}
		r.readWith(r.clientOf(r.Directory), f)
	}
	r.wantSent(0, f)
	if owners[1].stats().GetServedBytes()+owners[2].stats().GetServedBytes() == 0 {
		t.Error("the owner served every reader")
	}
}

func TestHotTakesManyReadersAndManyBytes(t *testing.T) {
	var d demand
	for reader := range uint64(1000) {
		if d.hot(1, reader, 1) || d.hot(2, 7, hotBlocks) {
			t.Fatal("a crowd at a small file, or a single reader, made a file hot")
		}
	}
	if !d.hot(1, 0, hotBlocks) {
		t.Error("a crowd at a large file did not make it hot")
	}
}
