package cache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"slices"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/sealed"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/outlier"
)

// minOriginPatience allows for a few lost packets on a long link.
const minOriginPatience = 3 * time.Second

var (
	errPassedOver = errors.New("it failed while this run waited for the link")
	errNotOwner   = errors.New("another cache came to own the file while this run waited for the link")
)

type deliverFunc = func(content.File, content.Block) error

// fetch gets a run's blocks from the file's owner or, if that is this cache, from whoever else has them.
func (c *Cache) fetch(r *run, deliver deliverFunc) error {
	if c.site != nil {
		return c.site.fetch(c.life, &api.Input{File: r.entry, Capability: r.capability}, r.first, r.end, deliver)
	}
	for {
		if err := c.fetchAsOwned(r, deliver); !errors.Is(err, errNotOwner) && !errors.Is(err, liveness.ErrSlow) {
			return err
		}
	}
}

// fetchAsOwned goes by who owns the file now.
func (c *Cache) fetchAsOwned(r *run, deliver deliverFunc) error {
	view := c.members.current()
	owner, earlier := c.members.aroundIn(view, r.entry.GetId())
	if owner != nil {
		return c.askOwner(view, owner, r, deliver)
	}
	f, err := content.NewFetch(r.entry, "")
	if err != nil {
		return err
	}
	f.File, f.Patience = r.want, c.patience()
	o := c.stager.orderFor(r.entry.GetId())
	if err := c.askFormers(f, r, o, earlier, deliver); err == nil || local(err) {
		return err
	}
	f.Patience = c.originPatience() << min(r.failures, 3)
	loan := c.borrow(f, r, o, deliver)
	if loan == nil || local(loan) {
		return loan
	}
	err = c.fetchOriginal(f, r, deliver)
	if err != nil && !local(err) && errors.Is(loan, liveness.ErrSlow) && c.borrow(f, r, o, deliver) == nil { // a slow lender is better than none
		return nil
	}
	return err
}

// rest aims f at a server, for the blocks of the run that have not come.
func (r *run) rest(f content.Fetch, server *api.Node) content.Fetch {
	f.Name, f.Address, f.First, f.Count = server.GetName(), server.GetAddress(), r.got, r.end-r.got
	return f
}

// askOwner forwards only to a cache that has the same view and comes earlier in it, and stops
// when the view changes. So caches never wait for each other in a ring.
func (c *Cache) askOwner(v *view, owner *api.Node, r *run, deliver deliverFunc) error {
	req := &api.ReadRequest{Input: &api.Input{File: r.entry, Capability: c.node.Token(auth.Data)}, First: r.got, Count: r.end - r.got, View: v.id}
	each := func(b sealed.Batch) error { return b.Each(deliver) }
	ctx, timing := c.origins.paces.Time(v.ctx, owner.GetName(), c.rank(owner), func(outlier.Verdict) bool {
		now, _ := c.members.aroundIn(v, r.entry.GetId())
		return now != owner // megabytes may still be on their way from it
	})
	if err := c.peers.DoTimed(ctx, timing, sealed.Fetch{Address: owner.GetAddress(), Request: req, File: r.want, Patience: c.patience()}, each); err != nil {
		c.members.doubt(owner)
		return fmt.Errorf("cache %s: %w", owner.GetName(), err)
	}
	return nil
}

// borrow asks the region that a staging order names for the file, if there is one: its owner
// there, and then the caches that may stand in for that one or have owned the file before.
// Their errors say nothing about the file, since the origins decide that.
func (c *Cache) borrow(f content.Fetch, r *run, o *order, deliver deliverFunc) error {
	if !o.borrows(c.node.Region) || r.want.Hash.IsZero() { // only an origin's word is taken for a hash
		return errNotHeld
	}
	lenders := content.Owners(r.entry.GetId(), c.node.Directory().Servers(api.Role_ROLE_CACHE, o.GetFromRegion()))
	for _, lender := range lenders[:min(len(lenders), 1+formerOwners)] {
		if _, lacks := o.lacking.Load(lender.GetName()); lacks || c.lenders.failed.Avoided(lender.GetAddress()) {
			continue
		}
		err := c.cross(c.lenders, lender, f, false, r, deliver)
		if err == nil || local(err) || errors.Is(err, liveness.ErrSlow) {
			return err
		}
		o.lacking.Store(lender.GetName(), true)
	}
	return errNotHeld
}

// local reports whether err arose in this cache, so that another source would not help.
func local(err error) bool {
	return errors.Is(err, errDisk) || errors.Is(err, blockstore.ErrReplaced) || errors.Is(err, errNotOwner)
}

// sources lists the servers that may have a file, best first.
func (c *Cache) sources(entry *api.File) (u *upstream, servers []*api.Node) {
	d := c.node.Directory()
	if entry.GetObject() != "" {
		return c.stores, c.stores.bestFirst(entry, placement.Sources(d, c.node.Region, entry.GetRegions(), entry.GetObject()), c.patience())
	}
	return c.origins, c.origins.bestFirst(entry, content.Origins(entry, d.Servers(api.Role_ROLE_ORIGIN, "")), c.patience())
}

func (u *upstream) bestFirst(entry *api.File, servers []*api.Node, patience time.Duration) []*api.Node {
	servers = u.paces.Prefer(servers, outlier.Slow, func(_, other *api.Node) bool { return likely(entry, other) })
	return u.costs.cheapestFirst(entry.GetId(), u.failed.Prefer(servers, patience))
}

// likely reports whether a server is worth asking for a file in place of a slow one.
func likely(entry *api.File, n *api.Node) bool {
	return !n.GetDraining() && holds(entry)(n) && (entry.GetObject() == "" || placement.Likely(n, entry.GetRegions()))
}

// passesOver reports whether a server is slow, and another would be asked for a file first.
func (c *Cache) passesOver(u *upstream, server *api.Node, entry *api.File) bool {
	if u == c.lenders {
		return c.passesOverLender(server, entry)
	} else if u.paces.Verdict(server.GetName()) != outlier.Slow {
		return false
	}
	_, servers := c.sources(entry)
	return len(servers) > 0 && servers[0].GetName() != server.GetName()
}

// leaves reports whether a run is to give up a slow server for another. It does so only once.
func (c *Cache) leaves(u *upstream, server *api.Node, r *run) bool {
	return c.passesOver(u, server, r.entry) && !r.moved.Swap(true)
}

// excess is how much longer an origin took to get a file ready than reading all of it should.
func excess(since time.Time, size int64) time.Duration {
	return max(time.Since(since)-time.Duration(size>>20)*liveness.TransferFloor, 0)
}

// fetchTimed is upstream.fetch for a run. A wait for the archive counts only once it is over, since it may be for a tape that another origin would need too.
func (c *Cache) fetchTimed(ctx context.Context, u *upstream, server *api.Node, f content.Fetch, last bool, r *run, deliver deliverFunc) error {
	var parked time.Time
	ctx, timing := c.pacesOf(u, server).Time(ctx, server.GetName(), c.rank(server), func(outlier.Verdict) bool { return c.leaves(u, server, r) })
	heard := f.Heard
	f.Heard = func(state content.State) {
		if state != content.Ready {
			timing.Pause(0)
			parked = cmp.Or(parked, time.Now())
		} else if !parked.IsZero() {
			timing.Backdate(excess(parked, f.File.Size))
			timing.Resume()
		}
		if heard != nil {
			heard(state)
		}
	}
	timing.Resume()
	return timing.End(u.fetch(ctx, f, last, func(file content.File, b content.Block) error {
		timing.Pause(int64(len(b.Data)))
		defer timing.Resume()
		return deliver(file, b)
	}))
}

// holds tells the servers that are expected to have a file.
func holds(entry *api.File) func(*api.Node) bool {
	return func(n *api.Node) bool { return content.Holds(n.GetName(), entry) }
}

// lastHope reports whether none of the servers after the i-th is expected to have a file.
func lastHope(entry *api.File, servers []*api.Node, i int) bool {
	return !slices.ContainsFunc(servers[i+1:], holds(entry))
}

func (c *Cache) fetchOriginal(f content.Fetch, r *run, deliver deliverFunc) error {
	return c.trySources(r.entry, func(u *upstream, server *api.Node, last bool) error {
		if u == c.stores && placement.To(server, c.node.Region) == placement.Near {
			return c.whenReady(c.fetchNearby, u, server, f, last, r, deliver)
		}
		err := c.whenReady(c.cross, u, server, f, last, r, deliver)
		if u == c.origins && content.PutOff(err) {
			c.stager.putOff(f.ID, r.failures)
		}
		return err
	})
}

// trySources tries each origin or store once. Its error has a class only if every one's had.
func (c *Cache) trySources(entry *api.File, try func(u *upstream, server *api.Node, last bool) error) error {
	u, servers := c.sources(entry)
	if len(servers) == 0 {
		return errors.New("no server that holds it has joined the grid")
	}
	var reasons, failed []string
	refused, corrupt := 0, false
	for i, server := range servers {
		err := try(u, server, lastHope(entry, servers, i))
		switch {
		case err == nil || local(err) || errors.Is(err, liveness.ErrSlow):
			return err
		case errors.Is(err, content.ErrUnavailable):
			refused++
		case errors.Is(err, content.ErrCorrupt):
			refused, corrupt = refused+1, true
		default:
			failed = append(failed, server.GetName())
		}
		reasons = append(reasons, fmt.Sprintf("%s %s: %v", server.GetRole().Word(), server.GetName(), err))
	}
	for _, name := range failed {
		c.ways.suspects.LoadOrStore(name, 0)
	}
	why := strings.Join(reasons, "; ")
	switch {
	case refused < len(servers):
		return errors.New(why)
	case corrupt:
		return c.verdict(content.ErrCorrupt, servers, why)
	default:
		return c.verdict(content.ErrUnavailable, servers, why)
	}
}

// verdict gives the refusals of the servers that were asked their class, which fails jobs, once the leader has confirmed that there are no others.
func (c *Cache) verdict(class error, asked []*api.Node, why string) error {
	ctx, cancel := context.WithTimeout(c.life, callTimeout)
	defer cancel()
	d, err := c.node.FreshDirectory(ctx)
	if err != nil {
		return fmt.Errorf("%s; no matchmaker has confirmed that the grid has no other server to ask", why)
	}
	for _, n := range d.Servers(asked[0].GetRole(), "") {
		if !slices.ContainsFunc(asked, func(old *api.Node) bool { return old.GetName() == n.GetName() }) {
			return fmt.Errorf("%s; %s has yet to be asked", why, n.GetName())
		}
	}
	return content.FromStatus(content.Status(class), why)
}

// sourceOf names the way to a server. A region's caches share theirs.
func sourceOf(server *api.Node) string {
	if server.GetRole() == api.Role_ROLE_CACHE {
		return "region " + server.GetRegion()
	}
	return server.GetName()
}

// A requester is cross or fetchNearby.
type requester func(u *upstream, server *api.Node, f content.Fetch, last bool, r *run, deliver deliverFunc) error

// whenReady is request, except that the run gives up its turn while the server gets its file ready.
func (c *Cache) whenReady(request requester, u *upstream, server *api.Node, f content.Fetch, last bool, r *run, deliver deliverFunc) error {
	f.MayDelay = true
	if err := request(u, server, f, last, r, deliver); !errors.Is(err, content.ErrDelayed) {
		return err
	}
	r.stalled.Store(true)
	if err := c.awaitReady(u, server, r.entry, f, last); err != nil {
		return err
	}
	f.MayDelay = false
	return request(u, server, f, last, r, deliver)
}

// awaitReady asks for no blocks of a file, which an origin answers once it could send them.
func (c *Cache) awaitReady(u *upstream, server *api.Node, entry *api.File, f content.Fetch, last bool) error {
	_, err, _ := u.awaiting.Do(fmt.Sprint(server.GetName(), " ", f.ID), func() (any, error) {
		f.Name, f.Address, f.First, f.Count, f.MayDelay = server.GetName(), server.GetAddress(), 0, 0, true
		f.Heard = func(state content.State) { c.stager.setDelayed(f.ID, state == content.Stalled) }
		asked := time.Now()
		ctx, timing := u.paces.Time(c.life, server.GetName(), c.rank(server), func(outlier.Verdict) bool { return !last && c.passesOver(u, server, entry) })
		err := u.fetch(ctx, f, last, nil)
		u.note(server, f, err, asked)
		timing.Backdate(excess(asked, f.File.Size))
		return nil, timing.End(err)
	})
	return err
}

// awaitHash has a file hashed before any of it is asked for. A failure is left for the runs to meet.
func (c *Cache) awaitHash(entry *api.File) {
	u, servers := c.sources(entry)
	if f, err := content.NewFetch(entry, ""); err == nil && len(servers) > 0 {
		f.Patience = c.originPatience()
		_ = c.awaitReady(u, servers[0], entry, f, lastHope(entry, servers, 0))
	}
}

func (c *Cache) originPatience() time.Duration {
	return max(c.node.Directory().Lease()/4, minOriginPatience)
}

// stillWanted says why a run whose turn has come should not be asked for, if so. failed says that its server has failed another meanwhile.
func (c *Cache) stillWanted(u *upstream, server *api.Node, r *run, failed bool) error {
	// The new owner may have the same blocks in its own queue, since this cache had none to lend when it asked.
	if owner, _ := c.members.around(r.entry.GetId()); owner != nil && !r.forHash {
		return errNotOwner
	}
	if failed {
		return errPassedOver // or every run in the queue would sit out the same silence in turn
	}
	if c.leaves(u, server, r) {
		return liveness.ErrSlow
	}
	return nil
}

// cross requests what remains of a run over the link, in its turn, and avoids a server that fails.
// last says that no other could be asked.
func (c *Cache) cross(u *upstream, server *api.Node, f content.Fetch, last bool, r *run, deliver deliverFunc) error {
	defer c.link.leave(&r.ticket)
	due := content.Bytes(r.want.Size, r.got, r.end)
	trusted := !u.failed.Avoided(server.GetAddress())
	urgent, err := c.link.enter(c.life, &r.ticket, sourceOf(server), due)
	if err != nil {
		return err
	}
	if err := c.stillWanted(u, server, r, trusted && !last && u.failed.Avoided(server.GetAddress())); err != nil {
		return err
	}
	r.launch()
	admitted := time.Now()
	capped, err := c.inbound.wait(c.life, due, urgent)
	if err != nil {
		return err
	}
	defer func() { c.inbound.refund(due) }()
	paced, asked, parked := time.Since(admitted), time.Now(), false
	var reached time.Time
	f.Reached = func(at time.Time) { reached = at }
	// A new connection's handshakes are no part of the round trip.
	ctx := httptrace.WithClientTrace(c.life, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { asked = time.Now() }})
	var stuck bool
	f.Stuck = func() {
		stuck = true
		r.stalled.Store(true)
		c.link.stick(&r.ticket)
		c.stager.setDelayed(f.ID, true)
	}
	f.Heard = func(state content.State) {
		if state == content.Stalled {
			f.Stuck()
		}
		if !parked {
			c.link.noteReply(server.GetName(), reply{
				capped: capped, readying: asked.Sub(admitted) - capped, roundTrip: time.Since(asked), reached: reached,
				ofOrigin: u == c.origins, beat: state != content.Ready,
			})
		}
		switch {
		case state != content.Ready: // the server is waiting for its archive, or its own disk
			parked = true
			r.stalled.Store(true)
			c.link.park(&r.ticket, true)
		case parked:
			c.link.park(&r.ticket, false)
		}
	}
	f = r.rest(f, server)
	var batcher content.Batcher
	var untold int64
	err = c.fetchTimed(ctx, u, server, f, last, r, func(file content.File, b content.Block) error {
		due, untold = due-int64(len(b.Data)), untold+int64(len(b.Data))
		if batcher.Ends(b.Index) || due == 0 { // all runs share the link's lock
			urgent, untold = c.link.arrived(&r.ticket, untold), 0
		}
		c.counters.fetched(u.role, server.GetName(), int64(len(b.Data)), urgent)
		return deliver(file, b)
	})
	if stuck && err == nil {
		c.stager.setDelayed(f.ID, false)
	}
	u.note(server, f, err, admitted.Add(paced))
	return err
}
