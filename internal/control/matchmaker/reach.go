package matchmaker

import (
	"context"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/api"
)

// untold is the count of a member that cannot say. It falls short of no other, and is no reason to give it the lead.
const untold = math.MaxUint32

// storesReached counts the stores that answer this member.
func storesReached(ctx context.Context, d *api.Directory, toStores http.RoundTripper) uint32 {
	ctx, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	var reached atomic.Uint32
	var calls sync.WaitGroup
	for _, store := range d.Servers(api.Role_ROLE_STORE, "") {
		calls.Go(func() {
			if answers(ctx, toStores, store.GetAddress()) {
				reached.Add(1)
			}
		})
	}
	calls.Wait()
	return reached.Load()
}

// A reach hands the lead over when this member is cut off from stores that another reaches. Only the leader starts
// chains and merges, for which it reads outputs, and any two stores may hold both copies of one.
type reach struct {
	directory func() *api.Directory
	own       func(context.Context) uint32            // counts the stores that this member reaches
	other     func(context.Context, *api.Node) uint32 // and those that a member does, if it says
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
		if !cutOff(d, r.own(ctx)) {
			good = time.Now()
		} else if time.Since(good) > d.Lease() {
			r.yield(ctx, d)
		}
	}
}

func cutOff(d *api.Directory, reached uint32) bool {
	return int(reached)+2 <= len(d.Servers(api.Role_ROLE_STORE, ""))
}

// survey counts the stores that each of the members reaches, and those that this one does.
func (r reach) survey(ctx context.Context, members []*api.Node) (counts []uint32, own uint32) {
	counts = make([]uint32, len(members))
	var calls sync.WaitGroup
	for i, m := range members {
		calls.Go(func() { counts[i] = r.other(ctx, m) })
	}
	calls.Wait()
	return counts, r.own(ctx) // afterwards, or stores that have just started would seem to answer only the others
}

// fallsShort names the members that are cut off from stores, and reach fewer than this one.
func (r reach) fallsShort(ctx context.Context) (names []string) {
	d := r.directory()
	members := d.Servers(api.Role_ROLE_MATCHMAKER, "")
	counts, own := r.survey(ctx, members)
	for i, m := range members {
		if counts[i] < own && cutOff(d, counts[i]) {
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
		if counts[i] <= own || counts[i] == untold || m.GetDraining() {
			avoid = append(avoid, m.GetName())
		}
	}
	if len(avoid) < len(members) {
		r.handOver(ctx, avoid...)
	}
}
