package peer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"

	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/shaper"
)

// firstPort is that of the first XRootD server. The network is the night's own.
const firstPort = 11000

// xcache is a cache that fetches from whichever origin a path names. Its blocks are as large as tess's, and the three
// sizes are those at which it purges. It has no substreams, with which reads hung.
const xcache = `all.export /
all.export /root:/
ofs.osslib libXrdPss.so
pss.cachelib libXrdPfc.so
pss.origin =
pfc.blocksize %d
pfc.prefetch 0
pfc.ram 1g
pfc.diskusage 0.97 0.99 files %dk %dk %dk purgeinterval 60s
`

// xrootd starts a server of the files in NAME/files, and returns its address.
func (n *night) xrootd(ctx context.Context, host shaper.Host, port int, config string) (string, error) {
	dir, address := n.path(host.Name), fmt.Sprint("127.0.0.1:", port)
	n.network.Attach(host, address)
	config += fmt.Sprintf("oss.localroot %[1]s/files\nall.adminpath %[1]s\nall.pidpath %[1]s\nxrd.port %[2]d\nxrd.protocol http:%[2]d libXrdHttp.so\nxrd.network nodnr\n", dir, port)
	if err := home(config, dir, filepath.Join(dir, "files")); err != nil {
		return "", err
	}

	if err := n.serve(ctx, dir, nil, filepath.Join(n.XRootD, "bin", "xrootd"), "-I", "v4", "-N", "localhost", "-c", "config"); err != nil {
		return "", err
	}
	return address, await(ctx, host.Name, func() bool {
		output, _ := os.ReadFile(filepath.Join(dir, "output"))
		return bytes.Contains(output, fmt.Appendf(nil, ":%d initialization completed", port))
	})
}

// startStorage starts the origins, a store for results, and a cache in each region as large as all of tess's there.
func (n *night) startStorage(ctx context.Context) (err error) {
	s, archive, used := n.scenario, n.archive, n.scenario.FilesRead()
	if err := flow.Parallel(ctx, len(s.Files), runtime.GOMAXPROCS(0), func(_ context.Context, i int) error {
		f := &s.Files[i]
		holders := s.Holders(f.Origin)
		f.Origin = holders[i%len(holders)] // mirrors share the load, as for tess
		if path := n.path(f.Origin, "files", f.Path()); used[f.Name] {
			return errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, archive.Stored(f), 0o644))
		}
		return nil
	}); err != nil {
		return err
	}
	if n.store, err = n.xrootd(ctx, shaper.Host{Name: "store", Kind: scenario.KindStore}, firstPort, "all.export /\n"); err != nil {
		return err
	}
	origins := map[string]string{}
	for i, o := range s.Origins {
		if origins[o.Name], err = n.xrootd(ctx, shaper.Host{Name: o.Name, Kind: scenario.KindOrigin}, firstPort+1+i, "all.export / r/o\n"); err != nil {
			return err
		}
	}
	n.caches = map[string]map[string]string{}
	for _, r := range s.Regions {
		n.caches[r.Name] = map[string]string{}
	}
	return flow.Parallel(ctx, len(s.Regions), len(s.Regions), func(_ context.Context, i int) error {
		r := s.Regions[i]
		host, kib := shaper.Host{Name: cacheName(r.Name), Kind: scenario.KindCache, Region: r.Name}, r.CacheBytes()>>10
		cache, err := n.xrootd(ctx, host, firstPort+1+len(origins)+i, fmt.Sprintf(xcache, blockBytes, kib*96/100, kib*98/100, kib))
		for name, address := range origins {
			if err == nil {
				address, err = n.proxy.Forward(ctx, host.Name, address)
				n.caches[r.Name][name] = fmt.Sprintf("http://%s/root://%s//", cache, address)
			}
		}
		return err
	})
}

func cacheName(region string) string { return "xcache-" + region }

// fetch reads through a region's cache, and tells the broker.
func (n *night) fetch(ctx context.Context, r *region, want read) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, n.caches[r.Name][want.file.Origin]+want.file.Path(), nil)
	if err != nil {
		return err
	}
	var ranges []string
	var length int64
	for _, run := range want.runs() {
		ranges, length = append(ranges, fmt.Sprintf("%d-%d", run.Offset, run.Offset+run.Length-1)), length+run.Length
	}
	req.Header.Set("Range", "bytes="+strings.Join(ranges, ","))
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if got, err := io.Copy(io.Discard, resp.Body); err != nil || resp.StatusCode != http.StatusPartialContent || got < length {
		return errors.Join(fmt.Errorf("read %s in %s: %s, with %d of %d bytes", want.file.Name, r.Name, resp.Status, got, length), err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	r.hold(want)
	return nil
}

// warm fills the caches, and waits until each file is wholly on their disks.
func (n *night) warm(ctx context.Context) error {
	return flow.Parallel(ctx, len(n.scenario.Warm), 4*len(n.scenario.Regions), func(ctx context.Context, i int) error {
		w := n.scenario.Warm[i]
		f := n.archive.File(w.File)
		if err := n.fetch(ctx, n.broker.region(w.Region), newRead(n.archive, f, scenario.Range{Length: n.archive.StoredSize(f)})); err != nil {
			return err
		}
		return await(ctx, f.Name+" to be kept in "+w.Region, func() bool {
			var st syscall.Stat_t
			return syscall.Stat(n.path(cacheName(w.Region), "files", f.Path()), &st) == nil && st.Blocks*512 >= f.Size
		})
	})
}

// transfers is how many files a region fetches at once from each origin, so that round trips do not leave its link idle.
const transfers = 2

// transfer carries out a region's orders from one origin. Under Managed it asks for more at once, so that the link does not rest.
func (n *night) transfer(ctx context.Context, r *region, origin string) {
	for fetched := false; ctx.Err() == nil; {
		n.mu.Lock()
		want, ok := r.next(origin)
		if !ok && fetched && n.Policy == Managed {
			n.broker.replicate(n.jobs, n.now())
			want, ok = r.next(origin)
		}
		if ok {
			r.fetching[want.file] = true
		}
		n.mu.Unlock()
		fetched = ok && n.fetch(ctx, r, want) == nil
		n.mu.Lock()
		delete(r.fetching, want.file)
		n.mu.Unlock()
		if !fetched {
			_ = flow.Sleep(ctx, cycle/10)
		}
	}
}

// readAhead fetches what a job that has just started lacks, as ROOT would while it computes.
func (n *night) readAhead(ctx context.Context, r *region, j *queued) {
	for _, want := range j.reads {
		n.mu.Lock()
		lacks := r.lacks(want) > 0
		n.mu.Unlock()
		if lacks {
			_ = n.fetch(ctx, r, want) // the job reads it anyway
		}
	}
}

// cycle is how often the broker looks at the queue, and the negotiator at the pool.
const cycle = 500 * time.Millisecond
