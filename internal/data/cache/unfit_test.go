package cache

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/disks"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/waittest"
)

// ownedBy returns a new file that c owns.
func (r *region) ownedBy(c *testCache, size int) *file {
	for {
		if f := r.add(size); r.owners(f)[0] == c {
			return f
		}
	}
}

func (r *region) awaitProblem(c *testCache, want string) {
	r.t.Helper()
	waittest.Until(r.t, fmt.Sprintf("the problem to be %q", want), func() bool {
		got := strings.Join(c.status().GetProblems(), "")
		return strings.Contains(got, want) && (got == "") == (want == "")
	})
}

func TestACacheWhoseDiskHangsStepsAside(t *testing.T) {
	r := newRegion(t, shortLease, 1, 2, 1<<30)
	c := r.caches["c0"]
	f := r.ownedBy(c, 2*block)
	// Opening a pipe waits for its other end, and the next run of a file opens the segment of the first.
	must(t, r.try(t.Context(), r.client, f, 0, block))
	waittest.Until(t, "the fetch to end", c.idle)
	path := c.segments(f)[0]
	must(t, errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600)))
	heal := func() {
		if pipe, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			_, _ = os.Remove(path), pipe.Close()
		}
	}
	defer heal()
	must(t, r.try(t.Context(), r.client, f, block, block))
	r.awaitProblem(c, "its disk hangs")
	heal()
	r.awaitProblem(c, "")
}

func TestACacheThatCannotReadItsBlocksStepsAside(t *testing.T) {
	r := newRegion(t, shortLease, 1, 2, 1<<30)
	c := r.caches["c0"]
	f := r.ownedBy(c, block)
	r.origins[0].answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
		for _, path := range c.segments(f) { // the fill has opened it by now, and a folder refuses every read
			_, _ = os.Remove(path), os.Mkdir(path, 0o700)
		}
		return r.honest(ctx, req, out)
	})
	r.read(f)
	if sent := f.sent.Load() / block; sent > 4*disks.MaxRefused {
		t.Errorf("the block was sent %d times", sent)
	}
}

// startCutOff starts a cache that cannot reach an origin while cut is set.
func (r *region) startCutOff(name string, from *origin) (c *testCache, cut *atomic.Bool) {
	return r.startCutFrom(name, from.node.Address)
}

// startCutFrom starts a cache that cannot call some addresses while cut is set.
func (r *region) startCutFrom(name string, addresses ...string) (c *testCache, cut *atomic.Bool) {
	cut = new(atomic.Bool)
	cut.Store(true)
	return r.startBehind(name, func(address string) bool { return !cut.Load() || !slices.Contains(addresses, address) }), cut
}

// startBehind starts a cache whose calls go through only if passes says so.
func (r *region) startBehind(name string, passes func(address string) bool) *testCache {
	t, c := r.t, &testCache{}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		server, err := net.Dial("tcp", req.Host)
		if err != nil {
			return
		}
		defer server.Close()
		caller, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer caller.Close()
		if passes(req.Host) {
			_, _ = io.WriteString(caller, "HTTP/1.1 200 OK\r\n\r\n")
			go func() { _, _ = io.Copy(server, caller); _ = server.Close() }()
			if _, mute := c.muteTo.Load(req.Host); mute {
				_, _ = io.Copy(io.Discard, server)
			}
			_, _ = io.Copy(crawler{caller, &c.wayIn}, server)
		}
	}))
	t.Cleanup(proxy.Close)
	who := &api.Node{Name: name, Role: api.Role_ROLE_CACHE, Region: "r0", CapacityBytes: 1 << 30}
	free, err := node.FreeAddresses(1)
	must(t, err)
	n, err := node.Start(t.Context(), who.Role, node.Options{
		Dir: t.TempDir(), Join: r.Invitation(who), Listen: free[0], Capacity: who.CapacityBytes, Proxy: proxy.URL, Log: r.Matchmaker.Log,
	})
	must(t, err)
	c.Cache, err = New(n, Config{Capacity: who.CapacityBytes})
	must(t, err)
	r.Run(n, func(ctx context.Context) error { return c.Serve(ctx) })
	r.caches[n.Name] = c
	return c
}

func TestCachesThatAreCutOffFromDifferentOriginsFetchThroughEachOther(t *testing.T) {
	r := newRegion(t, shortLease, 2, 0, 1<<30)
	first, cut := r.startCutOff("first", r.origins[0])
	second, _ := r.startCutOff("second", r.origins[1])
	r.settle()
	files := []*file{r.ownedBy(first, 9*block), r.ownedBy(second, 9*block)}
	for i, o := range r.origins {
		o.answer(func(ctx context.Context, req content.Request, out *content.Sender) error {
			if req.File != files[i].entry.GetId() {
				return content.ErrUnavailable
			}
			return r.honest(ctx, req, out)
		})
	}
	well := []context.Context{first.fitness.whileWell(), second.fitness.whileWell()}
	r.read(files...)
	r.wantSent(0, files...)
	r.awaitProblem(first, "cannot reach the origin o0")
	r.awaitProblem(second, "cannot reach the origin o1")
	must(t, errors.Join(context.Cause(well[0]), context.Cause(well[1])))
	cut.Store(false)
	r.awaitProblem(first, "")
}

func TestACacheConnectsOnlyItsPeersAndOnlyToSources(t *testing.T) {
	r := newRegion(t, longLease, 1, 2, 1<<30)
	foreign := r.startCache(&api.Node{Name: "foreign", Region: "r1", CapacityBytes: 1 << 30}, "")
	r.settle()
	peer, reader := r.caches["c1"].node.Token(auth.Data), r.Matchmaker.Keys.Input(r.add(1).entry, 0).GetCapability()
	for i, c := range []struct{ token, target string }{{peer, "o0"}, {peer, "c1"}, {peer, "nobody"}, {reader, "o0"}, {foreign.node.Token(auth.Data), "o0"}} {
		conn, err := r.Matchmaker.Dialer.Upgrade(t.Context(), api.Role_ROLE_CACHE, r.caches["c0"].node.Address, detourPath+c.target, detourProtocol, c.token)
		if (err == nil) != (i == 0) {
			t.Errorf("case %d: %v", i, err)
		} else if err == nil {
			conn.Close()
		}
	}
}

func TestAnOriginThatIsSlowToFailIsNotAskedForEachRun(t *testing.T) {
	r := newRegion(t, longLease, 2, 1, 1<<30)
	var asked atomic.Int64
	r.origins[0].answer(func(context.Context, content.Request, *content.Sender) error {
		asked.Add(1)
		time.Sleep(slowFailure)
		return errors.New("gateway timeout")
	})
	c, f := r.caches["c0"], r.add(4*block)
	for content.Owners(f.entry.GetId(), r.Directory().Servers(api.Role_ROLE_ORIGIN, ""))[0].GetName() != "o0" {
		f = r.add(4 * block)
	}
	for i := range 4 {
		must(t, r.try(t.Context(), r.client, f, i*block, block))
		c.origins.failed.Readmit(r.origins[0].node.Address) // as it would be by a probe
	}
	if asked.Load() > 1 {
		t.Errorf("the sick origin was asked %d times", asked.Load())
	}
}
