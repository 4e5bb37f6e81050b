package cache

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/cacheclient"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/waittest"
)

// loan is a region r0 of one cache, whose planner can have it copy from the caches of r1.
type loan struct {
	*region
	planner  *planner
	borrower *testCache
	lenders  []*testCache
}

func newLoan(t *testing.T, leaseS float64, lenders ...string) *loan {
	l := &loan{region: newRegion(t, leaseS, 1, 1, 64<<20)}
	l.borrower, l.planner = l.caches["c0"], l.startPlanner()
	for _, name := range lenders {
		l.lenders = append(l.lenders, l.startCache(&api.Node{Name: name, Region: "r1", CapacityBytes: 64 << 20}, ""))
	}
	l.settle()
	return l
}

// held adds a file of which r1 holds the first blocks, and forgets what that cost the origin.
func (l *loan) held(size, blocks int) *file {
	f := l.add(size)
	client := cacheclient.New(l.Matchmaker.Dialer, "r1", l.Directory)
	defer client.Close()
	must(l.t, l.try(l.t.Context(), client, f, 0, min(size, blocks*block)))
	for _, c := range l.lenders {
		waittest.Until(l.t, "the lender's fetches to end", c.idle)
	}
	f.sent.Store(0)
	return f
}

func (l *loan) order(files ...*file) {
	orders := &api.OrdersResponse{}
	for _, f := range files {
		orders.Stage = append(orders.Stage, &api.Stage{File: l.Granted(f.entry), Parts: content.AllParts, FromRegion: "r1"})
	}
	l.planner.orders <- orders
	l.planner.orders <- &api.OrdersResponse{} // taken only once the last has been obeyed
}

// staged waits for the files, and checks their bytes and that each entered the region once.
func (l *loan) staged(files ...*file) {
	l.t.Helper()
	var size int64
	for _, f := range files {
		waittest.Until(l.t, "staging", l.planner.knows(f, content.AllParts))
		size += f.entry.GetSize()
	}
	l.read(files...)
	if s := l.borrower.stats(); s.GetOriginBytes()+s.GetRegionBytes() != size {
		l.t.Errorf("%d bytes came from origins and %d from regions, for files of %d", s.GetOriginBytes(), s.GetRegionBytes(), size)
	}
}

func TestStagingFromAnotherRegionSparesTheOrigin(t *testing.T) {
	l := newLoan(t, longLease, "l0", "l1", "l2")
	files := []*file{l.held(1, 1), l.held(block, 1), l.held(3*block+1, 4), l.held(150*block+7, 151)}
	l.origins[0].stop()
	l.order(files...)
	l.crowd(20, files[3])()
	l.staged(files...)
	waittest.Until(t, "the lenders' counts", func() bool {
		var lent int64
		for _, c := range l.lenders {
			lent += c.stats().GetLentBytes()
		}
		return lent == l.borrower.stats().GetRegionBytes()
	})
}

func TestOriginSuppliesWhatTheLenderLacks(t *testing.T) {
	l := newLoan(t, longLease, "l0", "l1")
	// The last has one block, since the origin's first answer gives the hash against which later runs may borrow.
	half, cold, unhashed := l.held(40*block, 20), l.add(10*block), l.held(block, 1)
	unhashed.entry.Hash = nil
	before := l.lenders[0].stats().GetOriginBytes() + l.lenders[1].stats().GetOriginBytes()
	for _, f := range []*file{half, cold, unhashed} {
		l.order(f)
	}
	l.staged(half, cold, unhashed)
	l.wantSent(0, cold, unhashed)
	// Runs in flight together may meet the gap before an earlier one has been asked for.
	if sent := half.sent.Load(); sent < 20*block || sent == 40*block {
		t.Errorf("the origin sent %d blocks of a file of 40 whose first half another region held", sent/block)
	}
	if after := l.lenders[0].stats().GetOriginBytes() + l.lenders[1].stats().GetOriginBytes(); after != before {
		t.Errorf("the lenders fetched %d bytes for another region", after-before)
	}
}

func TestLenderThatStoodInForTheOwnerIsFound(t *testing.T) {
	l := newLoan(t, shortLease, "l0", "l1")
	owner := content.Owners(l.lastID+1, l.Directory().Servers(api.Role_ROLE_CACHE, "r1"))[0]
	l.caches[owner.GetName()].stop()
	f := l.held(20*block, 20)
	l.order(f)
	l.staged(f)
	l.wantSent(-20*block, f)
}

// tripwire calls trip, which may block, before every write once a cache has sent so many bytes.
type tripwire struct {
	net.Conn
	left *atomic.Int64
	trip func(net.Conn, []byte)
}

func (c tripwire) Write(p []byte) (int, error) {
	if c.left.Add(-int64(len(p))) < 0 {
		c.trip(c.Conn, p)
	}
	return c.Conn.Write(p)
}

// The lender fails in the middle of a file that a crowd is reading. No block may enter the region twice.
func TestOriginTakesOverFromAFailingLender(t *testing.T) {
	for name, fault := range map[string]func(*loan, *file, net.Conn, []byte){
		"dies": func(l *loan, _ *file, conn net.Conn, _ []byte) {
			conn.Close()
			go l.lenders[0].stop()
		},
		"freezes":               func(l *loan, _ *file, _ net.Conn, _ []byte) { <-l.t.Context().Done() },
		"loses its connections": func(_ *loan, _ *file, conn net.Conn, _ []byte) { conn.Close() },
		"is garbled on the way": func(_ *loan, _ *file, _ net.Conn, p []byte) { p[len(p)/2] ^= 1 },
		"has its disk damaged": func(l *loan, f *file, _ net.Conn, _ []byte) {
			for _, path := range l.lenders[0].segments(f) {
				if info, err := os.Stat(path); err == nil && info.Size() != 70*block {
					_ = os.WriteFile(path, make([]byte, 70*block), 0o600) // if it fails, so does the test
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLoan(t, shortLease, "l0")
			f, next := l.held(400*block, 400), l.held(10*block, 10)
			left := new(atomic.Int64)
			left.Store(30 * block)
			wrap := func(conn net.Conn) net.Conn {
				return tripwire{conn, left, func(conn net.Conn, p []byte) { fault(l, f, conn, p) }}
			}
			l.lenders[0].wrap.Store(&wrap)
			l.order(f, next)
			l.crowd(20, f)()
			l.staged(f, next)
			s := l.borrower.stats()
			if sent := f.sent.Load() + next.sent.Load(); f.sent.Load() == 0 || s.GetRegionBytes() == 0 || sent != s.GetOriginBytes() {
				t.Errorf("the origin sent %d bytes, of which %d arrived, and the lender %d", sent, s.GetOriginBytes(), s.GetRegionBytes())
			}
		})
	}
}

// A cache that has been tampered with is played by a server with a cache's name and certificate.
func TestLenderThatLiesOrStallsCostsOnlyTime(t *testing.T) {
	for name, answer := range map[string]func(*region) serveFunc{
		"lies":   func(r *region) serveFunc { return r.lies },
		"stalls": func(*region) serveFunc { return stalls },
		"has another file": func(*region) serveFunc {
			other := makeFile(1, 999, 20*block)
			return func(_ context.Context, _ content.Request, out *content.Sender) error {
				return out.Begin(other.tree.File)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLoan(t, shortLease)
			n := l.Join(&api.Node{Name: "l0", Role: api.Role_ROLE_CACHE, Region: "r1", CapacityBytes: 64 << 20}, "")
			var asked atomic.Int32
			n.Handle(content.Route, content.Handler(func(ctx context.Context, req content.Request, out *content.Sender) error {
				asked.Add(1)
				return answer(l.region)(ctx, req, out)
			}), auth.Data, api.Role_ROLE_CACHE)
			l.Run(n, func(ctx context.Context) error { return n.Serve(ctx) })
			l.settle()
			f, next := l.add(20*block), l.add(20*block)
			l.order(f)
			l.staged(f)
			before := asked.Load()
			l.order(next)
			l.staged(f, next)
			l.wantSent(0, f, next)
			if before == 0 || asked.Load() != before {
				t.Errorf("it was asked %d times for the first file, and %d for the next", before, asked.Load()-before)
			}
		})
	}
}

func TestRegionsOrderedToCopyFromEachOtherUseTheOrigin(t *testing.T) {
	l := newLoan(t, longLease, "l0")
	f := l.add(30 * block)
	l.lenders[0].stager.obey(&api.OrdersResponse{Stage: []*api.Stage{{File: l.Granted(f.entry), Parts: content.AllParts, FromRegion: "r0"}}})
	l.order(f)
	l.staged(f)
	if sent := f.sent.Load(); sent > 60*block {
		t.Errorf("two regions cost the origin %d blocks of a file of 30", sent/block)
	}
}

func TestOnlyCachesBorrowAndNoneCanDropACopy(t *testing.T) {
	l := newLoan(t, longLease, "l0")
	f, lender := l.held(2*block, 2), l.lenders[0]
	ask := func(entry *api.File, token string, count int64) error {
		fetch, err := content.NewFetch(l.Granted(entry), "")
		must(t, err)
		fetch.Address, fetch.Count, fetch.Patience = lender.node.Address, count*content.WideBlocks, time.Minute
		client := dial.WithToken(l.Matchmaker.Dialer.Bulk(api.Role_ROLE_CACHE), func() string { return token })
		defer client.CloseIdleConnections()
		return fetch.Do(t.Context(), client, func(content.File, content.Block) error { return nil })
	}
	token, rehashed := l.borrower.node.Token(auth.Data), proto.CloneOf(f.entry)
	rehashed.Hash = makeFile(1, 999, 1).entry.GetHash()
	if err := ask(f.entry, l.Matchmaker.Keys.Input(f.entry, 0).GetCapability(), 2); content.Status(err) != http.StatusForbidden {
		t.Errorf("with a job's capability: %v", err)
	}
	if err := ask(rehashed, token, 2); !errors.Is(err, content.ErrUnavailable) {
		t.Errorf("with another hash: %v", err)
	}
	if err := ask(f.entry, token, 3); !errors.Is(err, content.ErrBadRequest) {
		t.Errorf("past the end: %v", err)
	}
	must(t, ask(f.entry, token, 2))
	// The readers' protocol would fetch.
	cold := l.add(block)
	req := &api.ReadRequest{Input: &api.Input{File: cold.entry, Capability: token}, Count: 1, View: lender.members.current().id}
	if err := l.send(lender, cold, req); !errors.Is(err, content.ErrDenied) {
		t.Errorf("another region's cache as a reader: %v", err)
	}
	l.wantSent(-block, cold)
}

func TestOperatorsCapHoldsForWhatARegionLends(t *testing.T) {
	l := newLoan(t, longLease, "l0", "l1")
	var files []*file
	for range 12 {
		files = append(files, l.held(2*block, 2))
	}
	layout := proto.CloneOf(l.Directory().GetLayout())
	layout.Regions[1].LinkBytesPerS = 40 * block
	_, err := l.Registry.Apply(t.Context(), &api.ApplyRequest{Layout: layout})
	must(t, err)
	l.settle()
	began := time.Now()
	l.order(files...)
	l.staged(files...)
	if took := time.Since(began); took < 450*time.Millisecond {
		t.Errorf("24 blocks at 40 a second took only %v", took)
	}
	l.wantSent(-2*block, files...)
}

// Runs choose their source before they queue for the link. Each would sit out the same silence in turn.
func TestQueuedRunsPassOverALenderThatHasFailedMeanwhile(t *testing.T) {
	l := newLoan(t, longLease, "l0")
	f, link := l.held(40*block, 40), l.borrower.link
	full := &ticket{urgent: true}
	_, err := link.enter(t.Context(), full, "another", maxWindow)
	must(t, err)
	l.order(f)
	wait := l.crowd(1, f)
	waittest.Until(t, "the reader's run to queue", func() bool {
		link.mu.Lock()
		defer link.mu.Unlock()
		return len(link.urgent.waiting) > 0
	})
	l.borrower.lenders.failed.Avoid(l.lenders[0].node.Address, time.Hour)
	link.leave(full)
	wait()
	l.wantSent(0, f) // the lender is well, so any run that asked it would have spared the origin
}
