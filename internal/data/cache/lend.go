package cache

import (
	"context"
	"fmt"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/disks"
	"example.org/tess/internal/data/sealed"
	"example.org/tess/internal/platform/auth"
)

var errNotHeld = fmt.Errorf("%w: this cache does not hold the block", content.ErrUnavailable)

// lend answers another cache as an origin would, but only with what is held: it stops at the
// first block that is not, and neither fetches nor forwards. So no request can go round in a
// ring, or make this region pay for another's file. The borrower is a file's new owner in this
// region, or its owner in another.
func (c *Cache) lend(ctx context.Context, req content.Request, out *content.Sender) error {
	entry, err := content.Entry(req)
	if err == nil && auth.Caller(ctx).GetRegion() != c.node.Region { // what a region holds has been granted to that region
		err = c.node.CheckGranted(entry)
	}
	if err != nil {
		return err
	}
	file := c.Blocks.Held(entry.GetId(), content.FileOf(entry))
	if file == nil {
		return errNotHeld
	}
	defer file.Close()
	asked, err := req.End(entry.GetSize())
	if err != nil {
		return err
	}
	end, _ := file.Missing(req.First, asked)
	if end == req.First && req.Count > 0 {
		return errNotHeld
	}
	if region := auth.Caller(ctx).GetRegion(); region != c.node.Region {
		offset, length := req.First*content.BlockSize, content.Bytes(entry.GetSize(), req.First, end)
		if _, err := c.outbound.wait(ctx, length, false); err != nil {
			return err
		}
		defer func() {
			c.outbound.refund(length - out.Sent())
			c.counters.lent.Add(out.Sent())
			if entry.GetObject() == "" {
				c.accessLog.Record(region, entry.GetPath(), offset, out.Sent())
			}
		}()
	}
	if err := out.Begin(file.Content()); err != nil {
		return err
	}
	return c.eachOpened(ctx, file, req.First, asked, out.Block)
}

// eachOpened proves each stored block before it is used.
func (c *Cache) eachOpened(ctx context.Context, file *disks.File, at, end int64, use func(content.Block) error) error {
	var verifier content.Verifier
	for at < end {
		next, err := file.Read(func() context.Context { return ctx }, at, end, func(records sealed.Records) error {
			verifier.File = file.Content()
			return records.Blocks(&verifier, use)
		})
		if err != nil {
			return err
		} else if next == at {
			return errNotHeld
		}
		at = next
	}
	return nil
}
