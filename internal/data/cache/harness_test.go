package cache

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/cacheclient"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/disks"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/node"
	"example.org/tess/internal/platform/node/nodetest"
	"example.org/tess/internal/platform/waittest"
)

const (
	block = content.WideSize // the least that a reader of a whole file is fetched for at once
	// With longLease no busy machine can make a cache seem gone. With shortLease one that is gone is soon replaced.
	longLease, shortLease = 600, 4
)

// region is one region's caches, with origins whose behaviour a test can change.
type region struct {
	*nodetest.Grid
	t       *testing.T
	origins []*origin
	caches  map[string]*testCache
	client  *cacheclient.Client
	files   sync.Map // *file, by id
	lastID  uint64
	// disks and flash are for the next cache to start.
	disks, flash []disks.Spec
}

type file struct {
	entry *api.File
	data  []byte
	tree  *content.Tree
	sent  atomic.Int64 // by all origins
}

type serveFunc = func(context.Context, content.Request, *content.Sender) error

type origin struct {
	node *node.Node
	stop func()
	// instead, if set, answers in the origin's place.
	instead atomic.Pointer[serveFunc]
	trickle atomic.Bool // for new connections
	crawls  atomic.Bool
}

type testCache struct {
	*Cache
	stop   func()
	frozen sync.RWMutex // locked, it makes the cache's connections hang
	wayIn  atomic.Bool  // set, it makes the answers crawl of one that is behind a proxy
	muteTo sync.Map     // the addresses from which nothing arrives, likewise
	// wrap, if set, is applied to the connections that the cache accepts.
	wrap atomic.Pointer[func(net.Conn) net.Conn]
}

func newRegion(t *testing.T, leaseS float64, origins, caches int, capacity int64) *region {
	t.Parallel()
	return newRegionAlone(t, leaseS, origins, caches, capacity)
}

// newRegionAlone is for a test that looks at the whole process, and so must not run beside others.
func newRegionAlone(t *testing.T, leaseS float64, origins, caches int, capacity int64) *region {
	r := &region{Grid: nodetest.New(t, &api.Settings{LeaseS: leaseS}), t: t, caches: map[string]*testCache{}}
	for i := range origins {
		o := &origin{node: r.Join(&api.Node{Name: fmt.Sprint("o", i), Role: api.Role_ROLE_ORIGIN}, "")}
		o.node.Listener = wrapping{o.node.Listener, func(conn net.Conn) net.Conn {
			if o.trickle.Load() {
				return &trickle{Conn: conn}
			}
			return crawler{conn, &o.crawls}
		}}
		handler := content.Handler(func(ctx context.Context, req content.Request, out *content.Sender) error {
			if instead := o.instead.Load(); instead != nil {
				return (*instead)(ctx, req, out)
			}
			return r.honest(ctx, req, out)
		})
		o.node.Handle(content.Route, handler, auth.Data, api.Role_ROLE_CACHE)
		o.stop = r.Run(o.node, func(ctx context.Context) error { return o.node.Serve(ctx) })
		r.origins = append(r.origins, o)
	}
	for i := range caches {
		r.startCache(&api.Node{Name: fmt.Sprint("c", i), CapacityBytes: capacity}, "")
	}
	r.settle()
	r.client = r.clientOf(r.Directory)
	return r
}

func (r *region) honest(_ context.Context, req content.Request, out *content.Sender) error {
	found, ok := r.files.Load(req.File)
	if !ok {
		return fmt.Errorf("no such file: %w", content.ErrUnavailable)
	}
	f := found.(*file)
	offset, _ := req.Range(f.tree)
	f.sent.Add(content.Bytes(f.tree.Size, req.First, req.First+req.Count))
	return out.Send(f.tree, bytes.NewReader(f.data[offset:]))
}

func (o *origin) answer(serve serveFunc) { o.instead.Store(&serve) }

func (r *region) startCache(who *api.Node, dir string) *testCache {
	who.Role, who.Region = api.Role_ROLE_CACHE, cmp.Or(who.GetRegion(), "r0")
	n := r.Join(who, dir)
	c := &testCache{}
	n.Listener = wrapping{n.Listener, func(conn net.Conn) net.Conn {
		if wrap := c.wrap.Load(); wrap != nil {
			conn = (*wrap)(conn)
		}
		return frozenConn{conn, &c.frozen}
	}}
	var err error
	c.Cache, err = New(n, Config{Capacity: who.GetCapacityBytes(), Disks: r.disks, Flash: r.flash})
	must(r.t, err)
	c.stop = r.Run(n, func(ctx context.Context) error { return c.Serve(ctx) })
	r.caches[n.Name] = c
	return c
}

// restart starts a stopped cache again on its disk.
func (r *region) restart(c *testCache) *testCache {
	return r.startCache(&api.Node{Name: c.node.Name, Address: c.node.Address, CapacityBytes: r.Directory().Node(c.node.Name).GetCapacityBytes()}, c.node.Dir)
}

func (r *region) settle() {
	for _, c := range r.caches {
		r.Settle(c.node)
		waittest.Until(r.t, "a cache to adopt the directory", func() bool { return c.members.current().list.GetEpoch() >= r.Directory().GetEpoch() })
	}
}

func (r *region) clientOf(directory func() *api.Directory) *cacheclient.Client {
	c := cacheclient.New(r.Matchmaker.Dialer, "r0", directory)
	r.t.Cleanup(c.Close)
	return c
}

// clientOfOnly knows one cache and no other.
func (r *region) clientOfOnly(c *testCache) *cacheclient.Client {
	d := &api.Directory{Layout: r.Directory().GetLayout(), Nodes: []*api.Node{r.Directory().Node(c.node.Name)}}
	return r.clientOf(func() *api.Directory { return d })
}

func makeFile(id, seed uint64, size int) *file {
	f := &file{entry: &api.File{Id: id, Path: fmt.Sprint("file", id), Size: int64(size)}, data: make([]byte, size)}
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(f.data)
	f.tree, _ = content.BuildTree(bytes.NewReader(f.data), int64(size)) // memory does not fail
	f.entry.Hash = f.tree.Hash[:]
	return f
}

func (r *region) add(size int) *file {
	r.lastID++
	f := makeFile(r.lastID, r.lastID, size)
	r.files.Store(r.lastID, f)
	return f
}

// owners lists the caches in the order in which they own f.
func (r *region) owners(f *file) (order []*testCache) {
	for _, n := range content.Owners(f.entry.GetId(), r.Directory().Servers(api.Role_ROLE_CACHE, "r0")) {
		order = append(order, r.caches[n.GetName()])
	}
	return order
}

// exact fails the test at the first wrong byte, even if the read goes on to fail.
type exact struct {
	t    *testing.T
	want []byte
}

func (e *exact) Write(p []byte) (int, error) {
	var ok bool
	if e.want, ok = bytes.CutPrefix(e.want, p); !ok {
		e.t.Error("a wrong byte was delivered")
		return 0, io.ErrShortWrite
	}
	return len(p), nil
}

func (r *region) try(ctx context.Context, c *cacheclient.Client, f *file, offset, length int) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	w := &exact{r.t, f.data[offset : offset+length]}
	err := c.Copy(ctx, w, r.Matchmaker.Keys.Input(f.entry, 0), int64(offset), int64(length))
	if err == nil && len(w.want) > 0 {
		r.t.Errorf("a read ended %d bytes short", len(w.want))
	}
	return err
}

func (r *region) readWith(c *cacheclient.Client, files ...*file) {
	r.t.Helper()
	for _, f := range files {
		if err := r.try(r.t.Context(), c, f, 0, len(f.data)); err != nil {
			r.t.Errorf("read %s: %v", f.entry.GetPath(), err)
		}
	}
}

func (r *region) read(files ...*file) { r.t.Helper(); r.readWith(r.client, files...) }

// crowd reads f n times at once, in the background.
func (r *region) crowd(n int, f *file) (wait func()) {
	var readers sync.WaitGroup
	for range n {
		readers.Go(func() { r.read(f) })
	}
	return readers.Wait
}

// wantSent checks, at the origins, that each file was fetched once plus extra bytes.
func (r *region) wantSent(extra int, files ...*file) {
	r.t.Helper()
	for _, f := range files {
		if got, want := f.sent.Load(), int64(len(f.data)+extra); got != want {
			r.t.Errorf("origins sent %d bytes of %s, want %d", got, f.entry.GetPath(), want)
		}
	}
}

// segments lists the files on c's disk that hold f.
func (c *testCache) segments(f *file) []string {
	paths, _ := filepath.Glob(filepath.Join(c.node.Dir, "segments", fmt.Sprintf("%x-*", f.entry.GetId())))
	return paths
}

func (c *testCache) idle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.runs) == 0
}

// onDisk counts each file by the larger of its length and its allocation.
func (c *testCache) onDisk() (total int64) {
	_ = filepath.WalkDir(c.node.Dir, func(_ string, d fs.DirEntry, _ error) error {
		if info, err := d.Info(); err == nil {
			total += max(info.Size(), info.Sys().(*syscall.Stat_t).Blocks*512)
		}
		return nil
	})
	return total
}

type wrapping struct {
	net.Listener
	wrap func(net.Conn) net.Conn
}

func (w wrapping) Accept() (net.Conn, error) {
	conn, err := w.Listener.Accept()
	return w.wrap(conn), err
}

type frozenConn struct {
	net.Conn
	frozen *sync.RWMutex
}

func (c frozenConn) thawed() {
	c.frozen.RLock()
	defer c.frozen.RUnlock()
}

func (c frozenConn) Read(p []byte) (int, error) {
	defer c.thawed()
	return c.Conn.Read(p)
}

func (c frozenConn) Write(p []byte) (int, error) {
	c.thawed()
	return c.Conn.Write(p)
}
