package cachebench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"time"

	"example.org/tess/internal/bench/flow"
	"example.org/tess/internal/syntax/units"
)

const fillSeconds = 20 // at the link's rate, for each file

// fill has one reader, or one for each fastLink of the rate, read files, one after another, over a long link that is idle at first.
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
	if err := b.writeArchive(ctx, files, min(size, 256<<20)); err != nil {
		return err
	}
	for i := range files { // the rest is a hole, since nothing on the way compresses
		if err := os.Truncate(filepath.Join(b.archive(), fileName(i)), size); err != nil {
			return err
		}
	}
	readers := int64(math.Ceil(rate / fastLink))
	spec := b.spec(1, max(4<<30, int64(4*rate)))
	spec.Nodes[1].Address, spec.Nodes[1].Listen = farAddress, nearAddress
	return b.withGrid(ctx, "grid", spec, files, func(g *grid) error {
		// Reading a last byte makes the origin hash the file, which is not the link's doing.
		if err := flow.Parallel(ctx, files, files, func(_ context.Context, i int) error { return g.read(ctx, io.Discard, i, size-1, 1) }); err != nil {
			return err
		}
		var used []float64
		for i := range files {
			began := time.Now()
			if err := flow.Parallel(ctx, int(readers), int(readers), func(_ context.Context, part int) error {
				from, to := size*int64(part)/readers, size*int64(part+1)/readers
				return g.read(ctx, io.Discard, i, from, to-from)
			}); err != nil {
				return err
			}
			used = append(used, fillSeconds/time.Since(began).Seconds())
		}
		b.report(Figure{fmt.Sprintf("fill at %s/s and %v", units.Size(rate).Human(), longRoundTrip), "of the link", used[1:]})
		b.report(Figure{"  the first file, from an idle link", "of the link", used[:1]})
		return nil
	})
}
