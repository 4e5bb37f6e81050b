package cachebench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.org/tess/internal/units"
)

// stage has the planner bring many short files over a long link, for jobs that take no time. The matchmaker is beyond the link too.
func (b *bench) stage(ctx context.Context) error {
	for _, rate := range b.LinkRates {
		if err := errors.Join(b.stageAt(ctx, rate), os.RemoveAll(filepath.Join(b.dir, "grid"))); err != nil {
			return err
		}
	}
	return nil
}

func (b *bench) stageAt(ctx context.Context, rate float64) error {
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
	spec.Layout.Regions[0].LinkBytesPerS = rate
	spec.Nodes[0].Address, spec.Nodes[0].Listen = "10.9.0.2:7778", "10.9.0.1:7778"
	spec.Nodes[1].Address, spec.Nodes[1].Listen = farAddress, nearAddress
	return b.withGrid(ctx, "grid", spec, 1, func(g *grid) error {
		used := Figure{Name: fmt.Sprintf("staging at %s/s and %v", units.Size(rate).Human(), longRoundTrip), Unit: "of the link"}
		for repeat := range b.Repeats {
			name, paths := fmt.Sprint("night", repeat), make([]string, files)
			for i := range paths {
				paths[i] = fileName(repeat*files + i)
			}
			if _, err := g.admin.AddDataset(ctx, name, paths...); err != nil {
				return err
			}
			began := time.Now()
			if _, err := b.tess(ctx, g, "submit", "--wait", "--dataset", name, "--", "true", "{input}"); err != nil {
				return err
			}
			used.Runs = append(used.Runs, fillSeconds/time.Since(began).Seconds())
		}
		b.report(used)
		return nil
	})
}
