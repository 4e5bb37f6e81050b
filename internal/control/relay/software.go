package relay

import (
	"context"
	"io"
	"maps"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/cacheclient"
)

// rereadLeases is how long a file that has been read is taken to stay in the caches.
const rereadLeases = 60

// provide reads the sent files and software of the stock's tasks through the region's caches. No plan stages those,
// so a task that had yet to start here would otherwise find its data, and not its program.
func (r *relay) provide(ctx context.Context) error {
	caches := cacheclient.New(r.node.Dialer, r.node.Region, r.node.Directory)
	defer caches.Close()
	read := map[uint64]float64{} // when, by file
	for sleep(ctx, r.node.Directory().Lease(), r.restocked) {
		r.mu.Lock()
		tickets := r.ledger.OneOfEachTask()
		r.mu.Unlock()
		maps.DeleteFunc(read, func(_ uint64, at float64) bool { return r.leases() > at+rereadLeases })
		for _, t := range tickets {
			for _, in := range brought(t) {
				if f := in.GetFile(); f != nil && read[f.GetId()] == 0 && f.GetSize() <= api.StockedSoftwareBytes {
					call, cancel := context.WithTimeout(ctx, 2*r.node.Directory().Lease())
					if caches.Copy(call, io.Discard, in, 0, f.GetSize()) == nil {
						read[f.GetId()] = r.leases()
					}
					cancel()
				}
			}
		}
	}
	return ctx.Err()
}

// brought lists what a ticket's job brings to its machine. Some may be nil.
func brought(t *api.Ticket) (all []*api.Input) {
	b := &api.Binding{}
	if proto.Unmarshal(t.GetBinding(), b) != nil {
		return nil
	}
	for _, tree := range []*api.Input{b.GetBundle(), b.GetImage(), b.GetSoftware().GetTree()} {
		all = append(append(all, tree), tree.GetPacks()...)
	}
	return all
}
