// Package cacheclient reads files through a region's caches, and verifies every block itself.
package cacheclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
	"example.org/tess/internal/data/stripe"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/outlier"
)

// maxCorrupt is how many rounds of the caches in a row may end in wrong bytes before a read fails.
const maxCorrupt = 5

// giveUpAfter, in periods of Patience, is how long a read goes on after the first round of the caches
// that brought nothing. A region may never get its caches back, and its jobs must then go elsewhere.
// A cache that waits for an origin sends heartbeats, so that round does not end.
const giveUpAfter = 20

// Patience is how long a cache may be silent or away before the next one takes its place.
func Patience(d *api.Directory) time.Duration { return max(d.Lease()/4, time.Second) }

// Client is safe for concurrent use.
type Client struct {
	// GiveUp, if set before the first read, replaces giveUpAfter.
	GiveUp time.Duration
	// Site, if set before the first read, has that site's caches asked first.
	Site string

	region    string
	directory func() *api.Directory
	caches    *sealed.Client
	failed    *liveness.Client
	referrals referrals
	site      siteCaches
	paces     *liveness.Judge
	sampling  atomic.Bool
}

// ErrUnreachable is the error of a read that every cache of the region has kept failing.
var ErrUnreachable = errors.New("no cache answers")

var errNoCache = errors.New("the region has no cache")

// New returns a client of the caches that the newest directory lists for region.
func New(dialer *dial.Dialer, region string, directory func() *api.Directory) *Client {
	reach := func(role api.Role) (*sealed.Client, *liveness.Client) {
		return sealed.NewClient(dialer, role), liveness.NewClient(&http.Client{Transport: stripe.Downloads(dialer.Bulk(role))})
	}
	c := &Client{region: region, directory: directory}
	c.paces = liveness.NewJudge(func() outlier.Rule { return liveness.TransferRule(directory().Lease()) })
	c.caches, c.failed = reach(api.Role_ROLE_CACHE)
	c.site.client, c.site.failed = reach(api.Role_ROLE_SITE_CACHE)
	return c
}

// HTTP returns a client for other requests to the same caches. A cache that fails either is avoided by both.
func (c *Client) HTTP() *liveness.Client { return c.failed }

// Close drops the client's connections.
func (c *Client) Close() {
	c.failed.CloseIdleConnections()
	c.caches.Close()
	c.site.failed.CloseIdleConnections()
	c.site.client.Close()
}

// MissCounter is a writer that Copy tells of the bytes that a cache did not hold when it was asked for them.
// They are whole blocks, and count for every reader that waited for them.
type MissCounter interface{ Missed(bytes int64) }

// BlockKeeper is a writer that Copy gives whole blocks with their proofs, in place of bytes.
type BlockKeeper interface{ Keep(sealed.Batch) error }

// Copy writes length bytes of a file, from offset, to w. Only verified bytes are written,
// and memory does not grow with length. It waits out trouble for up to the grid's max_wait, so its
// error is ctx's, or w's, or ErrUnreachable, or one for which content.Permanent is true.
func (c *Client) Copy(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	entry := in.GetFile()
	if offset < 0 || length < 0 || length > entry.GetSize()-offset {
		return fmt.Errorf("%s has %d bytes, so not %d from offset %d: %w", entry.GetPath(), entry.GetSize(), length, offset, content.ErrBadRequest)
	}
	r := &read{fetch: sealed.Fetch{Request: &api.ReadRequest{Input: in}, File: content.FileOf(entry)}, w: w, at: offset, end: offset + length}
	if counter, ok := w.(MissCounter); ok {
		r.fetch.Missed = counter.Missed
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r.maxWait = cmp.Or(api.Duration(c.directory().GetLayout().GetSettings().GetMaxWaitS()), math.MaxInt64)
	r.starving = time.AfterFunc(r.maxWait, func() {
		cancel(fmt.Errorf("read %s: no origin has sent any of it for the grid's max_wait: %w", entry.GetPath(), content.ErrUnavailable))
	})
	defer r.starving.Stop()
	if length > 0 && c.Site != "" {
		if c.askSite(ctx, r); r.writeErr != nil {
			return r.writeErr
		}
	}
	corrupt, deadline := 0, time.Time{}
	for failures := 0; r.at < r.end || entry.UncheckedEmpty(); failures++ {
		before := r.at
		switch err := c.round(ctx, r); {
		case r.writeErr != nil:
			return r.writeErr
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case final(err):
			return fmt.Errorf("read %s: %w", entry.GetPath(), err)
		case r.at > before:
			failures, corrupt, deadline = 0, 0, time.Time{}
		case errors.Is(err, content.ErrCorrupt):
			corrupt++
			if corrupt == maxCorrupt {
				return fmt.Errorf("read %s: %w", entry.GetPath(), err)
			}
		case errors.Is(err, content.ErrAside): // it waits for its origin, as a cache that sends heartbeats does
			deadline = time.Time{}
		case deadline.IsZero():
			deadline = time.Now().Add(cmp.Or(c.GiveUp, giveUpAfter*Patience(c.directory())))
		case time.Now().After(deadline):
			return fmt.Errorf("%w in region %s: %w", ErrUnreachable, c.region, err)
		}
		if dial.Pause(ctx, failures, min(Patience(c.directory())/2, time.Second)) != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}

func final(err error) bool { return content.Permanent(err) && !errors.Is(err, content.ErrCorrupt) }

// round asks the caches in order until one makes progress. Going past the owner is safe:
// the next cache reads from the owner for as long as it finds it alive.
// One cache's refusal of the token may come of its clock, so it stands only if no other does better, or might when it is back.
func (c *Client) round(ctx context.Context, r *read) error {
	d := c.directory()
	req := r.fetch.Request
	id := req.GetInput().GetFile().GetId()
	caches := content.Owners(id, d.Servers(api.Role_ROLE_CACHE, c.region))
	referred := c.referrals.reorder(id, caches)
	err, denial, aside, unheard := errNoCache, error(nil), error(nil), error(nil)
	caches = c.failed.Prefer(c.paces.Prefer(caches, outlier.Slow, func(_, other *api.Node) bool { return !other.GetDraining() }), Patience(d))
	for i, cache := range caches {
		before := r.at
		r.fetch.Address, r.fetch.Patience = cache.GetAddress(), Patience(d)
		req.First, req.Count = content.Span(r.at, r.end-r.at)
		req.MayRefer = !referred && i == 0 && len(caches) > 1
		err = c.timed(ctx, c.caches, cache, caches[i+1:], r)
		if errors.Is(err, sealed.ErrBusy) && req.GetMayRefer() {
			c.referrals.add(id)
			return c.round(ctx, r)
		}
		if errors.Is(err, content.ErrDenied) && r.writeErr == nil {
			denial = err
			continue
		}
		if err == nil || r.writeErr != nil || ctx.Err() != nil || final(err) {
			return err
		}
		err = fmt.Errorf("cache %s: %w", cache.GetName(), err)
		if unheard = err; errors.Is(err, content.ErrAside) {
			aside = err
		}
		if r.at == before && !errors.Is(err, liveness.ErrSlow) || errors.Is(err, liveness.ErrSilent) {
			c.failed.Avoid(cache.GetAddress(), 0)
		}
		if r.at > before {
			return err
		}
	}
	if denial != nil && unheard != nil && expiresLater(req.GetInput().GetCapability()) {
		return fmt.Errorf("%w, and another refuses: %s", cmp.Or(aside, unheard), denial.Error())
	}
	return cmp.Or(denial, aside, err)
}

// expiresLater reports whether a token has an end, which by this machine's clock has yet to come.
func expiresLater(token string) bool {
	claims, _ := auth.Peek(token) // one that cannot be read has none
	return claims.GetExpiresMs() > time.Now().UnixMilli()
}

// read is one Copy, with the bytes [at, end) still to come.
type read struct {
	fetch    sealed.Fetch
	w        io.Writer
	at, end  int64
	writeErr error
	starving *time.Timer // ends the read after maxWait with no block
	maxWait  time.Duration
}

func (r *read) deliver(b sealed.Batch) error {
	r.fetch.File = b.File // the rest must be of the same file, whichever cache sends it
	start := b.First * content.BlockSize
	data := b.Data[r.at-start : min(r.end-start, int64(len(b.Data)))]
	r.at += int64(len(data))
	r.starving.Stop()
	if keeper, ok := r.w.(BlockKeeper); ok {
		r.writeErr = keeper.Keep(b)
	} else {
		_, r.writeErr = r.w.Write(data)
	}
	r.starving.Reset(r.maxWait)
	return r.writeErr
}
