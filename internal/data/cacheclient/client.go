// Package cacheclient reads files through a region's caches, and verifies every block itself.
package cacheclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/shun"
	"example.org/tess/internal/dial"
)

// maxCorrupt is how many rounds of the caches in a row may end in wrong bytes before a read fails.
const maxCorrupt = 5

// Patience is how long a cache may be silent or away before the next one takes its place.
func Patience(d *api.Directory) time.Duration { return max(d.Lease()/4, 500*time.Millisecond) }

// Client is safe for concurrent use.
type Client struct {
	// GiveUp, if set before the first read, ends a read with ErrUnreachable when no cache has answered for so long.
	GiveUp time.Duration

	region    string
	directory func() *api.Directory
	http      *http.Client
	failed    *shun.List
}

// ErrUnreachable is the error of a read that reached Client.GiveUp.
var ErrUnreachable = errors.New("no cache answers")

// New returns a client of the caches that the newest directory lists for region.
func New(dialer *dial.Dialer, region string, directory func() *api.Directory) *Client {
	client := &http.Client{Transport: dialer.Bulk(api.Role_ROLE_CACHE)}
	return &Client{region: region, directory: directory, http: client, failed: shun.New(client)}
}

// Close drops the client's connections.
func (c *Client) Close() {
	c.failed.Close()
	c.http.CloseIdleConnections()
}

// Copy writes length bytes of a file, from offset, to w. Only verified bytes are written,
// and memory does not grow with length. It waits out any trouble that may pass, so its
// error is ctx's, or w's, or one for which content.Permanent is true.
func (c *Client) Copy(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	entry := in.GetFile()
	if offset < 0 || length < 0 || length > entry.GetSize()-offset {
		return fmt.Errorf("%s has %d bytes, so not %d from offset %d: %w", entry.GetPath(), entry.GetSize(), length, offset, content.ErrBadRequest)
	}
	fetch, err := content.NewFetch(entry, in.GetCapability())
	if err != nil {
		return err
	}
	r := &read{fetch: fetch, w: w, at: offset, end: offset + length}
	corrupt, lastGood := 0, time.Now()
	for failures := 0; r.at < r.end; failures++ {
		before := r.at
		switch err = c.round(ctx, r); {
		case r.writeErr != nil:
			return r.writeErr
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case final(err):
			return fmt.Errorf("read %s: %w", entry.GetPath(), err)
		case r.at > before:
			failures, corrupt, lastGood = 0, 0, time.Now()
		case errors.Is(err, content.ErrCorrupt):
			if corrupt++; corrupt == maxCorrupt {
				return fmt.Errorf("read %s: %w", entry.GetPath(), err)
			}
		case c.GiveUp > 0 && time.Since(lastGood) > c.GiveUp:
			return fmt.Errorf("%w in region %s: %w", ErrUnreachable, c.region, err)
		}
		if err := dial.Pause(ctx, failures, min(Patience(c.directory())/2, time.Second)); err != nil {
			return err
		}
	}
	return nil
}

func final(err error) bool { return content.Permanent(err) && !errors.Is(err, content.ErrCorrupt) }

// round asks the caches in order until one makes progress. Going past the owner is safe:
// the next cache reads from the owner for as long as it finds it alive.
func (c *Client) round(ctx context.Context, r *read) error {
	d := c.directory()
	err := errors.New("it has no cache")
	for _, cache := range c.failed.Last(content.Owners(r.fetch.ID, d.Servers(api.Role_ROLE_CACHE, c.region))) {
		before := r.at
		r.fetch.Address, r.fetch.Patience = cache.GetAddress(), Patience(d)
		r.fetch.First, r.fetch.Count = content.Span(r.at, r.end-r.at)
		if err = r.fetch.Do(ctx, c.http, r.deliver); err == nil || r.writeErr != nil || ctx.Err() != nil || final(err) {
			break
		}
		err = fmt.Errorf("cache %s: %w", cache.GetName(), err)
		if r.at == before || errors.Is(err, content.ErrSilent) {
			c.failed.Add(cache.GetAddress(), 0, Patience(d))
		}
		if r.at > before {
			break
		}
	}
	return err
}

// read is one Copy, with the bytes [at, end) still to come.
type read struct {
	fetch    content.Fetch
	w        io.Writer
	at, end  int64
	writeErr error
}

func (r *read) deliver(file content.File, b content.Block) error {
	r.fetch.File = file // the rest must be of the same file, whichever cache sends it
	start := b.Index * content.BlockSize
	data := b.Data[r.at-start : min(r.end-start, int64(len(b.Data)))]
	r.at += int64(len(data))
	_, r.writeErr = r.w.Write(data)
	return r.writeErr
}
