package cache

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/auth"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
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
	r, err := c.newReading(entry, req.GetFirst(), req.GetCount())
	if err != nil {
		return err
	}
	defer r.close()
	// A reader that has to wait for the link would gain nothing from another cache.
	if req.GetMayRefer() && r.ahead > r.at && c.demand.hot(entry.GetId(), reply.Reader, req.GetCount()) {
		return sealed.ErrBusy
	}
	for r.at < r.end {
		from := r.at
		if err := c.sendHeld(r, reply, from == req.GetFirst()); err != nil {
			return err
		}
		if !peer {
			c.counters.served.Add(min(r.at*content.BlockSize, entry.GetSize()) - from*content.BlockSize)
		}
		if r.at > from {
			r.fetchAhead(aheadWindows)
		} else if err := r.await(reply.Waiting(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// sendHeld sends the next few blocks, if they are held.
func (c *Cache) sendHeld(r *reading, reply *sealed.Reply, begin bool) error {
	buf := c.buffers.Get().(*readBuffer)
	defer c.buffers.Put(buf)
	records, err := r.next(buf[:])
	if len(records) == 0 {
		return err
	}
	if begin {
		reply.Begin(r.file.Content(), r.file.Key(), r.missed)
	}
	return reply.Send(records)
}
