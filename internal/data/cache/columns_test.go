package cache

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/data/rootfile/rootfiletest"
	"example.org/tess/internal/platform/waittest"
)

func columns(names ...string) *api.Selection { return api.NewSelection("Events", names) }

func (r *region) addData(data []byte) *file {
	f := r.add(len(data))
	f.data = data
	f.tree, _ = content.BuildTree(bytes.NewReader(data), int64(len(data))) // memory does not fail
	f.entry.Hash = f.tree.Hash[:]
	return f
}

func (r *region) addTree() *file { return r.addData(rootfiletest.Tree(r.t, r.lastID, 4)) }

// granting adds what the leader gives with an order to borrow.
func (r *region) granting(orders *api.OrdersResponse) *api.OrdersResponse {
	orders.Stage[0].File = r.Granted(orders.GetStage()[0].GetFile())
	return orders
}

func byColumn(f *file, from string, selections ...*api.Selection) *api.OrdersResponse {
	stage := &api.Stage{File: f.entry, Parts: content.AllParts, FromRegion: from}
	for _, s := range selections {
		stage.Selections = append(stage.Selections, s.ID())
	}
	return &api.OrdersResponse{Stage: []*api.Stage{stage}, Selections: selections}
}

// hasColumns returns a condition: that the planner has been told of exactly these selections of f.
func (p *planner) hasColumns(f *file, selections ...*api.Selection) func() bool {
	return func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return slices.EqualFunc(p.sparse[f.entry.GetId()].GetSelections(), selections, func(id uint64, s *api.Selection) bool { return id == s.ID() })
	}
}

func (r *region) readRanges(f *file, ranges rootfile.Ranges) {
	for _, part := range ranges {
		if err := r.try(r.t.Context(), r.client, f, int(part.Offset), int(part.End-part.Offset)); err != nil {
			r.t.Error(err)
		}
	}
}

// wantOnly checks that the origins have sent each block of a selection once and no other, and that reading it needs no more.
func (r *region) wantOnly(f *file, s *api.Selection) (size int64) {
	r.t.Helper()
	ranges := rootfiletest.Locate(r.t, f.data, s)
	for i := range content.Blocks(f.entry.GetSize()) {
		if slices.ContainsFunc(ranges, func(part rootfile.Range) bool {
			return part.Offset < (i+1)*content.BlockSize && part.End > i*content.BlockSize
		}) {
			size += int64(content.BlockLen(f.entry.GetSize(), i))
		}
	}
	staged := f.sent.Load()
	if r.readRanges(f, ranges); staged != size || f.sent.Load() != size || size > f.entry.GetSize()*3/4 {
		r.t.Errorf("origins sent %d bytes, and %d once read, for columns of %d in %d", staged, f.sent.Load(), size, f.entry.GetSize())
	}
	return size
}

// It has no readers, since what those fetch before the order begins has not been staged.
func TestANewLeaderWouldHearWhatColumnsWereStaged(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 64<<20)
	p, f, c, some := r.startPlanner(), r.addTree(), r.caches["c0"], columns("b", "c")
	p.orders <- byColumn(f, "", some)
	waittest.Until(t, "the order to end", func() bool { return len(c.stager.history()) == 1 })
	size := r.wantOnly(f, some)
	if came := c.stager.history()[0]; came.GetParts() != 0 || content.Blocks(came.GetBytes()) != content.Blocks(size) {
		t.Errorf("it would tell a new leader of %v, for %d bytes", came, size)
	}
}

func TestColumnsAreStagedOnceAndOutlastARestart(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 64<<20)
	p, f := r.startPlanner(), r.addTree()
	first, second, third := columns("b", "c"), columns("c", "h"), columns("b")
	var readers sync.WaitGroup
	ranges := rootfiletest.Locate(t, f.data, first)
	p.orders <- byColumn(f, "", first)
	for range 8 {
		readers.Go(func() { r.readRanges(f, ranges) })
	}
	readers.Wait()
	waittest.Until(t, "the columns", p.hasColumns(f, first))
	size := r.wantOnly(f, first)
	p.orders <- byColumn(f, "", second, third)
	waittest.Until(t, "more columns", p.hasColumns(f, first, second, third))
	c := r.caches["c0"]
	waittest.Until(t, "the orders to end", func() bool { return len(c.stager.history()) == 2 })
	waittest.Until(t, "the size of the first", func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return len(p.measured) == 3 && p.measured[0].GetBytes() == size && p.measured[0].GetOf() == f.entry.GetSize()
	})

	c.stop()
	p.mu.Lock()
	p.parts, p.sparse = nil, nil
	p.mu.Unlock()
	p.calling.Lock()
	p.sent = nil // or the last orders would be repeated
	p.calling.Unlock()
	r.restart(c)
	waittest.Until(t, "the columns after a restart", p.hasColumns(f, first, second, third))
	r.wantOnly(f, columns("b", "c", "h"))
}

func TestAFileWhoseColumnsCannotBeFoundIsStagedWhole(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 64<<20)
	p, good := r.startPlanner(), rootfiletest.Tree(t, 1, 1)
	damaged := append(bytes.Clone(good[:len(good)/2]), make([]byte, len(good)-len(good)/2)...)
	undefined := byColumn(r.addData(good), "", columns("a"))
	undefined.Selections = nil
	for i, orders := range []*api.OrdersResponse{
		undefined, byColumn(r.add(40*block), "", columns("b")), byColumn(r.add(3), "", columns("b")), byColumn(r.addData(damaged), "", columns("b")),
		byColumn(r.addData(good[:len(good)/2]), "", columns("b")), byColumn(r.addData(good), "", columns("b"), columns("absent")),
	} {
		p.orders <- orders
		found, _ := r.files.Load(uint64(i + 1))
		waittest.Until(t, "the whole file", p.knows(found.(*file), content.AllParts))
		r.wantSent(0, found.(*file))
	}
}

func TestFilesThatAreSlowToReadLeaveHelpersForOthers(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 64<<20)
	c, s := r.caches["c0"], columns("b")
	l := c.stager.locator
	l.quick.reader.Patience = time.Nanosecond // so every file is slow
	for range maxSlowHelpers {
		l.slow.turns <- struct{}{}
	}
	var files []*file
	for range maxHelpers + 1 {
		files = append(files, r.addTree())
		c.stager.obey(byColumn(files[len(files)-1], "", s))
	}
	waittest.Until(t, "all to wait with no quick helper held", func() bool {
		waiting, _ := waittest.Inside("(*helpers).locate")
		return waiting >= len(files) && len(l.quick.turns) == 0
	})
	for range maxSlowHelpers {
		<-l.slow.turns
	}
	waittest.Until(t, "the orders to end", func() bool { return len(c.stager.history()) == len(files) })
	for _, f := range files {
		r.wantOnly(f, s)
	}
}

func TestColumnsAreLentWithNoOrigin(t *testing.T) {
	l := newLoan(t, longLease, "lender")
	f, s := l.addTree(), columns("b", "h")
	l.lenders[0].stager.obey(byColumn(f, "", s))
	waittest.Until(t, "the lender's order", func() bool { return len(l.lenders[0].stager.history()) == 1 })
	l.origins[0].stop()
	l.planner.orders <- l.granting(byColumn(f, "r1", s))
	waittest.Until(t, "the loan", l.planner.hasColumns(f, s))
	if size, got := l.wantOnly(f, s), l.borrower.stats().GetRegionBytes(); got != size {
		t.Errorf("it borrowed %d bytes, for columns of %d", got, size)
	}
}

func TestColumnsAreStagedThroughBrokenTransfersAndAfterDamage(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 64<<20)
	p, f, s := r.startPlanner(), r.addTree(), columns("b", "h")
	var requests atomic.Int64
	r.origins[0].answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
		if requests.Add(1)%3 == 1 {
			return errors.New("the archive hiccups")
		}
		return r.honest(ctx, req, out)
	})
	p.orders <- byColumn(f, "", s)
	waittest.Until(t, "the columns", p.hasColumns(f, s))
	size := r.wantOnly(f, s)

	path := r.caches["c0"].segments(f)[0]
	data, err := os.ReadFile(path)
	must(t, err)
	data[100]++ // in the file's header
	must(t, os.WriteFile(path, data, 0o600))
	other := columns("h")
	p.orders <- byColumn(f, "", other)
	waittest.Until(t, "only the columns that were ordered since the damage", p.hasColumns(f, other))
	if r.readRanges(f, rootfiletest.Locate(t, f.data, s)); f.sent.Load() != size+content.BlockSize {
		t.Errorf("origins sent %d bytes, for columns of %d and one damaged block", f.sent.Load(), size)
	}
}

func TestPinnedColumnsStayAndOthersAreEvicted(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 8<<20)
	p, pinned, ordinary, s := r.startPlanner(), r.addTree(), r.addTree(), columns("e")
	p.orders <- &api.OrdersResponse{Ranks: []*api.Ranked{{File: pinned.entry.GetId(), Rank: api.Rank_RANK_PINNED}}}
	for _, f := range []*file{pinned, ordinary} {
		p.orders <- byColumn(f, "", s)
		waittest.Until(t, "the columns", p.hasColumns(f, s))
	}
	for range 10 {
		r.read(r.add(1 << 20))
	}
	waittest.Until(t, "the eviction", p.hasColumns(ordinary))
	if r.wantOnly(pinned, s); !p.hasColumns(pinned, s)() {
		t.Error("the pinned columns are no longer told of")
	}
}

func TestAnOriginThatHangsHoldsUpNoLoan(t *testing.T) {
	l := newLoan(t, longLease, "lender")
	lent, s := l.addTree(), columns("b")
	l.lenders[0].stager.obey(byColumn(lent, "", s))
	waittest.Until(t, "the lender's order", func() bool { return len(l.lenders[0].stager.history()) == 1 })
	padded := append(bytes.Clone(lent.data), make([]byte, 2*block)...) // so that its keys are not at its end
	var hung atomic.Int64
	l.origins[0].answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
		if req.Count > 0 && req.First > 0 && req.First < content.Blocks(int64(len(lent.data))) {
			hung.Add(1)
			<-ctx.Done()
		}
		return l.honest(ctx, req, out)
	})
	for range maxHelpers {
		l.planner.orders <- byColumn(l.addData(padded), "", s)
	}
	waittest.Until(t, "every helper to wait", func() bool { return hung.Load() >= maxHelpers })
	l.planner.orders <- l.granting(byColumn(lent, "r1", s))
	waittest.Until(t, "the loan", l.planner.hasColumns(lent, s))
}
