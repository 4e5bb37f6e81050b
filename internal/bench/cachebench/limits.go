package cachebench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/api"
	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/data/cacheclient"
	"example.org/tess/internal/localgrid"
)

// Stampede is the load of the part "limits": pilots that all start at once on a dataset that no cache has, each with connections of its own.
type Stampede struct {
	Pilots, Reads int // Reads is for each pilot
	Files         int
	FileBytes     int64
	ReadBytes     int64
	Skew          float64 // the exponent of Zipf's law for the files; 1 or less for none
	Regions       int     // each has one cache
	CacheBytes    int64
	Link          float64 // bytes a second into each region; 0 for no cap
	OpenFiles     uint64  // the limit of the caches and the origin; 0 for the machine's
	Kill          string  // "cache" or "origin", to be killed and started again once a third of the reads are done
	Patience      time.Duration
}

// shift is how far each file's bytes lie from the last one's, in the noise that they are all cut from.
const shift = 4099

// stampede is one run of the load.
type stampede struct {
	Stampede
	grid  *grid
	noise []byte
	// directories has each region's.
	directories []*api.Directory

	done, failed, wrong atomic.Int64
	firstFailure        atomic.Pointer[error]
	atPeak              chan struct{}
}

func (s *stampede) file(i int) []byte { return s.noise[i*shift:][:s.FileBytes] }

func regionName(i int) string { return fmt.Sprint("r", i) }

// limits reports how a cache and an origin bear a stampede, and how soon they serve again after it. It checks every byte.
func (b *bench) limits(ctx context.Context) error {
	s := &stampede{Stampede: b.Stampede, atPeak: make(chan struct{})}
	if min(s.Pilots, s.Reads, s.Files, s.Regions) < 1 || s.ReadBytes < 1 || s.ReadBytes > s.FileBytes || !slices.Contains([]string{"", "cache", "origin"}, s.Kill) {
		return errors.New("the counts must be positive, a read no longer than a file, and only a cache or an origin can be killed")
	}
	s.noise = make([]byte, int64(s.Files+1)*shift+s.FileBytes)
	if _, err := io.ReadFull(noise(0), s.noise); err != nil {
		return err
	} else if err := os.MkdirAll(b.archive(), 0o755); err != nil {
		return err
	}
	for i := range s.Files + 1 { // the last is for afterwards
		if err := os.WriteFile(filepath.Join(b.archive(), fileName(i)), s.file(i), 0o644); err != nil {
			return err
		}
	}
	return b.withGrid(ctx, "grid", b.regions(s.Stampede), s.Files+1, func(g *grid) error {
		s.grid = g
		for i := range s.Regions {
			opened, err := g.admin.Datasets.Open(ctx, &api.OpenRequest{Dataset: dataset, Path: fileName(0), Region: regionName(i)})
			if err != nil {
				return err
			}
			s.directories = append(s.directories, opened.GetDirectory())
		}
		servers := []*gauge{{name: cacheName(0), role: api.Role_ROLE_CACHE}, {name: originName, role: api.Role_ROLE_ORIGIN}}
		for _, server := range servers {
			if err := b.confine(g, server.name); err != nil {
				return err
			}
		}
		watching, stop := context.WithCancel(ctx)
		var watchers sync.WaitGroup
		for _, server := range servers {
			watchers.Go(func() { server.watch(watching, g) })
		}
		var fault error
		watchers.Go(func() { fault = b.killAtPeak(watching, s) })
		began := time.Now()
		waits := s.run(ctx)
		took := time.Since(began)
		recovered, err := s.recover(ctx)
		stop()
		watchers.Wait()
		for _, server := range servers {
			server.report(b.report)
		}
		one := func(name, unit string, value float64) { b.report(Figure{name, unit, []float64{value}}) }
		one("a typical read", "s", waits[len(waits)/2].Seconds())
		one("the slowest 1% of reads", "s", waits[len(waits)*99/100].Seconds())
		one("a cold read afterwards", "s", recovered.Seconds())
		one("reads that failed or did not end", "reads", float64(int64(s.Pilots*s.Reads)-s.done.Load()))
		if first := s.firstFailure.Load(); first != nil {
			one("  such as: "+(*first).Error(), "reads", float64(s.failed.Load()))
		}
		one(fmt.Sprintf("%d pilots' stampede", s.Pilots), "s", took.Seconds())
		if wrong := s.wrong.Load(); wrong > 0 {
			return fmt.Errorf("%d reads gave wrong bytes", wrong)
		}
		return errors.Join(fault, err)
	})
}

// regions is a grid with one cache in each of a stampede's regions.
func (b *bench) regions(s Stampede) localgrid.Spec {
	spec := b.spec(s.Regions, s.CacheBytes)
	spec.Layout.Regions = nil
	for i := range s.Regions {
		spec.Layout.Regions = append(spec.Layout.Regions, &api.Region{Name: regionName(i), LinkBytesPerS: s.Link})
		spec.Nodes[len(spec.Nodes)-s.Regions+i].Region = regionName(i)
	}
	return spec
}

// confine gives a server its cores and its limit on open files.
func (b *bench) confine(g *grid, name string) error {
	pid := g.Process(name).PID
	if most := b.Stampede.OpenFiles; most > 0 {
		if err := unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: most, Max: most}, nil); err != nil {
			return err
		}
	}
	return pin(pid, b.cores[:b.Cores])
}

func (b *bench) killAtPeak(ctx context.Context, s *stampede) error {
	name := map[string]string{"cache": cacheName(0), "origin": originName}[s.Kill]
	select {
	case <-ctx.Done():
		return nil
	case <-s.atPeak:
	}
	if name == "" {
		return nil
	}
	s.grid.Kill(name)
	if err := s.grid.Start(name); err != nil {
		return err
	}
	return b.confine(s.grid, name)
}

// run returns how long each read took, in order. As pilots do, all keep their connections until the last has ended.
func (s *stampede) run(ctx context.Context) []time.Duration {
	ctx, cancel := context.WithTimeout(ctx, s.Patience)
	defer cancel()
	clients := make([]*cacheclient.Client, s.Pilots)
	for i := range clients {
		clients[i] = cacheclient.New(s.grid.admin.Dialer(), regionName(i%s.Regions), func() *api.Directory { return s.directories[i%s.Regions] })
		defer clients[i].Close()
	}
	waits := make([]time.Duration, s.Pilots*s.Reads)
	_ = flow.Parallel(context.WithoutCancel(ctx), s.Pilots, s.Pilots, func(_ context.Context, pilot int) error { // failures are counted
		random := rand.New(rand.NewPCG(uint64(pilot), 0))
		pick := func() int { return random.IntN(s.Files) }
		if zipf := rand.NewZipf(random, s.Skew, 1, uint64(s.Files-1)); zipf != nil {
			pick = func() int { return int(zipf.Uint64()) }
		}
		for i := range s.Reads {
			began := time.Now()
			err := s.read(ctx, clients[pilot], pick(), random.Int64N(s.FileBytes-s.ReadBytes+1))
			if waits[pilot*s.Reads+i] = time.Since(began); err == nil && s.done.Add(1) == int64(len(waits)/3) {
				close(s.atPeak)
			} else if err != nil && ctx.Err() == nil {
				s.failed.Add(1)
				s.firstFailure.CompareAndSwap(nil, &err)
			}
		}
		return nil
	})
	slices.Sort(waits)
	return waits
}

// recover times a new reader's first read of a file that nobody has read.
func (s *stampede) recover(ctx context.Context) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Patience)
	defer cancel()
	began := time.Now()
	err := s.read(ctx, s.grid.caches, s.Files, 0)
	return time.Since(began), err
}

func (s *stampede) read(ctx context.Context, c *cacheclient.Client, file int, offset int64) error {
	want := &expected{s.file(file)[offset:][:s.ReadBytes]}
	err := c.Copy(ctx, want, s.grid.inputs[file], offset, s.ReadBytes)
	if errors.Is(err, errWrong) || err == nil && len(want.rest) > 0 {
		s.wrong.Add(1)
	}
	return err
}

var errWrong = errors.New("wrong bytes")

// expected is a writer that takes only certain bytes.
type expected struct{ rest []byte }

func (e *expected) Write(p []byte) (int, error) {
	var ok bool
	if e.rest, ok = bytes.CutPrefix(e.rest, p); !ok {
		return 0, errWrong
	}
	return len(p), nil
}
