package cache

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"slices"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/auth"
	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
)

// minOriginPatience allows for a few lost packets on a long link.
const minOriginPatience = 3 * time.Second

type deliverFunc = func(content.File, content.Block) error

// fetch gets a run's blocks from the file's owner or, if that is this cache, from outside.
func (c *Cache) fetch(r *run, deliver deliverFunc) error {
	view := c.members.current()
	owner, earlier := c.members.aroundIn(view, r.entry.GetId())
	if owner != nil {
		// Caches forward only to one that has the same view and comes earlier in it, and stop
		// when the view changes. So they never wait for each other in a ring.
		if err := c.askPeer(view.ctx, owner, &api.ReadRequest{View: view.id}, r, deliver); err != nil {
			c.members.doubt(owner)
			return fmt.Errorf("cache %s: %w", owner.GetName(), err)
		}
		return nil
	}
	for _, former := range earlier {
		if err := c.askPeer(c.life, former, &api.ReadRequest{HeldOnly: true}, r, deliver); err == nil || local(err) {
			return err
		} else if errors.Is(err, content.ErrSilent) {
			c.members.doubt(former)
		}
	}
	return c.fetchOutside(r, deliver)
}

// askPeer requests what remains of a run from another cache.
func (c *Cache) askPeer(ctx context.Context, peer *api.Node, req *api.ReadRequest, r *run, deliver deliverFunc) error {
	req.Input, req.First, req.Count = &api.Input{File: r.entry, Capability: c.node.Token(auth.Data)}, r.next, r.end-r.next
	return c.peers.Do(ctx, sealed.Fetch{Address: peer.GetAddress(), Request: req, File: r.want, Patience: c.patience()}, deliver)
}

// local reports whether err arose in this cache, so that another source would not help.
func local(err error) bool { return errors.Is(err, errDisk) || errors.Is(err, blockstore.ErrReplaced) }

// sources lists the servers that may have a file, best first.
func (c *Cache) sources(entry *api.File) (u *upstream, servers []*api.Node) {
	u, role := c.origins, api.Role_ROLE_ORIGIN
	if entry.GetObject() != "" {
		u, role = c.stores, api.Role_ROLE_STORE
	}
	servers = c.node.Directory().Servers(role, "")
	if holders := entry.GetOrigins(); len(holders) > 0 && role == api.Role_ROLE_ORIGIN {
		servers = slices.DeleteFunc(servers, func(n *api.Node) bool { return !slices.Contains(holders, n.GetName()) })
	}
	// All regions prefer the same origin for a file, so that only one has to hash it.
	return u, u.failed.Last(content.Owners(entry.GetId(), servers))
}

// fetchOutside tries each source once. Its error has a class only if every source's had one.
func (c *Cache) fetchOutside(r *run, deliver deliverFunc) error {
	u, servers := c.sources(r.entry)
	if len(servers) == 0 {
		return errors.New("no server that holds it has joined the grid")
	}
	f, err := content.NewFetch(r.entry, "")
	if err != nil {
		return err
	}
	f.File = r.want
	patience := max(c.node.Directory().Lease()/4, minOriginPatience) << min(r.failures, 3)
	var reasons []string
	refused, corrupt := 0, false
	for i, server := range servers {
		err := c.cross(server, f, r, deliver, func(ctx context.Context, f content.Fetch, deliver deliverFunc) error {
			return u.fetch(ctx, f, patience, i == len(servers)-1, deliver)
		})
		switch {
		case err == nil || local(err):
			return err
		case errors.Is(err, content.ErrUnavailable):
			refused++
		case errors.Is(err, content.ErrCorrupt):
			refused, corrupt = refused+1, true
			u.failed.Add(server.GetAddress(), 8*patience, c.longestPause())
		case errors.Is(err, errStalled):
			u.failed.Add(server.GetAddress(), 8*patience, c.longestPause())
		default:
			u.failed.Add(server.GetAddress(), 0, c.longestPause())
		}
		reasons = append(reasons, fmt.Sprintf("%s %s: %v", server.GetRole().Word(), server.GetName(), err))
	}
	why := strings.Join(reasons, "; ")
	switch {
	case refused < len(servers):
		return errors.New(why)
	case corrupt:
		return content.FromStatus(content.Status(content.ErrCorrupt), why)
	default:
		return content.FromStatus(content.Status(content.ErrUnavailable), why)
	}
}

// cross requests what remains of a run over the link, in its turn.
func (c *Cache) cross(server *api.Node, f content.Fetch, r *run, deliver deliverFunc, do func(context.Context, content.Fetch, deliverFunc) error) error {
	defer c.link.leave(&r.ticket)
	due := min(r.end*content.BlockSize, r.want.Size) - r.next*content.BlockSize
	urgent, err := c.link.enter(c.life, &r.ticket, due)
	if err != nil {
		return err
	}
	r.launch()
	admitted := time.Now()
	if err := c.pacer.wait(c.life, due, urgent); err != nil {
		return err
	}
	defer func() { c.pacer.refund(due) }()
	paced, asked, parked := time.Since(admitted), time.Now(), false
	// A new connection's handshakes are no part of the round trip.
	ctx := httptrace.WithClientTrace(c.life, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { asked = time.Now() }})
	f.Heard = func(ready bool) {
		switch {
		case !ready: // the server is hashing the file, or waiting for its own disk
			parked = true
			r.stalled.Store(true)
			c.link.park(&r.ticket, true)
		case parked:
			c.link.park(&r.ticket, false)
		default:
			c.link.noteReply(server.GetName(), paced, time.Since(asked))
		}
	}
	f.Address, f.First, f.Count = server.GetAddress(), r.next, r.end-r.next
	return do(ctx, f, func(file content.File, b content.Block) error {
		due -= int64(len(b.Data))
		urgent := c.link.arrived(&r.ticket, int64(len(b.Data)))
		c.counters.fetched(r.entry, int64(len(b.Data)), urgent)
		return deliver(file, b)
	})
}
