package cache

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/cacheclient"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/waittest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Each kind of damage must cost exactly the blocks that it touched, however many readers meet it at once.
func TestDamagedBlocksAreFetchedAgain(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 1<<30)
	c := r.caches["c0"]
	for name, damage := range map[string]struct {
		blocks int
		do     func(stored, another []byte) []byte
	}{
		"flipped bit":      {1, func(b, _ []byte) []byte { b[len(b)/2+100] ^= 4; return b }},
		"truncated":        {12, func(b, _ []byte) []byte { return b[:len(b)/8*5+10] }},
		"never synced":     {32, func(b, _ []byte) []byte { clear(b); return b }},
		"another's blocks": {32, func(_, another []byte) []byte { return another }},
		"removed":          {32, func(_, _ []byte) []byte { return nil }},
		"swapped": {8, func(b, _ []byte) []byte {
			n := len(b) / 8
			return slices.Concat(b[n:2*n], b[:n], b[2*n:])
		}},
	} {
		f, another := r.add(8*block), r.add(8*block)
		r.read(f, another)
		waittest.Until(t, "the fetches to end", c.idle)
		path := c.segments(f)[0]
		stored, err := os.ReadFile(path)
		must(t, err)
		others, err := os.ReadFile(c.segments(another)[0])
		must(t, err)
		stored = damage.do(stored, others)
		if stored == nil {
			must(t, os.Remove(path))
		} else {
			must(t, os.WriteFile(path, stored, 0o600))
		}
		r.crowd(20, f)()
		t.Log(name)
		r.wantSent(damage.blocks*content.BlockSize, f)
	}
}

// What a cache puts on the wire is checked here, since the client would hide a bad block by asking again.
func TestNoDamagedBlockLeavesTheCache(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 1<<30)
	c, f := r.caches["c0"], r.add(8*block)
	r.read(f)
	path := c.segments(f)[0]
	stored, err := os.ReadFile(path)
	must(t, err)
	for at := 0; at < len(stored); at += 30011 {
		stored[at] ^= 1
	}
	must(t, os.WriteFile(path, stored, 0o600))
	if err := r.once(c, f); err != nil {
		t.Fatal(err)
	}
}

// A segment that takes writes and loses them stands for a bad spot on a disk.
func TestPlaceThatKeepsFailingIsGivenUp(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 1<<30)
	c, f := r.caches["c0"], r.add(2*block)
	r.read(f)
	waittest.Until(t, "the fetches to end", c.idle)
	path := c.segments(f)[0]
	r.origins[0].answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
		if _, err := os.Stat(path); err == nil { // the fill has opened it by now, and will write to a file with no name
			err = errors.Join(os.Remove(path), os.WriteFile(path, make([]byte, 3*block), 0o600))
			if err != nil {
				return err
			}
		}
		return r.honest(ctx, req, out)
	})
	must(t, os.WriteFile(path, make([]byte, 3*block), 0o600))
	r.read(f)
	if sent := f.sent.Load(); sent > (4+2*maxVanished)*block {
		t.Errorf("a bad spot cost %d blocks", sent/block)
	}
}

// once makes a single request for all of f, with no retry.
func (r *region) once(c *testCache, f *file) error {
	return r.send(c, f, &api.ReadRequest{Input: r.Matchmaker.Keys.Input(f.entry, 0), Count: content.Blocks(f.entry.GetSize())})
}

func (r *region) send(c *testCache, f *file, req *api.ReadRequest) error {
	fetch := sealed.Fetch{Address: c.node.Address, Request: req, File: f.tree.File, Patience: c.patience()}
	w := &exact{r.t, f.data}
	return c.peers.Do(r.t.Context(), fetch, func(b sealed.Batch) error {
		_, err := w.Write(b.Data)
		return err
	})
}

// lies sends good proofs with wrong data.
func (r *region) lies(ctx context.Context, req content.Request, out *content.Sender) error {
	found, _ := r.files.Load(req.File)
	f := found.(*file)
	if err := out.Begin(f.tree.File); err != nil {
		return err
	}
	return out.Block(content.Block{Index: req.First, Proof: make([]byte, content.ProofLen(f.tree.Size)), Data: make([]byte, content.BlockLen(f.tree.Size, req.First))})
}

func stalls(ctx context.Context, _ content.Request, _ *content.Sender) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestSecondOriginStandsIn(t *testing.T) {
	for name, fail := range map[string]func(*region, *origin){
		"down":   func(_ *region, o *origin) { o.stop() },
		"lies":   func(r *region, o *origin) { o.answer(r.lies) },
		"stalls": func(_ *region, o *origin) { o.answer(stalls) },
		"lacks the file": func(_ *region, o *origin) {
			o.answer(func(context.Context, content.Request, *content.Sender) error { return content.ErrUnavailable })
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, shortLease, 2, 1, 64<<20)
			fail(r, r.origins[0])
			var waits []func()
			var files []*file
			for range 8 {
				files = append(files, r.add(5*block))
				waits = append(waits, r.crowd(5, files[len(files)-1]))
			}
			for _, wait := range waits {
				wait()
			}
			r.wantSent(0, files...)
		})
	}
}

func TestReadersWaitOutTheOnlyOrigin(t *testing.T) {
	r := newRegion(t, longLease, 1, 2, 64<<20)
	f := r.add(20 * block)
	var asked atomic.Int32
	r.origins[0].answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
		switch n := asked.Add(1); {
		case n > 30:
			return r.honest(ctx, req, out)
		case n%3 == 0:
			return r.lies(ctx, req, out)
		default:
			return errors.New("the archive is not mounted")
		}
	})
	r.crowd(50, f)()
	r.wantSent(0, f)
	if len(r.owners(f)[1].segments(f)) > 0 {
		t.Error("trouble at the origin made a second cache copy the file")
	}
}

// trickle lets out one large TLS record a few bytes at a time, over more than twice a cache's patience.
type trickle struct {
	net.Conn
	done bool
}

func (c *trickle) Write(p []byte) (written int, err error) {
	if c.done || len(p) < 8192 {
		return c.Conn.Write(p)
	}
	c.done = true
	for piece := range slices.Chunk(p, len(p)/25) {
		time.Sleep(minOriginPatience / 10)
		n, err := c.Conn.Write(piece)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func TestSlowTransferIsNeverBroken(t *testing.T) {
	r := newRegion(t, shortLease, 1, 1, 64<<20)
	r.origins[0].trickle.Store(true)
	f := r.add(block)
	r.read(f)
	r.wantSent(0, f)
}

func TestBrokenTransferResumes(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 1<<30)
	r.read(r.add(400 * block)) // so that runs are long
	f := r.add(12 * block)
	r.origins[0].answer(func(_ context.Context, req content.Request, out *content.Sender) error {
		f.sent.Add(block)
		return out.Send(f.tree, bytes.NewReader(f.data[req.First*content.BlockSize:][:block]))
	})
	r.crowd(10, f)()
	r.wantSent(0, f)
}

func TestReadFailsWithTheReasonWhenNoOriginCanSupply(t *testing.T) {
	r := newRegion(t, shortLease, 2, 2, 64<<20)
	missing, wrong := r.add(block), r.add(block)
	r.files.Delete(missing.entry.GetId())
	for _, c := range r.caches {
		err := r.try(t.Context(), r.clientOfOnly(c), missing, 0, block)
		if !errors.Is(err, content.ErrUnavailable) || !strings.Contains(err.Error(), "origin o1: no such file") {
			t.Errorf("missing file: %v", err)
		}
	}
	r.origins[0].answer(r.lies)
	r.origins[1].answer(r.lies)
	if err := r.try(t.Context(), r.client, wrong, 0, block); !errors.Is(err, content.ErrUnavailable) || !strings.Contains(err.Error(), "does not match") {
		t.Errorf("lying origins: %v", err)
	}
}

// Before the catalogue has a hash, an origin's word is all there is. The catalogue's hash overrules it.
func TestCatalogueHashReplacesAWrongCopy(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 64<<20)
	f := r.add(3 * block)
	forged := makeFile(f.entry.GetId(), 999, 3*block)
	forged.entry.Hash = nil
	r.files.Store(f.entry.GetId(), forged)
	r.read(forged)
	r.files.Store(f.entry.GetId(), f)
	r.read(f)
	r.wantSent(0, f)
}

func TestNextCacheTakesOver(t *testing.T) {
	for name, fail := range map[string]func(*testing.T, *testCache){
		"dies":    func(_ *testing.T, c *testCache) { c.stop() },
		"freezes": func(t *testing.T, c *testCache) { c.frozen.Lock(); t.Cleanup(c.frozen.Unlock) },
		"loses its disk": func(t *testing.T, c *testCache) {
			segments := filepath.Join(c.node.Dir, "segments")
			must(t, os.RemoveAll(segments))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, shortLease, 1, 3, 64<<20)
			f := r.add(30 * block)
			owners := r.owners(f)
			r.read(f)
			waittest.Until(t, "the fetches to end", owners[0].idle)
			fail(t, owners[0])
			var readers sync.WaitGroup
			readers.Go(r.crowd(30, f))
			readers.Go(func() { r.readWith(r.clientOfOnly(owners[2]), f) })
			readers.Wait()
			r.wantSent(30*block, f)
		})
	}
}

func TestOwnerDiesInMidFill(t *testing.T) {
	r := newRegion(t, shortLease, 1, 2, 64<<20)
	f := r.add(60 * block)
	owner := r.owners(f)[0]
	halfway, dead := make(chan struct{}), make(chan struct{})
	reached := sync.OnceFunc(func() { close(halfway) })
	r.origins[0].answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
		if auth.Caller(ctx).GetName() == owner.node.Name && req.First+req.Count > 30*content.WideBlocks {
			reached()
			<-dead
			return errors.New("too late")
		}
		return r.honest(ctx, req, out)
	})
	wait := r.crowd(30, f)
	<-halfway
	owner.stop()
	close(dead)
	wait()
	if sent := f.sent.Load(); sent > 90*block {
		t.Errorf("origins sent %d blocks: more than the file and the half that was lost", sent/block)
	}
}

func TestShortAbsenceCostsNoFetch(t *testing.T) {
	r := newRegion(t, longLease, 1, 2, 64<<20)
	f := r.add(30 * block)
	owners := r.owners(f)
	r.read(f)
	owners[0].stop()
	wait := r.crowd(10, f)
	waittest.Until(t, "readers to reach the second cache", func() bool { return !owners[1].idle() })
	r.restart(owners[0])
	wait()
	r.wantSent(0, f)
}

func TestReadEndsWhenTheCachesAreGoneButNotWhileAnOriginIs(t *testing.T) {
	r := newRegion(t, shortLease, 1, 2, 64<<20)
	r.client.GiveUp = 50 * time.Millisecond
	f, began := r.add(block), time.Now()
	r.origins[0].answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
		if time.Since(began) < 20*r.client.GiveUp {
			return errors.New("the archive is not mounted")
		}
		return r.honest(ctx, req, out)
	})
	r.read(f)
	for _, c := range r.caches {
		c.stop()
	}
	if err := r.try(t.Context(), r.client, f, 0, block); !errors.Is(err, cacheclient.ErrUnreachable) || content.Permanent(err) {
		t.Errorf("with no cache left: %v", err)
	}
}

func TestNewOwnerAsksTheOldOne(t *testing.T) {
	r := newRegion(t, longLease, 1, 2, 64<<20)
	var files []*file
	for range 30 {
		files = append(files, r.add(3*block))
	}
	r.read(files...)
	added := r.startCache(&api.Node{Name: "added", CapacityBytes: 64 << 20}, "")
	r.settle()
	r.read(files...)
	r.wantSent(0, files...)
	if !slices.ContainsFunc(files, func(f *file) bool { return len(added.segments(f)) > 0 }) {
		t.Error("the new cache owns nothing")
	}
}

// One cache hears of a change that the matchmaker tells no other, while readers ask caches at random.
func TestCachesThatDisagreeOnMembers(t *testing.T) {
	r := newRegion(t, longLease, 1, 3, 64<<20)
	newer := proto.CloneOf(r.Directory())
	newer.Epoch += 100
	newer.Node("c1").Draining = true
	newer.Node("c2").CapacityBytes *= 3
	r.caches["c0"].members.adopt(newer)
	var readers sync.WaitGroup
	var files []*file
	for range 20 {
		files = append(files, r.add(4*block))
	}
	for _, c := range r.caches {
		client := r.clientOfOnly(c)
		for _, f := range files {
			readers.Go(func() { r.readWith(client, f) })
		}
	}
	readers.Wait()
	for _, f := range files {
		if sent := f.sent.Load(); sent > 2*f.entry.GetSize() {
			t.Errorf("%s: %d bytes sent, over once more for one change of owner", f.entry.GetPath(), sent)
		}
	}
	for _, c := range r.caches {
		waittest.Until(t, "the newer list to spread", func() bool { return c.members.current().list.GetEpoch() == newer.GetEpoch() })
	}
	f := r.add(4 * block)
	for _, c := range r.caches {
		r.readWith(r.clientOfOnly(c), f)
	}
	r.wantSent(0, f)
}

// On a busy link a run waits long for its turn. The owner, back meanwhile, fetches the same blocks for its own readers.
func TestAStandInHandsItsQueuedRunsBackToTheOwner(t *testing.T) {
	r := newRegion(t, shortLease, 1, 2, 64<<20)
	f := r.add(8 * block)
	owner, standIn := r.owners(f)[0], r.owners(f)[1]
	full := &ticket{urgent: true}
	_, err := standIn.link.enter(t.Context(), full, "another", maxWindow)
	must(t, err)
	owner.stop()
	var reader sync.WaitGroup
	reader.Go(func() { r.readWith(r.clientOfOnly(standIn), f) })
	waittest.Until(t, "the stand-in's run to queue", func() bool {
		standIn.link.mu.Lock()
		defer standIn.link.mu.Unlock()
		return len(standIn.link.urgent.waiting) > 0
	})
	owner = r.restart(owner)
	r.settle()
	waittest.Until(t, "the stand-in to hear the owner", func() bool {
		other, _ := standIn.members.around(f.entry.GetId())
		return other != nil
	})
	r.readWith(r.clientOfOnly(owner), f)
	standIn.link.leave(full)
	reader.Wait()
	r.wantSent(0, f)
}

func TestAnOriginIsWaitedForWhileItTellsOfSteps(t *testing.T) {
	t.Parallel()
	for name, hangs := range map[string]bool{"to the end": false, "and gone round when they stop": true} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, shortLease, 2, 1, 64<<20)
			var mirrorAsked atomic.Bool
			r.origins[1].answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
				mirrorAsked.Store(true)
				return r.honest(ctx, req, out)
			})
			r.origins[0].answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
				began, hashing := time.Now(), (stalledAfter+1)*minOriginPatience
				if hangs {
					out.Awaits(func() int64 { return int64(min(time.Since(began), time.Second)) })
					return stalls(ctx, req, out)
				}
				out.Awaits(func() int64 { return int64(time.Since(began)) })
				time.Sleep(hashing)
				return r.honest(ctx, req, out)
			})
			if r.read(r.from(r.origins[0], block)); mirrorAsked.Load() != hangs {
				t.Errorf("the mirror was asked: %v", mirrorAsked.Load())
			}
		})
	}
}
