package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/stripe"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/liveness"
)

// ErrNone says that no whole checkpoint could be had, so the job starts from the beginning.
var ErrNone = errors.New("no checkpoint")

const (
	// WaitLeases is how long a job waits for caches that take none of its saves, or that hide every copy of its last.
	WaitLeases = 5
	// waitForOne, in patiences, is how long it waits when it has heard from a cache that should have the other copy.
	waitForOne = 3
	// triesPerCopy bounds the fetches of a copy that is listed and does not arrive.
	triesPerCopy = 3
	// mostFailures bounds them all, since an attempt that has not heard of its successor goes on making copies.
	mostFailures = 20
)

// Loaded is the checkpoint that Load unpacked.
type Loaded struct {
	Version
	*parcel.Manifest
}

// loader is one search of a line.
type loader struct {
	*Client
	capability string
	id         *api.AttemptID
	resume     []*api.Resume
	began      time.Time      // the wait for unheard caches
	tried      map[offer]int  // failed fetches
	unreached  map[offer]bool // copies whose last fetch was cutOff

	broken     map[offer]bool // copies that are there, and whose last fetch met an error that may pass
	firstBreak time.Time
	rests      int
}

func (c *Client) newLoader(capability string, of *line) *loader {
	return &loader{
		Client: c, capability: cmp.Or(of.resume[0].GetForkCapability(), capability), id: of.id, resume: of.resume, began: time.Now(),
		tried: map[offer]int{}, unreached: map[offer]bool{}, broken: map[offer]bool{},
	}
}

// load is Load for one line.
func (l *loader) load(ctx context.Context, dir string) (*Loaded, error) {
	var failures []error
	for len(failures) < mostFailures && ctx.Err() == nil {
		found := l.search(ctx)
		if !found.cutOff && l.restBroken(ctx, found.offers) {
			failures = nil
			continue
		}
		if ctx.Err() == nil && (found.cutOff || l.unreachedBeats(found.offers)) {
			return nil, ErrOutOfReach
		}
		if len(found.offers) == 0 {
			failures = append(failures, found.unheard...)
			break
		}
		best, m, err := l.fetchLatest(ctx, found.offers[0], dir)
		l.unreached[best] = cutOff(l.resume[0].GetHeard(), best.address, err)
		l.noteBreak(best, err)
		switch {
		case err == nil:
			return &Loaded{best.Version, m}, nil
		case errors.Is(err, parcel.ErrLocal):
			return nil, err
		case errors.Is(err, parcel.ErrCorrupt):
			l.tried[best] = triesPerCopy
		default:
			l.tried[best]++
			l.began = time.Now() // its cache may be restarting, and gets its time however long the fetch took
		}
		failures = append(failures, fmt.Errorf("save %d of attempt %d on %s: %w", best.Serial, best.Attempt, best.address, err))
	}
	if err := errors.Join(ctx.Err(), empty(dir)); err != nil {
		return nil, err
	}
	if len(failures) > 0 {
		slog.Warn("no checkpoint could be had", "attempt", l.id, "error", errors.Join(failures...))
	}
	return nil, ErrNone
}

// unreachedBeats reports whether a copy that never arrived is better than all the offers.
func (l *loader) unreachedBeats(offers []offer) bool {
	for o, unreached := range l.unreached {
		if unreached && (len(offers) == 0 || o.compare(offers[0].Version) > 0) {
			return true
		}
	}
	return false
}

// noteBreak counts silence as a break, since a disk may hang, unless another pilot is to try.
func (l *loader) noteBreak(o offer, err error) {
	if err == nil || errors.Is(err, parcel.ErrCorrupt) || errors.Is(err, liveness.ErrSilent) && l.unreached[o] || liveness.Status(err) == http.StatusNotFound {
		delete(l.broken, o)
		return
	}
	l.broken[o] = true
	if l.firstBreak.IsZero() {
		l.firstBreak = time.Now()
	}
}

// restBroken reports whether it has paused, and given one more try to the broken copies that are better
// than all the offers. They are waited for as long as caches that are away.
func (l *loader) restBroken(ctx context.Context, offers []offer) (rested bool) {
	if time.Since(l.firstBreak) >= max(WaitLeases*l.directory().Lease(), l.atStake(offers)) {
		return false
	}
	for o := range l.broken {
		if len(offers) == 0 || o.compare(offers[0].Version) > 0 {
			delete(l.broken, o)
			l.tried[o], rested = min(l.tried[o], triesPerCopy-1), true
		}
	}
	if !rested {
		return false
	}
	l.rests++
	return dial.Pause(ctx, l.rests+3, l.patience()) == nil
}

// search repeats its survey while a better save may lie with a server that is unheard, and that is worth waiting for.
func (l *loader) search(ctx context.Context) survey {
	for round := 1; ; round++ {
		// A cache that is slow, or behind a slow link, gets more time as the search goes on.
		s := l.survey(ctx, max(l.patience(), min(time.Since(l.began), WaitLeases*l.directory().Lease())/2))
		wait := waitForOne * l.patience()
		if s.blind {
			wait = max(2*wait, WaitLeases*l.directory().Lease())
		}
		if s.hidden && !s.cutOff { // waiting costs no more than doing the work again
			wait = max(wait, l.atStake(s.offers))
		}
		if len(s.unheard) == 0 || time.Since(l.began) >= wait || dial.Pause(ctx, round+3, l.patience()/2) != nil {
			return s
		}
	}
}

// fetchLatest fetches o, or the save that has replaced it since it was listed.
func (l *loader) fetchLatest(ctx context.Context, o offer, dir string) (offer, *parcel.Manifest, error) {
	for replaced := 0; ; replaced++ {
		m, err := l.fetch(ctx, o, dir)
		if liveness.Status(err) != http.StatusNotFound || replaced == mostFailures {
			return o, m, err
		}
		now, _ := l.list(ctx, o.server, l.patience()) // if it fails, so does the fetch
		i := slices.IndexFunc(now, func(n offer) bool { return n.Attempt == o.Attempt && n.Serial > o.Serial })
		if i < 0 {
			return o, nil, err
		}
		o = now[i]
	}
}

func (l *loader) fetch(ctx context.Context, o offer, dir string) (*parcel.Manifest, error) {
	// Later tries wait longer, in case the checkpoint is behind a slow link.
	return l.unpack(ctx, o.via, liveness.Request{Address: o.address, Path: o.path(l.id), Token: l.capability}, o.Hash, dir, l.patience()<<(2*l.tried[o]),
		func(m *parcel.Manifest) error { return l.checkSeal(o.Version, m) })
}

// unpack fetches the parcel that req names into dir, which it empties first, if check passes its manifest.
func (c *Client) unpack(ctx context.Context, via *liveness.Client, req liveness.Request, hash parcel.Hash, dir string, patience time.Duration, check func(*parcel.Manifest) error) (*parcel.Manifest, error) {
	if err := empty(dir); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", parcel.ErrLocal, err)
	}
	defer root.Close()
	var short bool    // the server has sent all that it has
	var striped int64 // the parcel's size, once it is known to need several connections
	stream := &parcel.Stream{Open: func(offset int64) (io.ReadCloser, error) {
		return openResuming(offset, func(from int64, breaks int) (io.ReadCloser, error) {
			req.Method, req.From = http.MethodGet, from
			body, err := via.Call(stripe.Expect(ctx, striped-from), req, patience<<min(breaks, 2))
			short = liveness.Status(err) == http.StatusRequestedRangeNotSatisfiable
			return endWatcher{body, &short}, err
		})
	}}
	defer stream.Close()
	m, err := parcel.ReadManifest(stream, hash)
	if err == nil {
		err = check(m)
	}
	if err == nil && m.FileBytes() >= stripe.Least && c.isFarCache(req.Address) {
		striped, _ = m.Size, stream.Close() // the next read asks again
	}
	if err == nil {
		err = m.Unpack(root, m.Files, stream.From)
	}
	if short && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || liveness.Status(err) != 0) {
		err = fmt.Errorf("the copy ends early, as after a power cut: %w", parcel.ErrCorrupt)
	}
	return m, err
}

// isFarCache reports whether an address is that of another region's cache. One connection carries little across a long link that loses packets.
func (c *Client) isFarCache(address string) bool {
	return slices.ContainsFunc(c.directory().GetNodes(), func(n *api.Node) bool {
		return n.GetAddress() == address && n.GetRole() == api.Role_ROLE_CACHE && n.GetRegion() != c.region
	})
}

// endWatcher notes that an answer came to its proper end, which one that broke on the way does not.
type endWatcher struct {
	io.ReadCloser
	ended *bool
}

func (w endWatcher) Read(p []byte) (int, error) {
	n, err := w.ReadCloser.Read(p)
	*w.ended = err == io.EOF //nolint:errorlint // A wrapped one is a connection's end.
	return n, err
}

func empty(dir string) error {
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o777)); err != nil {
		return fmt.Errorf("%w: %w", parcel.ErrLocal, err)
	}
	return nil
}
