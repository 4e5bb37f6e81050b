package storeclient

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/liveness"
)

// Machines that share a way to the stores meet at one of them. Each that has had uploads for a beat calls it once a beat, and
// those under notice say so. While one has, the others' uploads wait. If that store fails, nobody waits.

const (
	// WayPath, by POST, is answered with Yield while a machine under notice uses the way that the query names by its site or region.
	// Such a machine adds notice=1.
	WayPath = "/v1/way"
	// Yield is that answer.
	Yield = "yield"

	// A machine waits for at most mostYield beats on end, and a quarter of the time in the long run, whatever others say.
	mostYield = 120
)

// A way is a machine's part in that.
type way struct {
	client      *Client
	site        string
	underNotice func() bool

	mu         sync.Mutex
	users      int
	capability string // of the newest upload
	stop       context.CancelFunc
	clear      chan struct{} // while uploads are to wait; closed when they may go on
	repaid     time.Time     // when its waits so far will have been a quarter of the time
}

// use notes an upload, until done is called.
func (w *way) use(capability string) (done func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.capability, w.users = capability, w.users+1; w.users == 1 {
		var ctx context.Context
		ctx, w.stop = context.WithCancel(context.Background())
		go w.follow(ctx)
	}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.users--; w.users == 0 {
			w.stop()
			w.setWaiting(false)
		}
	}
}

func (w *way) follow(ctx context.Context) {
	for {
		beat := w.client.beat()
		select {
		case <-ctx.Done():
			return
		case <-time.After(beat):
		}
		wait := w.ask(ctx)
		w.mu.Lock()
		if owed := max(time.Until(w.repaid), 0); ctx.Err() == nil {
			if wait = wait && owed < 3*mostYield*beat; wait {
				w.repaid = time.Now().Add(owed + 4*beat)
			}
			w.setWaiting(wait)
		}
		w.mu.Unlock()
	}
}

func (w *way) setWaiting(wait bool) {
	if wait && w.clear == nil {
		w.clear = make(chan struct{})
	} else if !wait && w.clear != nil {
		close(w.clear)
		w.clear = nil
	}
}

// ask reports whether the machine's uploads are to wait.
func (w *way) ask(ctx context.Context) bool {
	c := w.client
	d := c.directory()
	query := url.Values{"region": {c.Region}}
	near := slices.DeleteFunc(placement.Staying(d.Servers(api.Role_ROLE_STORE, c.Region)), func(n *api.Node) bool { return c.calls.Avoided(n.GetAddress()) })
	if placement.Apart(near) { // the region's link is not on the way
		query = url.Values{"site": {w.site}}
	}
	patience := c.Patience()
	stores := c.calls.Prefer(placement.Order(d, c.Region, query.Encode()), patience)
	if len(stores) == 0 {
		return false
	}
	if w.underNotice() {
		query.Set("notice", "1")
	}
	w.mu.Lock()
	capability := w.capability
	w.mu.Unlock()
	answer, _ := c.calls.Fetch(ctx, liveness.Request{Method: http.MethodPost, Address: stores[0].GetAddress(), Path: WayPath + "?" + query.Encode(), Token: capability}, patience)
	return string(answer) == Yield && !w.underNotice()
}

// yield returns when an upload may send some more. It lets a little through now and then, or the store would take the sender for frozen.
func (w *way) yield(ctx context.Context) {
	w.mu.Lock()
	cleared := w.clear
	w.mu.Unlock()
	if cleared == nil {
		return
	}
	select {
	case <-cleared:
	case <-ctx.Done():
	case <-time.After(liveness.StuckAfter / 5 * w.client.Patience()):
	}
}
