package checkpoint

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
)

// When a site takes many machines back at once, their last saves share its link, which may not carry them all within the notice.
// So a large one crosses that link once, and the cache that takes it makes the second copy. And a cache lets in only a few
// of a site's at a time, smallest first, so that what the link does carry makes whole saves. journal/auto-save-planning.md has the figures.

const (
	// lastParameter marks a save from a machine that has had notice.
	lastParameter = "last"
	// passedOn is a cache's answer if it will make the second copy of that. One of release 0.8 does not.
	passedOn = "passed on"
	// A save that sends no more than smallBytes takes no turn, and is sent twice.
	smallBytes = 4 << 20
	// lastAtOnce is enough to fill a link, though a pilot packs as it sends.
	lastAtOnce = 4
)

func (c *Client) leaving() bool {
	select {
	case <-c.Notice:
		return true
	default:
		return false
	}
}

// A gate gives turns to one site's last saves.
type gate struct {
	under   int      // way
	waiting []ticket // smallest first
}

type ticket struct {
	bytes int64
	turn  chan struct{}
}

// gates has them by the site's token.
type gates struct {
	mu sync.Mutex
	of map[string]*gate
}

// await returns once a save may be read. It calls alive meanwhile. A turn is over when end is called, or after most, since its sender may have gone.
func (g *gates) await(ctx context.Context, site string, bytes int64, most time.Duration, alive func()) (end func()) {
	own := ticket{bytes, make(chan struct{})}
	g.change(site, func(at *gate) {
		i, _ := slices.BinarySearchFunc(at.waiting, bytes+1, func(t ticket, bytes int64) int { return int(t.bytes - bytes) })
		at.waiting = slices.Insert(at.waiting, i, own)
	})
	end = sync.OnceFunc(func() {
		g.change(site, func(at *gate) {
			if i := slices.Index(at.waiting, own); i >= 0 {
				at.waiting = slices.Delete(at.waiting, i, i+1)
			} else {
				at.under--
			}
		})
	})
	for {
		select {
		case <-own.turn:
			time.AfterFunc(most, end)
			return end
		case <-ctx.Done():
			return end
		case <-time.After(most):
			alive()
		}
	}
}

// change gives out the turns that are free afterwards.
func (g *gates) change(site string, do func(*gate)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.of == nil {
		g.of = map[string]*gate{}
	}
	if g.of[site] == nil {
		g.of[site] = &gate{}
	}
	at := g.of[site]
	for do(at); at.under < lastAtOnce && len(at.waiting) > 0; at.under, at.waiting = at.under+1, at.waiting[1:] {
		close(at.waiting[0].turn)
	}
	if at.under == 0 {
		delete(g.of, site)
	}
}

// isLargeAndLast reports whether a request brings such a save.
func isLargeAndLast(r *http.Request) bool {
	return r.URL.Query().Has(lastParameter) && r.ContentLength > smallBytes
}

func (s *service) awaitTurn(r *http.Request, heart *liveness.Heartbeat) (end func()) {
	return s.gates.await(r.Context(), auth.Caller(r.Context()).GetId(), r.ContentLength, liveness.Patience(s.node.Directory().Lease()), heart.Moved)
}

// awaitSecondCopy has the cache that took a last save pass it on now, and gives that as long as replicate gives any second copy.
func (c *Client) awaitSecondCopy(ctx context.Context, holder, capability string, id *api.AttemptID, first time.Duration) {
	most := first + c.patience()
	ctx, cancel := context.WithTimeout(ctx, most)
	defer cancel()
	// If this fails, the cache still makes the copy, in its next round.
	_, _ = c.caches.Fetch(ctx, liveness.Request{Method: http.MethodPut, Address: holder, Path: jobPath(id), Token: capability}, 2*most)
}

// passOnNow answers once the job's last save has its second copy. That goes on if the machine is taken meanwhile.
func (s *service) passOnNow(w http.ResponseWriter, r *http.Request, j job, _ uint32) {
	if err := s.passOnOne(context.WithoutCancel(r.Context()), j); err != nil {
		refuse(w, err)
	}
}

// passOn makes the second copies that have been left to this cache, and have failed or not been asked for.
func (s *service) passOn(ctx context.Context) {
	var due []saved
	s.lone.Range(func(j, _ any) bool {
		due = append(due, saved{job: j.(job)})
		return true
	})
	_ = forEach(due, func(v saved) error { return s.passOnOne(ctx, v.job) })
}

// passOnOne gives a peer the job's newest save. What fails is tried again for as long as that save is here.
func (s *service) passOnOne(ctx context.Context, j job) error {
	s.lone.Delete(j)
	v, ok := s.saveDir.best(j)
	if !ok || v.in != &s.saveDir.last || len(s.peers()) == 0 {
		return nil
	}
	err := s.copyTo(ctx, s.toPeers, s.peers(), 1, 1, s.shelves()[0], v)
	if err != nil {
		s.lone.Store(j, true)
	}
	return err
}
