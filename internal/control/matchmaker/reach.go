package matchmaker

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/api"
)

// A probe calls the servers of one role.
type probe struct {
	role      api.Role
	directory func() *api.Directory
	transport http.RoundTripper
}

// count counts those that answer this member.
func (p probe) count(ctx context.Context) uint32 {
	ctx, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	var reached atomic.Uint32
	var calls sync.WaitGroup
	for _, server := range p.directory().Servers(p.role, "") {
		calls.Go(func() {
			if answers(ctx, p.transport, server.GetAddress()) {
				reached.Add(1)
			}
		})
	}
	calls.Wait()
	return reached.Load()
}

// strictly returns count for a leader. While its log gets nowhere though enough stores answer, they must take a large call too.
func (p probe) strictly(stuck func() bool) func(context.Context) uint32 {
	return func(ctx context.Context) uint32 {
		if reached := p.count(ctx); reached < 2 || !stuck() {
			return reached
		}
		return probe{p.role, p.directory, padded{p.transport}}.count(ctx)
	}
}

// padded makes a call larger than any packet, so that a link which drops large ones counts as cut.
type padded struct{ next http.RoundTripper }

func (p padded) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	const size = 64 << 10 // TLS sends its first 40 KB or so in small records
	r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(make([]byte, size))), size
	return p.next.RoundTrip(r)
}

// A reach hands the lead over when this member is cut off from servers that another reaches. There is one for stores, and one for origins.
type reach struct {
	directory func() *api.Directory
	cutOff    func(d *api.Directory, reached uint32) bool
	own       func(context.Context) uint32            // counts the servers that this member reaches
	other     func(context.Context, *api.Node) uint32 // and those that a member does, if it says
	unfit     func(context.Context) []string          // if set, names the members that would give the lead back for a weightier reason
	handOver  func(ctx context.Context, avoid ...string)
}

func (r reach) lead(ctx context.Context) {
	for good := time.Now(); ; {
		d := r.directory()
		select {
		case <-time.After(d.Lease() / 3):
		case <-ctx.Done():
			return
		}
		if !r.cutOff(d, r.own(ctx)) {
			good = time.Now()
		} else if time.Since(good) > d.Lease() {
			r.yield(ctx, d)
		}
	}
}

// Only the leader starts chains and merges, for which it reads outputs, and any two stores may hold both copies of one.
func cutOffFromStores(d *api.Directory, reached uint32) bool {
	return int(reached)+2 <= len(d.Servers(api.Role_ROLE_STORE, ""))
}

// orStuck is cutOffFromStores for a leader, whose log may have stalled because a store that answers is hung or full.
func orStuck(stuck func() bool) func(*api.Directory, uint32) bool {
	return func(d *api.Directory, reached uint32) bool { return cutOffFromStores(d, reached) || stuck() }
}

// Only the leader lists a folder, for which it asks every origin.
func cutOffFromOrigins(d *api.Directory, reached uint32) bool {
	return int(reached) < len(d.Servers(api.Role_ROLE_ORIGIN, ""))
}

// survey counts the servers that each of the members reaches, and those that this one does.
func (r reach) survey(ctx context.Context, members []*api.Node) (counts []uint32, own uint32) {
	counts = make([]uint32, len(members))
	var calls sync.WaitGroup
	for i, m := range members {
		calls.Go(func() { counts[i] = r.other(ctx, m) })
	}
	calls.Wait()
	return counts, r.own(ctx) // afterwards, or servers that have just started would seem to answer only the others
}

// fallsShort names the members that are cut off, and reach fewer than this one.
func (r reach) fallsShort(ctx context.Context) (names []string) {
	d := r.directory()
	members := d.Servers(api.Role_ROLE_MATCHMAKER, "")
	counts, own := r.survey(ctx, members)
	for i, m := range members {
		if counts[i] < own && r.cutOff(d, counts[i]) {
			names = append(names, m.GetName())
		}
	}
	return names
}

func (r reach) yield(ctx context.Context, d *api.Directory) {
	members := d.Servers(api.Role_ROLE_MATCHMAKER, "")
	counts, own := r.survey(ctx, members)
	var avoid []string
	for i, m := range members {
		if counts[i] <= own || m.GetDraining() {
			avoid = append(avoid, m.GetName())
		}
	}
	if len(avoid) < len(members) && r.unfit != nil {
		avoid = append(avoid, r.unfit(ctx)...)
	}
	if slices.ContainsFunc(members, func(m *api.Node) bool { return !slices.Contains(avoid, m.GetName()) }) {
		r.handOver(ctx, avoid...)
	}
}
