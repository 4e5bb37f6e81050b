package cachebench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/bench/proc"
)

const (
	costFileSize = 256 << 20
	// Sparse reads take a tenth of a file, in baskets of this mean size.
	meanBasket = 40_000
)

type span struct {
	file           int
	offset, length int64
}

// costSpans cuts files as a pilot does when it copies them, or else picks a few columns' baskets.
func costSpans(files int, sparse bool) (spans []span) {
	random := rand.New(rand.NewPCG(1, 2))
	for file := range files {
		for at := int64(0); at < costFileSize; {
			length, gap := int64(32<<20), int64(0)
			if sparse {
				length, gap = 1+int64(random.ExpFloat64()*meanBasket), int64(random.ExpFloat64()*9*meanBasket)
			}
			spans = append(spans, span{file, at, min(length, costFileSize-at)})
			at += length + gap
		}
	}
	return spans
}

// figures gathers the runs of several figures, in the order in which they first come.
type figures []*Figure

func (all *figures) add(name, unit string, value float64) {
	for _, f := range *all {
		if f.Name == name {
			f.Runs = append(f.Runs, value)
			return
		}
	}
	*all = append(*all, &Figure{name, unit, []float64{value}})
}

// cost measures each process's time for every gigabyte that readers want, over loopback: while a cache fills, and once it is warm.
func (b *bench) cost(ctx context.Context) error {
	files := int(max(b.DataBytes/costFileSize, 1))
	if err := b.writeArchive(ctx, files, costFileSize); err != nil {
		return err
	}
	spec, log := b.spec(1, 2*int64(files)*costFileSize), filepath.Join(b.dir, "sent")
	spec.Nodes[1].Args = append(spec.Nodes[1].Args, "--access-log", log)
	var all figures
	err := b.withGrid(ctx, "grid", spec, files, func(g *grid) error {
		err := g.readAll(ctx, 8) // the origin hashes them
		for i := 0; i < 2*b.Repeats && err == nil; i++ {
			name, spans := []string{"whole", "sparse"}[i%2], costSpans(files, i%2 == 1)
			err = errors.Join(g.emptyCache(ctx), os.Truncate(log, 0),
				b.timeSpans(ctx, g, &all, name+", cold", spans, 1, log), b.timeSpans(ctx, g, &all, name+", warm", spans, 4+i%2*16, ""))
		}
		return err
	})
	for _, f := range all {
		b.report(*f)
	}
	return err
}

// emptyCache restarts the cache with none of its blocks.
func (g *grid) emptyCache(ctx context.Context) error {
	g.Kill(cacheName(0))
	dir := g.Process(cacheName(0)).Dir
	return errors.Join(os.RemoveAll(filepath.Join(dir, "segments")), os.Remove(filepath.Join(dir, "index")), g.Start(cacheName(0)), g.read(ctx, io.Discard, 0, 0, 1))
}

// timeSpans reads spans so many times over. If the origin's log is given, the origin is measured too.
func (b *bench) timeSpans(ctx context.Context, g *grid, all *figures, name string, spans []span, passes int, log string) error {
	roles, pids := []string{"cache", "readers"}, []int{g.Process(cacheName(0)).PID, os.Getpid()}
	if log != "" {
		roles, pids = append(roles, "origin"), append(pids, g.Process(originName).PID)
	}
	before := make([]float64, len(pids))
	for i, pid := range pids {
		before[i] = proc.CPUSeconds(pid)
	}
	var got counter
	began := time.Now()
	err := flow.Parallel(ctx, passes*len(spans), b.Readers, func(_ context.Context, i int) error {
		s := spans[i%len(spans)]
		return g.read(ctx, &got, s.file, s.offset, s.length)
	})
	gigabytes := float64(got.Load()) / 1e9
	all.add(name, "GB/s", gigabytes/time.Since(began).Seconds())
	for i, pid := range pids {
		all.add(fmt.Sprintf("%s: %s", name, roles[i]), "s/GB", (proc.CPUSeconds(pid)-before[i])/gigabytes)
	}
	if log == "" || err != nil {
		return err
	}
	sent, err := sentBytes(log)
	all.add(name+": fetched", "of those wanted", float64(sent)/float64(got.Load()))
	return err
}

func sentBytes(log string) (total int64, _ error) {
	f, err := os.Open(log)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	var line struct{ Length int64 }
	for lines := json.NewDecoder(f); lines.Decode(&line) == nil; {
		total += line.Length
	}
	return total, nil
}
