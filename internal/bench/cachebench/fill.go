package cachebench

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"example.org/tess/internal/bench/scenario"
	"example.org/tess/internal/bench/shaper"
	"example.org/tess/internal/localgrid"
	"example.org/tess/internal/units"
)

const (
	longRoundTripMs = 150
	fillSeconds     = 20 // at the link's rate, for each file
)

// fill has one reader read cold files over a long link. The first run starts from a cache that knows nothing of the link.
func (b *bench) fill(ctx context.Context) error {
	for _, rate := range b.LinkRates {
		size := int64(rate * fillSeconds)
		if err := b.writeArchive(b.Repeats, size); err != nil {
			return err
		}
		network := shaper.New(&scenario.Topology{
			ControlAt: originName,
			Origins:   []scenario.Origin{{Name: originName, EgressBytesPerS: 10 * rate}},
			Regions:   []scenario.Region{{Name: region, LinkBytesPerS: rate, RTTMs: map[string]float64{originName: longRoundTripMs}}},
		})
		proxy, err := shaper.Listen(ctx, network)
		if err != nil {
			return err
		}
		spec := b.spec(1, max(min(2*size, 2<<30), 64<<20))
		spec.Nodes[2].Proxy = proxy.URL(cacheName(0))
		attach := func(g *localgrid.Grid) {
			network.Attach(shaper.Host{Name: "matchmaker", Kind: scenario.KindControl}, g.Process("matchmaker").Address)
			network.Attach(shaper.Host{Name: originName, Kind: scenario.KindOrigin}, g.Process(originName).Address)
			network.Attach(shaper.Host{Name: cacheName(0), Kind: scenario.KindCache, Region: region}, g.Process(cacheName(0)).Address)
			network.Start()
		}
		used := Figure{Name: fmt.Sprintf("fill at %s/s and %d ms", units.Size(rate).Human(), longRoundTripMs), Unit: "of the link"}
		err = b.withGrid(ctx, "grid", spec, b.Repeats, attach, func(g *grid) error {
			for i := range b.Repeats {
				// The last byte makes the origin hash the file, which is not the link's doing.
				if err := g.read(ctx, io.Discard, i, size-1, 1); err != nil {
					return err
				}
				began := time.Now()
				if err := g.read(ctx, io.Discard, i, 0, size); err != nil {
					return err
				}
				used.Runs = append(used.Runs, fillSeconds/time.Since(began).Seconds())
			}
			return nil
		})
		_ = proxy.Close() // its connections have ended with the grid
		if err != nil {
			return err
		}
		b.report(used)
		if err := os.RemoveAll(filepath.Join(b.dir, "grid")); err != nil {
			return err
		}
	}
	return nil
}
