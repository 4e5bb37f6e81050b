package relay

import (
	"context"
	"io"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/data/cacheclient"
)

const (
	// rereadLeases is how long a file that has been read is taken to stay in the caches.
	rereadLeases = 60
	// providedAtOnce lets other tasks pass one whose files cannot be read.
	providedAtOnce = 8
)

// provide reads the sent files and software of the stock's tasks through the region's caches. No plan stages those,
// so a task that had yet to start here would otherwise find its data, and not its program.
func (r *relay) provide(ctx context.Context) error {
	caches := cacheclient.New(r.node.Dialer, r.node.Region, r.node.Directory)
	defer caches.Close()
	read := map[uint64]float64{}
	for sleep(ctx, r.node.Directory().Lease(), r.restocked) {
		r.provideOnce(read, func(in *api.Input) error {
			call, cancel := context.WithTimeout(ctx, 2*r.node.Directory().Lease())
			defer cancel()
			return caches.Copy(call, io.Discard, in, 0, in.GetFile().GetSize())
		})
	}
	return ctx.Err()
}

// provideOnce releases each task whose files have all been fetched. The map has when each file last was.
func (r *relay) provideOnce(read map[uint64]float64, fetch func(*api.Input) error) {
	r.mu.Lock()
	tickets := r.ledger.OneOfEachTask()
	r.mu.Unlock()
	maps.DeleteFunc(read, func(_ uint64, at float64) bool { return r.leases() > at+rereadLeases })
	fetchAll := func(files []*api.Input) (all bool) {
		all = true
		for _, in := range files {
			r.mu.Lock()
			_, has := read[in.GetFile().GetId()]
			r.mu.Unlock()
			if has {
				continue
			}
			if fetch(in) != nil { // the next round tries again
				all = false
				continue
			}
			r.mu.Lock()
			read[in.GetFile().GetId()] = r.leases()
			r.mu.Unlock()
		}
		return all
	}
	var tasks errgroup.Group
	tasks.SetLimit(providedAtOnce)
	for _, t := range tickets {
		tasks.Go(func() error {
			needed, others := brought(t)
			if fetchAll(needed) {
				r.change(func() { r.ledger.HasFiles(t.GetId().GetTask()) })
			}
			fetchAll(others)
			return nil
		})
	}
	_ = tasks.Wait()
}

// brought lists what a ticket's job brings to its machine. The job does not wait for the others:
// they are the small files of a tree so large that its task is stocked only where it has run.
func brought(t *api.Ticket) (needed, others []*api.Input) {
	b := &api.Binding{}
	if proto.Unmarshal(t.GetBinding(), b) != nil {
		return nil, nil
	}
	for _, tree := range []*api.Input{b.GetBundle(), b.GetImage(), b.GetSoftware().GetTree()} {
		if tree == nil {
			continue
		}
		files, size := append([]*api.Input{tree}, tree.GetPacks()...), int64(0)
		for _, in := range files {
			size += in.GetFile().GetSize()
		}
		if size <= api.StockedSoftwareBytes {
			needed = append(needed, files...)
		} else {
			others = append(others, slices.DeleteFunc(files, func(in *api.Input) bool { return in.GetFile().GetSize() > api.StockedSoftwareBytes })...)
		}
	}
	return needed, others
}
