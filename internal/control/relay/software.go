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

// A provider reads the sent files and software of the stock's tasks through the region's caches. No plan stages those,
// so a task that had yet to start here would otherwise find its data, and not its program. The relay's lock guards its maps.
type provider struct {
	*relay
	fetch   func(*api.Input) error
	workers errgroup.Group
	read    map[uint64]float64 // when, by file
	busy    map[uint64]bool    // by task
}

func newProvider(r *relay, fetch func(*api.Input) error) *provider {
	p := &provider{relay: r, fetch: fetch, read: map[uint64]float64{}, busy: map[uint64]bool{}}
	p.workers.SetLimit(providedAtOnce)
	return p
}

func (r *relay) provide(ctx context.Context) error {
	caches := cacheclient.New(r.node.Dialer, r.node.Region, r.node.Directory)
	defer caches.Close()
	p := newProvider(r, func(in *api.Input) error {
		call, cancel := context.WithTimeout(ctx, 2*r.node.Directory().Lease())
		defer cancel()
		return caches.Copy(call, io.Discard, in, 0, in.GetFile().GetSize())
	})
	for sleep(ctx, r.node.Directory().Lease(), r.restocked) {
		p.round()
	}
	_ = p.workers.Wait() // none fails
	return ctx.Err()
}

// round starts on each task that an earlier round is not still at.
func (p *provider) round() {
	p.mu.Lock()
	tickets := slices.DeleteFunc(p.ledger.OneOfEachTask(), func(t *api.Ticket) bool { return p.busy[t.GetId().GetTask()] })
	for _, t := range tickets {
		p.busy[t.GetId().GetTask()] = true
	}
	maps.DeleteFunc(p.read, func(_ uint64, at float64) bool { return p.leases() > at+rereadLeases })
	p.mu.Unlock()
	for _, t := range tickets {
		p.workers.Go(func() error {
			needed, others := brought(t)
			if p.fetchAll(needed) {
				p.change(func() { p.ledger.HasFiles(t.GetId().GetTask()) })
			}
			p.fetchAll(others)
			p.change(func() { delete(p.busy, t.GetId().GetTask()) })
			return nil
		})
	}
}

// fetchAll reports whether every file has now been read. If not, the next round tries again.
func (p *provider) fetchAll(files []*api.Input) (all bool) {
	all = true
	for _, in := range files {
		p.mu.Lock()
		_, has := p.read[in.GetFile().GetId()]
		p.mu.Unlock()
		switch {
		case has:
		case p.fetch(in) == nil:
			p.change(func() { p.read[in.GetFile().GetId()] = p.leases() })
		default:
			all = false
		}
	}
	return all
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
