package cache

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/waittest"
)

// crawlRate would need over two minutes for crawlSize, which is longer than a test's read waits.
const crawlRate, crawlSize = 100_000, 16 << 20

// A crawler writes at crawlRate while it is on.
type crawler struct {
	net.Conn
	on *atomic.Bool
}

func (c crawler) Write(p []byte) (n int, err error) {
	for chunk := range slices.Chunk(p, 16<<10) {
		if c.on.Load() {
			time.Sleep(time.Duration(len(chunk)) * time.Second / crawlRate)
		}
		written, err := c.Conn.Write(chunk)
		if n += written; err != nil {
			return n, err
		}
	}
	return n, nil
}

// from returns a new file for which o is asked first.
func (r *region) from(o *origin, size int) *file {
	for {
		if f := r.add(size); content.Owners(f.entry.GetId(), r.Directory().Servers(api.Role_ROLE_ORIGIN, ""))[0].GetName() == o.node.Name {
			return f
		}
	}
}

// stays fails the test if something stops being so within twice an outlier's first rest.
func stays(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); time.Since(began) < 16*time.Second; time.Sleep(20 * time.Millisecond) {
		if !holds() {
			t.Fatalf("%s for only %v", what, time.Since(began))
		}
	}
}

func TestASlowOriginIsGoneAroundNamedAndTakenBack(t *testing.T) {
	r := newRegion(t, shortLease, 2, 1, 1<<30)
	o, c := r.origins[0], r.caches["c0"]
	named := func() bool { return slices.Equal(c.status().GetFindsSlow(), []string{"o0"}) }
	o.crawls.Store(true)
	f := r.from(o, crawlSize)
	if r.read(f); f.sent.Load() > crawlSize+2*minWindow {
		t.Errorf("the origins sent %d bytes", f.sent.Load())
	}
	stays(t, "it was named", named)
	o.crawls.Store(false)
	waittest.Until(t, "it is taken back", func() bool { return !named() })
}

func TestASlowOriginStillSendsWhatOnlyItHas(t *testing.T) {
	r := newRegion(t, shortLease, 2, 1, 1<<30)
	r.origins[0].crawls.Store(true)
	r.origins[1].answer(func(context.Context, content.Request, *content.Sender) error { return content.ErrUnavailable })
	r.read(r.from(r.origins[0], 8*crawlRate))
}

func TestACacheThatSendsSlowlyStepsAsideUntilItHasRecovered(t *testing.T) {
	r := newRegion(t, shortLease, 1, 2, 1<<30)
	c, on := r.caches["c0"], new(atomic.Bool)
	c.wrap.Store(new(func(conn net.Conn) net.Conn { return crawler{conn, on} }))
	f := r.ownedBy(c, crawlSize)
	r.read(f)
	on.Store(true)
	if r.read(f); f.sent.Load() > 2*crawlSize {
		t.Errorf("with one change of owner the origin sent %d bytes", f.sent.Load())
	}
	r.awaitProblem(c, "find it far slower")
	stays(t, "it stood aside", c.unfit)
	on.Store(false)
	r.awaitProblem(c, "")
}

func TestASlowCacheComesBackWhenItIsTheLast(t *testing.T) {
	r := newRegion(t, shortLease, 1, 2, 1<<30)
	c, on := r.caches["c0"], new(atomic.Bool)
	c.wrap.Store(new(func(conn net.Conn) net.Conn { return crawler{conn, on} }))
	f := r.ownedBy(c, crawlSize)
	r.read(f)
	on.Store(true)
	r.read(f)
	r.awaitProblem(c, "find it far slower")
	r.caches["c1"].stop()
	r.read(r.add(block))
}

func TestACacheThatFetchesSlowlyStepsAside(t *testing.T) {
	newRegion(t, shortLease, 1, 1, 1<<30).asideForItsWayIn()
}

// asideForItsWayIn returns a new cache that has stepped aside, and whose way in still crawls.
func (r *region) asideForItsWayIn() *testCache {
	c := r.startBehind("slow", func(string) bool { return true })
	r.settle()
	c.wayIn.Store(true)
	var done atomic.Bool
	wait := r.crowd(1, r.ownedBy(c, crawlSize))
	go func() { wait(); done.Store(true) }()
	for ; !done.Load(); time.Sleep(200 * time.Millisecond) {
		r.read(r.ownedBy(r.caches["c0"], block))
	}
	r.awaitProblem(c, "fetches far more slowly")
	return c
}

func TestNobodyIsSlowWhereAllAre(t *testing.T) {
	r := newRegion(t, shortLease, 2, 2, 1<<30)
	var files []*file
	for _, o := range r.origins {
		o.crawls.Store(true)
		for range 3 {
			files = append(files, r.from(o, 4*crawlRate))
		}
	}
	var well []context.Context
	for _, c := range r.caches {
		c.wrap.Store(new(func(conn net.Conn) net.Conn { return crawler{conn, &r.origins[0].crawls} }))
		well = append(well, c.fitness.whileWell())
	}
	var readers sync.WaitGroup
	for _, f := range files {
		readers.Go(func() { r.read(f, f) })
	}
	readers.Wait()
	r.wantSent(0, files...)
	for _, ctx := range well {
		must(t, context.Cause(ctx))
	}
}

func TestASlowLenderIsPassedByUnlessOnlyItHasTheFile(t *testing.T) {
	l := newLoan(t, shortLease, "l0")
	large, lost := l.held(crawlSize, crawlSize/block), l.held(4*block, 4)
	on := &atomic.Bool{}
	on.Store(true)
	l.lenders[0].wrap.Store(new(func(conn net.Conn) net.Conn { return crawler{conn, on} }))
	l.order(large)
	waittest.Until(t, "the origin is asked", func() bool { return large.sent.Load() > 0 })
	l.staged(large)
	l.origins[0].answer(func(context.Context, content.Request, *content.Sender) error { return content.ErrUnavailable })
	l.order(lost)
	waittest.Until(t, "the lender sends that", l.planner.knows(lost, content.AllParts))
}

// A narrowWay carries nothing more once it has lost a large packet.
type narrowWay struct {
	net.Conn
	on, lost *atomic.Bool
}

func (w narrowWay) Write(p []byte) (int, error) {
	if w.lost.Load() || w.on.Load() && len(p) > 1400 {
		w.lost.Store(true)
		return len(p), nil
	}
	return w.Conn.Write(p)
}

func TestACacheThatLosesItsLargePacketsIsTakenOver(t *testing.T) {
	r := newRegion(t, shortLease, 1, 2, 1<<30)
	sick, sound, on := r.caches["c0"], r.caches["c1"], new(atomic.Bool)
	sick.wrap.Store(new(func(conn net.Conn) net.Conn { return narrowWay{conn, on, new(atomic.Bool)} }))
	view := sound.members.current()
	probes := newMembers(sound.node, dial.WithToken(sound.node.Dialer.Bulk(api.Role_ROLE_CACHE), func() string { return sound.node.Token(auth.Data) }), sound.unfit)
	must(t, probes.exchange(t.Context(), sick.node.Address, view.list, time.Minute, true))
	on.Store(true)
	p := &peer{doubted: true}
	probes.peers["c0"] = p
	go probes.watch(t.Context(), "c0", p)
	waittest.Until(t, "it is taken over", func() bool { return len(probes.matching(present)) == 0 })
}

// Bug 5105. What its peers got when it stepped aside is no measure once the link is full.
func TestACacheComesBackThoughEveryWayInHasBecomeSlow(t *testing.T) {
	r := newRegion(t, shortLease, 1, 1, 1<<30)
	c := r.asideForItsWayIn()
	r.origins[0].crawls.Store(true)
	c.wayIn.Store(false)
	r.awaitProblem(c, "")
}
