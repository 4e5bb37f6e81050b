package cachebench

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/proc"
)

const servedFileSize = 64 << 20

type readFunc func(ctx context.Context, w io.Writer, file int, offset, length int64) error

// server is a cache under test.
type server struct {
	pid    int
	stored string // the folder of its blocks
	read   readFunc
}

// Servers lists the caches that the part "serve" compares.
func Servers() []string { return []string{"tess", "xcache-checking", "xcache", "nginx"} }

// serve gives each server, in turn and on the same cores, the same reads of files that it holds in memory.
func (b *bench) serve(ctx context.Context) error {
	files := int(max(b.DataBytes/servedFileSize, 1))
	if err := b.writeArchive(ctx, files, servedFileSize); err != nil {
		return err
	}
	for _, name := range b.Servers {
		measure := func(s server) error { return b.measure(ctx, name, s, files) }
		var err error
		switch name {
		case "tess":
			err = b.withGrid(ctx, name, b.spec(1, 2*int64(files)*servedFileSize), files, func(g *grid) error {
				cache := g.Process(cacheName(0))
				if err := pin(cache.PID, b.cores[:b.Cores]); err != nil {
					return err
				}
				return measure(server{cache.PID, cache.Dir, g.read})
			})
		case "xcache", "xcache-checking":
			err = b.withXCache(ctx, name, name != "xcache", measure)
		case "nginx":
			err = b.withNginx(ctx, measure)
		default:
			err = fmt.Errorf("there is no such server; choose from %s", strings.Join(Servers(), ", "))
		}
		if err := errors.Join(err, os.RemoveAll(filepath.Join(b.dir, name))); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

// workload reads ranges of a length, at random multiples of step.
type workload struct {
	name         string
	length, step int64
}

func (b *bench) measure(ctx context.Context, name string, s server, files int) error {
	for range 2 { // a peer may still be writing after the first pass
		if wrong, err := wrongFiles(ctx, s, files); err != nil || wrong > 0 {
			return fmt.Errorf("warm the cache: %d wrong files: %w", wrong, err)
		}
	}
	if dir, err := os.Open(b.dir); err == nil { // so that write-back does not run during the measurement
		_ = errors.Join(unix.Syncfs(int(dir.Fd())), dir.Close())
	}
	for _, w := range []workload{
		{"whole files", servedFileSize, servedFileSize}, {"1 MiB ranges", 1 << 20, 1 << 20},
		{"64 KiB ranges", 64 << 10, 64 << 10}, {"64 KiB ranges, unaligned", 64 << 10, 1},
	} {
		rate, server, reader := Figure{Name: name + ", " + w.name, Unit: "GB/s"}, 0.0, 0.0
		var total float64
		for range b.Repeats {
			server, reader = server-proc.FamilyCPUSeconds(s.pid), reader-proc.CPUSeconds(os.Getpid())
			run, gigabytes, err := b.load(ctx, b.Readers, w, files, func(int) readFunc { return s.read })
			if err != nil {
				return err
			}
			server, reader = server+proc.FamilyCPUSeconds(s.pid), reader+proc.CPUSeconds(os.Getpid())
			rate.Runs, total = append(rate.Runs, run), total+gigabytes
		}
		b.report(rate)
		b.report(Figure{"  server's processor time", "s/GB", []float64{server / total}})
		b.report(Figure{"  readers' processor time", "s/GB", []float64{reader / total}})
	}
	if err := flipBytes(s.stored); err != nil {
		return err
	}
	wrong, _ := wrongFiles(ctx, s, files) // a read that fails has served no wrong file
	b.report(Figure{name + ", wrong files after disk damage", "files", []float64{float64(wrong)}})
	return nil
}

type counter struct{ atomic.Int64 }

func (c *counter) Write(p []byte) (int, error) {
	c.Add(int64(len(p)))
	return len(p), nil
}

// load keeps readers busy for the bench's Duration. It returns their rate until then in GB/s,
// and the gigabytes that they had read once they had all finished.
func (b *bench) load(ctx context.Context, readers int, w workload, files int, reader func(i int) readFunc) (rate, gigabytes float64, err error) {
	var got counter
	var ended atomic.Bool
	began := time.Now()
	counted := make(chan struct{})
	time.AfterFunc(b.Duration, func() {
		rate = float64(got.Load()) / 1e9 / time.Since(began).Seconds()
		ended.Store(true)
		close(counted)
	})
	err = flow.Parallel(ctx, readers, readers, func(_ context.Context, i int) error {
		for read := reader(i); !ended.Load(); {
			offset := rand.Int64N((servedFileSize-w.length)/w.step+1) * w.step
			if err := read(ctx, &got, rand.IntN(files), offset, w.length); err != nil {
				return err
			}
		}
		return nil
	})
	<-counted
	return rate, float64(got.Load()) / 1e9, err
}

// wrongFiles counts the files that are served whole with content other than the archive's.
func wrongFiles(ctx context.Context, s server, files int) (int64, error) {
	var wrong atomic.Int64
	err := flow.Parallel(ctx, files, 8, func(_ context.Context, i int) error {
		got, want := crc32.NewIEEE(), crc32.NewIEEE()
		if err := s.read(ctx, got, i, 0, servedFileSize); err != nil {
			return err
		}
		if _, err := io.CopyN(want, noise(i), servedFileSize); err != nil || got.Sum32() != want.Sum32() {
			wrong.Add(1)
		}
		return nil
	})
	return wrong.Load(), err
}

// flipBytes changes one byte in the middle of each file of blocks under dir.
func flipBytes(dir string) error {
	return filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := d.Info()
		if err != nil || d.IsDir() || info.Size() < 1<<20 {
			return nil //nolint:nilerr // a server's small files come and go
		}
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		var b [1]byte
		if _, err = f.ReadAt(b[:], info.Size()/2+1000); err == nil {
			_, err = f.WriteAt([]byte{^b[0]}, info.Size()/2+1000)
		}
		return errors.Join(err, f.Close())
	})
}

// crowd has thousands of readers read one file, from one cache and then from several, each on a core of its own.
func (b *bench) crowd(ctx context.Context) error {
	const readers = 2000
	if err := b.writeArchive(ctx, 1, servedFileSize); err != nil {
		return err
	}
	for _, caches := range []int{1, b.Cores} {
		rate := Figure{Name: fmt.Sprintf("%d readers of one file, %d one-core caches", readers, caches), Unit: "GB/s"}
		err := b.withGrid(ctx, fmt.Sprint("grid", caches), b.spec(caches, 1<<30), 1, func(g *grid) error {
			for i := range caches {
				if err := pin(g.Process(cacheName(i)).PID, b.cores[i:i+1]); err != nil {
					return err
				}
			}
			clients := make([]readFunc, readers)
			for i := range clients {
				c := g.newClient() // as so many pilots would have
				defer c.Close()
				clients[i] = func(ctx context.Context, w io.Writer, _ int, offset, length int64) error {
					return c.Copy(ctx, w, g.inputs[0], offset, length)
				}
			}
			for range 1 + b.Repeats {
				run, _, err := b.load(ctx, readers, workload{"", 4 << 20, 4 << 20}, 1, func(i int) readFunc { return clients[i] })
				if err != nil {
					return err
				}
				rate.Runs = append(rate.Runs, run)
			}
			return nil
		})
		if err != nil {
			return err
		}
		rate.Runs = rate.Runs[1:] // the first made the connections and filled the caches
		b.report(rate)
	}
	return nil
}
