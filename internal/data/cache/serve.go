package cache

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/auth"
	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/content"
)

// readBuffer is small enough to stay in a core's own cache between the read, the check and the send.
type readBuffer [4 * blockstore.MaxRecordLen]byte

var errNotHeld = errors.New("block is not held here")

// authorize checks that token may read entry, and reports whether it is another cache's.
func (c *Cache) authorize(token string, entry *api.File) (peer bool, err error) {
	claims, err := c.node.Authorize(token, auth.Data, api.Role_ROLE_CAPABILITY, api.Role_ROLE_CACHE)
	switch {
	case connect.CodeOf(err) == connect.CodeUnavailable:
		return false, err
	case err != nil:
		return false, fmt.Errorf("%w: %w", content.ErrDenied, errors.Unwrap(err))
	case entry.GetSize() < 0 || entry.GetSize() > content.MaxFileSize:
		return false, fmt.Errorf("%w: its %d bytes are past the limit of 64 TiB", content.ErrUnavailable, entry.GetSize())
	case claims.GetRole() == api.Role_ROLE_CACHE && claims.GetRegion() == c.node.Region:
		return true, nil
	case !bytes.Equal(claims.GetFileDigest(), entry.Digest()):
		return false, fmt.Errorf("%w: the token is not for file %d", content.ErrDenied, entry.GetId())
	}
	return false, nil
}

func (c *Cache) serve(ctx context.Context, req content.Request, out *content.Sender) error {
	entry, err := content.Entry(req)
	if err != nil {
		return err
	}
	peer, err := c.authorize(auth.Bearer(req.HTTP), entry)
	if err != nil {
		return err
	}
	view := req.HTTP.Header.Get(viewHeader)
	if peer && view != heldOnly && view != c.members.current().id {
		return errOtherView
	}
	r, err := c.newReading(entry, req.First, req.Count)
	if err != nil {
		return err
	}
	defer r.close()
	for r.at < r.end {
		buf := c.buffers.Get().(*readBuffer)
		blocks, err := r.next(buf[:])
		if len(blocks) > 0 && blocks[0].Index == req.First {
			err = out.Begin(r.file.Content())
		}
		for _, b := range blocks {
			if err == nil {
				err = out.Block(b)
			}
			if err == nil && !peer {
				c.counters.served.Add(int64(len(b.Data)))
			}
		}
		c.buffers.Put(buf)
		switch {
		case err != nil:
			return err
		case view == heldOnly && len(blocks) == 0:
			return errNotHeld
		case view == heldOnly:
		case len(blocks) == 0:
			if err := r.await(ctx); err != nil {
				return err
			}
		default:
			r.fetchAhead()
		}
	}
	return nil
}
