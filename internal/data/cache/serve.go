package cache

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
	"example.org/tess/internal/platform/auth"
)

// readBuffer is small enough to stay in a core's own cache between the read, the check and the send.
type readBuffer [4 * sealed.MaxRecordLen]byte

// authorize checks that the input's token may read its file, and reports whether it is another cache's.
func (c *Cache) authorize(in *api.Input) (peer bool, err error) {
	claims, err := c.node.Authorize(in.GetCapability(), auth.Data, api.Role_ROLE_CAPABILITY, api.Role_ROLE_CACHE)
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
	peer, err := c.authorize(req.GetInput())
	if err != nil {
		return err
	}
	if peer && req.GetView() != c.members.current().id {
		return errOtherView
	}
	entry := req.GetInput().GetFile()
	if entry.UncheckedEmpty() && req.GetCount() == 0 {
		return c.serveEmpty(ctx, entry, reply)
	}
	if err := cmp.Or(checkSize(entry), checkRange(entry, req.GetFirst(), req.GetCount())); err != nil {
		return err
	}
	want, known := c.relogged.content(entry)
	if !known {
		waiting, stop := c.waiting(ctx, reply)
		defer stop()
		if want, err = c.awaitRelogged(waiting, entry); err != nil {
			return err
		}
	}
	r := c.newReading(entry, want, req.GetFirst(), req.GetCount())
	defer r.close()
	// A reader that has to wait for the link would gain nothing from another cache.
	if req.GetMayRefer() && r.ahead > r.at && c.demand.hot(entry.GetId(), reply.Reader, req.GetCount()) {
		return sealed.ErrBusy
	}
	out := &sender{reply: reply, buffers: &c.buffers}
	var leave func()
	out.spare, leave = c.long.Join(req.GetCount())
	defer leave()
	err = c.sendBlocks(ctx, r, out, peer)
	return cmp.Or(out.wait(), err)
}

// sendBlocks sends a reading's blocks, as they come.
func (c *Cache) sendBlocks(ctx context.Context, r *reading, out *sender, peer bool) error {
	var waiting context.Context
	stop := func() {}
	defer func() { stop() }()
	wait := func() context.Context {
		if waiting == nil {
			waiting, stop = c.waiting(ctx, out.reply)
		}
		return waiting
	}
	for r.at < r.end {
		if !c.reads.TryTake() {
			if err := c.reads.Take(wait()); err != nil {
				return cmp.Or(context.Cause(c.fitness.whileWell()), err)
			}
		}
		from := r.at
		if err := out.sendHeld(r); err != nil {
			return err
		}
		if !peer {
			c.counters.served.Add(min(r.at*content.BlockSize, r.entry.GetSize()) - from*content.BlockSize)
		}
		if r.at > from {
			r.fetchAhead(aheadWindows)
			continue
		}
		if err := r.await(wait()); err != nil {
			return err
		}
	}
	return nil
}

// waiting starts a reply's heartbeats. They end when this cache steps aside, since the request may by then hang in a call to the disk.
func (c *Cache) waiting(ctx context.Context, reply *sealed.Reply) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	unwatch := context.AfterFunc(c.fitness.whileWell(), cancel)
	return reply.Waiting(ctx), func() { unwatch(); cancel() }
}

// sender writes one reply. While there are cores to spare, the disk is read as the blocks before go out.
type sender struct {
	reply   *sealed.Reply
	buffers *sync.Pool
	spare   func() bool
	begun   bool
	sending chan error // of the send in the background; nil if there is none
}

// sendHeld sends the next few blocks, if they are held. It ends a turn, as readDisk does.
func (s *sender) sendHeld(r *reading) error {
	buf := s.buffers.Get().(*readBuffer)
	records, err := r.next(buf[:])
	if err = cmp.Or(s.wait(), err); err != nil || len(records) == 0 {
		s.buffers.Put(buf)
		return err
	}
	if !s.begun {
		s.begun = true
		s.reply.Begin(r.file.Content(), r.file.Key(), r.missed)
	}
	if !s.spare() {
		return s.send(buf, records)
	}
	sending := make(chan error, 1)
	s.sending = sending
	go func() { sending <- s.send(buf, records) }()
	return nil
}

func (s *sender) send(buf *readBuffer, records []byte) error {
	defer s.buffers.Put(buf)
	return s.reply.Send(records)
}

// wait returns the outcome of the send in the background.
func (s *sender) wait() (err error) {
	if s.sending != nil {
		err, s.sending = <-s.sending, nil
	}
	return err
}
