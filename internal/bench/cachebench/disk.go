package cachebench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/proc"
	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/content"
)

// disk reads files that the cache holds only on disk, and compares that with reading the same bytes straight from the disk.
func (b *bench) disk(ctx context.Context) error {
	files := int(max(b.DataBytes/servedFileSize, 1))
	if err := b.writeArchive(ctx, files, servedFileSize); err != nil {
		return err
	}
	return b.withGrid(ctx, "grid", b.spec(1, 2*int64(files)*servedFileSize), files, func(g *grid) error {
		cache := g.Process(cacheName(0))
		if err := errors.Join(pin(cache.PID, b.cores[:b.Cores]), g.readAll(ctx, 8)); err != nil {
			return err
		}
		g.Kill(originName)
		segments, err := filepath.Glob(filepath.Join(cache.Dir, "segments", "*"))
		if err != nil {
			return err
		}
		for _, readers := range []int{1, 16} {
			served := Figure{Name: fmt.Sprintf("served from disk, %d readers", readers), Unit: "GB/s"}
			direct := Figure{Name: "  the disk itself, 4 MiB direct reads", Unit: "GB/s"}
			buffered := Figure{Name: "  the disk through the page cache, 256 KiB reads", Unit: "GB/s"}
			timed := func(f *Figure, read func() error) error {
				if err := flow.Parallel(ctx, len(segments), 16, func(_ context.Context, i int) error { return uncache(segments[i]) }); err != nil {
					return err
				}
				began := time.Now()
				err := read()
				f.Runs = append(f.Runs, float64(files)*servedFileSize/1e9/time.Since(began).Seconds())
				return err
			}
			for range b.Repeats {
				err := errors.Join(
					timed(&served, func() error { return g.readAll(ctx, readers) }),
					timed(&direct, func() error { return readFiles(ctx, segments, readers, unix.O_DIRECT, 4<<20) }),
					timed(&buffered, func() error { return readFiles(ctx, segments, readers, 0, 256<<10) }))
				if err != nil {
					return err
				}
			}
			b.report(served)
			b.report(direct)
			b.report(buffered)
		}
		return nil
	})
}

// uncache drops a file from the page cache.
func uncache(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close())
}

func readFiles(ctx context.Context, paths []string, readers, flags, each int) error {
	return flow.Parallel(ctx, len(paths), readers, func(_ context.Context, i int) error { return readFile(paths[i], flags, each) })
}

func readFile(path string, flags, each int) error {
	f, err := os.OpenFile(path, os.O_RDONLY|flags, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	buf := make([]byte, each) // Go aligns an allocation this large to a page
	for n := len(buf); n == len(buf); {
		if n, err = f.Read(buf); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
	}
	return nil
}

// start kills a cache that holds many files, and times its restart up to the first verified read.
func (b *bench) start(ctx context.Context) error {
	const capacity = 1 << 40
	if err := b.writeArchive(ctx, 1, 1<<20); err != nil {
		return err
	}
	return b.withGrid(ctx, "grid", b.spec(1, capacity), 1, func(g *grid) error {
		if err := g.readAll(ctx, 1); err != nil {
			return err
		}
		g.Kill(originName) // so the read can only be a hit
		g.Signal(cacheName(0), unix.SIGTERM)
		g.Wait(cacheName(0))
		dir := g.Process(cacheName(0)).Dir
		if err := addFiles(ctx, dir, capacity, b.Files); err != nil {
			return err
		}
		took := Figure{Name: fmt.Sprintf("start with %d files, to the first read", b.Files), Unit: "s"}
		memory := Figure{Name: "  peak memory by then", Unit: "MB"}
		for range b.Repeats {
			if err := uncache(filepath.Join(dir, "index")); err != nil {
				return err
			}
			began := time.Now()
			if err := g.Start(cacheName(0)); err != nil {
				return err
			}
			pid := g.Process(cacheName(0)).PID
			if err := errors.Join(pin(pid, b.cores[:b.Cores]), g.readAll(ctx, 1)); err != nil {
				return err
			}
			took.Runs = append(took.Runs, time.Since(began).Seconds())
			_, peak := proc.Memory(pid)
			memory.Runs = append(memory.Runs, float64(peak)/1e6)
			g.Kill(cacheName(0))
		}
		b.report(took)
		b.report(memory)
		return nil
	})
}

// addFiles puts small files in a stopped cache, through the code that would have stored them.
func addFiles(ctx context.Context, dir string, capacity int64, files int) error {
	store, err := blockstore.Open(dir, capacity, slog.Default())
	if err != nil {
		return err
	}
	defer store.Close()
	return flow.Parallel(ctx, files, 4, func(_ context.Context, i int) error {
		data := fmt.Sprint("file number ", i)
		tree, err := content.BuildTree(strings.NewReader(data), int64(len(data)))
		if err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		file := store.File(1<<32+uint64(i), tree.File)
		defer file.Close()
		w, err := file.Place(0, 1, blockstore.Urgent)
		if err != nil {
			return err
		}
		defer w.Close()
		if err := w.Prepare(); err != nil {
			return err
		}
		return errors.Join(w.Put(tree.File, content.Block{Data: []byte(data)}), w.Flush())
	})
}
