package cache

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
)

// authorize checks that the input's token may read its file, and reports whether it is another cache's.
func (c *Cache) authorize(ctx context.Context, in *api.Input) (peer bool, err error) {
	claims, err := c.node.Authorize(in.GetCapability(), auth.Data, api.Role_ROLE_CAPABILITY, api.Role_ROLE_CACHE)
	if err == nil {
		err = c.node.CheckCaller(ctx, claims)
	}
	switch {
	case err != nil && connect.CodeOf(err) == connect.CodeUnavailable:
		return false, err
	case err != nil:
		return false, fmt.Errorf("%w: %w", content.ErrDenied, errors.Unwrap(err))
	case claims.GetRole() == api.Role_ROLE_CACHE && claims.GetRegion() == c.node.Region:
		return true, nil
	case !bytes.Equal(claims.GetFileDigest(), in.GetFile().Digest()):
		return false, fmt.Errorf("%w: the token is not for file %d", content.ErrDenied, in.GetFile().GetId())
	}
	return false, nil
}

func checkSize(entry *api.File) error {
	if entry.GetSize() < 0 || entry.GetSize() > content.MaxFileSize {
		return fmt.Errorf("%w: its %d bytes are past the limit of 64 TiB", content.ErrUnavailable, entry.GetSize())
	}
	return nil
}

func checkRange(entry *api.File, first, count int64) error {
	if count <= 0 || first < 0 || count > content.Blocks(entry.GetSize())-first {
		return fmt.Errorf("a file of %d bytes has no %d blocks from block %d: %w", entry.GetSize(), count, first, content.ErrBadRequest)
	}
	return nil
}

func (c *Cache) serve(ctx context.Context, req *api.ReadRequest, reply *sealed.Reply) error {
	peer, err := c.authorize(ctx, req.GetInput())
	if err != nil {
		return err
	}
	if peer && req.GetView() != c.members.current().id {
		return errOtherView
	}
	entry := req.GetInput().GetFile()
	if !peer && entry != nil { // whoever the file is fetched from may ask for it
		entry.Capability = req.GetInput().GetCapability()
	}
	if entry.UncheckedEmpty() && req.GetCount() == 0 {
		return c.serveEmpty(ctx, entry, reply)
	}
	if err := cmp.Or(checkSize(entry), checkRange(entry, req.GetFirst(), req.GetCount())); err != nil {
		return err
	}
	want, known := c.relogged.content(entry)
	if !known {
		waiting, stop := c.waiting(ctx, reply, nil)
		want, err = c.awaitRelogged(waiting, entry)
		if stop(); err != nil {
			return err
		}
	}
	r := c.newReading(entry, want, req.GetFirst(), req.GetCount())
	defer r.close()
	// A reader that has to wait for the link would gain nothing from another cache.
	if req.GetMayRefer() && r.ahead > r.at && c.demand.hot(entry.GetId(), reply.Reader, req.GetCount()) {
		return sealed.ErrBusy
	}
	return c.sendBlocks(ctx, r, reply, peer, req.GetInput())
}

// sendBlocks sends a reading's blocks as they come, for as long as the directory does not refuse the input's capability.
func (c *Cache) sendBlocks(ctx context.Context, r *reading, reply *sealed.Reply, peer bool, in *api.Input) error {
	var waiting context.Context
	var sends atomic.Int64
	stop := func() {}
	defer func() { stop() }()
	wait := func() context.Context {
		if waiting == nil {
			ctx, giveUp := context.WithCancelCause(ctx)
			unwatch := r.file.Watch(giveUp)
			ctx, end := c.waiting(ctx, reply, &sends)
			waiting, stop = ctx, func() { unwatch(); end(); giveUp(nil) }
		}
		return waiting
	}
	begun, checked := false, c.node.Directory()
	send := func(records sealed.Records) error {
		if d := c.node.Directory(); d != checked {
			claims, _ := auth.Peek(in.GetCapability()) // it was verified as the read began
			if checked = d; d.Refuses(claims) {
				return fmt.Errorf("%w: the right to read it has just been taken away", content.ErrDenied)
			}
		}
		if !begun {
			begun = true
			reply.Begin(r.file.Content(), r.missed)
		}
		err := reply.Send(records)
		sends.Add(1)
		if size := content.Bytes(r.entry.GetSize(), records.First, records.End); err == nil {
			if c.counters.sent.Add(size); !peer {
				c.counters.served.Add(size)
			}
		}
		return err
	}
	for r.at < r.end {
		if c.standing.slow.Load() {
			return errSlowAside
		}
		next, err := r.file.Read(wait, r.at, r.end, send)
		if err == nil && next == r.at {
			err = r.await(wait())
		} else if err == nil {
			r.advance(next)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// waiting starts a reply's heartbeats. They end when this cache steps aside, and the context's cause then says why.
// A stranded cache may be the region's last, and reach other sources. So a reader that still comes is kept for as long as sends, if not nil, rises.
func (c *Cache) waiting(ctx context.Context, reply *sealed.Reply, sends *atomic.Int64) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	well := c.fitness.whileWell()
	if why := context.Cause(well); errors.Is(why, content.ErrAside) {
		watchdog := liveness.Watch(cancel, liveness.Limit{After: c.originPatience(), Others: sends, Err: why})
		return reply.Waiting(ctx), func() { watchdog.Stop(); cancel(nil) }
	} else if why != nil {
		cancel(why)
	}
	unwatch := context.AfterFunc(well, func() { cancel(context.Cause(well)) })
	return reply.Waiting(ctx), func() { unwatch(); cancel(nil) }
}
