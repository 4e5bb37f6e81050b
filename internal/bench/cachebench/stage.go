package cachebench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/syntax/units"
)

// stage has the planner bring many short files over a long link, for jobs that take no time. The matchmaker is beyond the link too.
func (b *bench) stage(ctx context.Context) error {
	for _, rate := range b.LinkRates {
		for _, hashed := range []bool{true, false} {
			if err := errors.Join(b.stageAt(ctx, rate, hashed), os.RemoveAll(filepath.Join(b.dir, "grid"))); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *bench) stageAt(ctx context.Context, rate float64, hashed bool) error {
	const filesEachSecond, caches = 5, 3
	link, err := openLongLink(ctx, rate, b.Congestion)
	if err != nil {
		return err
	}
	defer link.close()
	size, files := int64(rate/filesEachSecond), fillSeconds*filesEachSecond
	if err := b.writeArchive(ctx, files*b.Repeats, size); err != nil {
		return err
	}
	spec := withPilot(b.spec(caches, 4<<30), 16)
	accessLog := filepath.Join(b.dir, "grid", "sent.jsonl")
	spec.Nodes[1].Args = append(spec.Nodes[1].Args, "--access-log", accessLog)
	spec.Layout.Regions[0].LinkBytesPerS = rate
	spec.Nodes[0].Address, spec.Nodes[0].Listen = "10.9.0.2:7778", "10.9.0.1:7778"
	spec.Nodes[1].Address, spec.Nodes[1].Listen = farAddress, nearAddress
	return b.withGrid(ctx, "grid", spec, 1, func(g *grid) error {
		used := Figure{Name: fmt.Sprintf("staging at %s/s and %v", units.Size(rate).Human(), longRoundTrip), Unit: "of the link"}
		if !hashed {
			used.Name = "  of files that the origin must first hash"
		}
		for repeat := range b.Repeats {
			name, paths := fmt.Sprint("night", repeat), make([]string, files)
			for i := range paths {
				paths[i] = fileName(repeat*files + i)
			}
			if _, err := g.admin.AddDataset(ctx, name, paths...); err != nil {
				return err
			}
			if hashed {
				if err := hashAll(ctx, g, name, paths, size); err != nil {
					return err
				}
			}
			if _, err := b.tess(ctx, g, "submit", "--wait", "--dataset", name, "--", "true", "{input}"); err != nil {
				return err
			}
			staged := int64(files) * (size - size%content.BlockSize) // all but the last blocks
			took, err := sending(accessLog, staged)
			if err != nil {
				return err
			}
			used.Runs = append(used.Runs, float64(staged)/rate/took.Seconds())
		}
		b.report(used)
		return nil
	})
}

// hashAll reads the last byte of each file, which makes the origin hash it.
func hashAll(ctx context.Context, g *grid, dataset string, paths []string, size int64) error {
	return flow.Parallel(ctx, len(paths), 32, func(ctx context.Context, i int) error {
		opened, err := g.admin.Datasets.Open(ctx, &api.OpenRequest{Dataset: dataset, Path: paths[i], Region: region})
		if err != nil {
			return err
		}
		return g.caches.Copy(ctx, io.Discard, opened.GetInput(), size-1, 1)
	})
}

// sending returns how long the origin took over the last bytes in its log, so many in all.
func sending(accessLog string, total int64) (time.Duration, error) {
	text, err := os.ReadFile(accessLog)
	if err != nil {
		return 0, err
	}
	var first, last int64
	for _, line := range slices.Backward(slices.Collect(bytes.Lines(text))) {
		var run struct {
			Time   int64 `json:"time_ns"`
			Length int64
		}
		if err := json.Unmarshal(line, &run); err != nil {
			return 0, err
		}
		first, last = run.Time, max(last, run.Time)
		total -= run.Length
		if total <= 0 {
			break
		}
	}
	return time.Duration(last - first), nil
}
