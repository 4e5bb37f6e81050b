package cachebench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/syntax/units"
)

const fillSeconds = 20 // at the link's rate, for each file

// fill has one reader read files, one after another, over a long link that is idle at first.
func (b *bench) fill(ctx context.Context) error {
	for _, rate := range b.LinkRates {
		if err := errors.Join(b.fillAt(ctx, rate), os.RemoveAll(filepath.Join(b.dir, "grid"))); err != nil {
			return err
		}
	}
	return nil
}

func (b *bench) fillAt(ctx context.Context, rate float64) error {
	link, err := openLongLink(ctx, rate, b.Congestion)
	if err != nil {
		return err
	}
	defer link.close()
	size, files := int64(rate*fillSeconds), 1+b.Repeats
	if err := b.writeArchive(ctx, files, size); err != nil {
		return err
	}
	spec := b.spec(1, 4<<30)
	spec.Nodes[1].Address, spec.Nodes[1].Listen = farAddress, nearAddress
	return b.withGrid(ctx, "grid", spec, files, func(g *grid) error {
		// Reading a last byte makes the origin hash the file, which is not the link's doing.
		if err := flow.Parallel(ctx, files, files, func(_ context.Context, i int) error { return g.read(ctx, io.Discard, i, size-1, 1) }); err != nil {
			return err
		}
		var used []float64
		for i := range files {
			began := time.Now()
			if err := g.read(ctx, io.Discard, i, 0, size); err != nil {
				return err
			}
			used = append(used, fillSeconds/time.Since(began).Seconds())
		}
		b.report(Figure{fmt.Sprintf("fill at %s/s and %v", units.Size(rate).Human(), longRoundTrip), "of the link", used[1:]})
		b.report(Figure{"  the first file, from an idle link", "of the link", used[:1]})
		return nil
	})
}
