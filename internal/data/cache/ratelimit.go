package cache

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/node"
)

const (
	// Each path takes ?bytes=N&urgent=BOOL, and answers in waitHeader how long to wait before moving them.
	inboundPath  = "/v1/pace"
	outboundPath = "/v1/pace-out"
	waitHeader   = "Tess-Wait"
	// capHeader has the cap by which the keeper booked them, since it may hear of a new one later. Release 0.9 sends none.
	capHeader = "Tess-Cap"
	// paceBurst is how much of the link's unused time may be made up for.
	paceBurst = 50 * time.Millisecond
)

// pacer keeps one direction of a link under its operator's cap. One cache keeps the schedule for all, so
// that any cache can have the whole link while the others are idle.
type pacer struct {
	keepers keepers
	client  *http.Client
	path    string
	limit   func() float64 // bytes a second, or 0 for none
	changed func() <-chan struct{}
	beyond  *pacer // of the link that the region shares with others, if this is that of its own

	mu sync.Mutex
	// credit was scheduled for this cache and never came, as when an origin was down.
	credit int64
	// At the keeper. Urgent bytes wait only for each other, and delay the staging that is scheduled after them.
	all, urgent rate.Limiter
}

// keepers are the caches that would keep a link's schedule in this one's place.
type keepers interface {
	trustedBefore() []*api.Node
	doubt(*api.Node)
}

func newPacer(n *node.Node, m *members, path string) *pacer {
	// Bookings share a connection. With one each, a wider window would wait for handshakes, and take that for a reason to widen further.
	client := dial.WithToken(n.Dialer.Control(api.Role_ROLE_CACHE, callTimeout), func() string { return n.Token(auth.Data) })
	shared := &pacer{keepers: &neighbours{node: n, own: m, silent: liveness.NewClient(m.client)}, client: client, path: path + "-shared"}
	shared.limit = func() float64 { return n.Directory().SharedLink(n.Region).GetLinkBytesPerS() }
	own := &pacer{keepers: m, client: client, path: path, beyond: shared}
	own.limit = func() float64 { return n.Directory().Region(n.Region).GetLinkBytesPerS() }
	for _, p := range []*pacer{own, shared} {
		p.changed = n.Changed
		n.Handle("POST "+p.path, p, auth.Data, api.Role_ROLE_CACHE)
	}
	return own
}

// wait returns when bytes may cross, with how long the schedule has held them back.
func (p *pacer) wait(ctx context.Context, bytes int64, urgent bool) (capped time.Duration, _ error) {
	for ; p != nil && ctx.Err() == nil; p = p.beyond {
		capped += p.waitHere(ctx, bytes, urgent)
	}
	return capped, ctx.Err()
}

func (p *pacer) waitHere(ctx context.Context, bytes int64, urgent bool) time.Duration {
	if p.limit() == 0 {
		return 0
	}
	p.mu.Lock()
	paid := min(p.credit, bytes)
	p.credit, bytes = p.credit-paid, bytes-paid
	p.mu.Unlock()
	if bytes == 0 {
		return 0
	}
	wait, booked := p.reserve(ctx, bytes, urgent)
	began := time.Now()
	_ = content.Cap{BytesPerS: p.limit, Changed: p.changed}.Wait(ctx, wait, booked) // the caller looks at ctx
	return min(wait, time.Since(began))
}

// refund keeps bytes that were waited for and did not come, for the next runs.
func (p *pacer) refund(bytes int64) {
	if p.beyond != nil {
		p.beyond.refund(bytes)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.credit = min(p.credit+bytes, max(int64(p.limit()/4), 2*minWindow))
}

// reserve asks the first member that answers. While caches cannot reach each other, each has the whole cap.
func (p *pacer) reserve(ctx context.Context, bytes int64, urgent bool) (wait time.Duration, booked float64) {
	for _, keeper := range p.keepers.trustedBefore() {
		wait, booked, err := p.ask(ctx, keeper, bytes, urgent)
		if err == nil {
			return wait, cmp.Or(booked, p.limit())
		}
		p.keepers.doubt(keeper)
	}
	return p.schedule(bytes, urgent)
}

func (p *pacer) ask(ctx context.Context, keeper *api.Node, bytes int64, urgent bool) (wait time.Duration, booked float64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	url := fmt.Sprintf("https://%s%s?bytes=%d&urgent=%t", keeper.GetAddress(), p.path, bytes, urgent)
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, nil)
	if err != nil {
		return 0, 0, err
	}
	resp, err := p.client.Do(req)
	if err != nil {
		return 0, 0, err
	}
	defer resp.Body.Close()
	booked, _ = strconv.ParseFloat(resp.Header.Get(capHeader), 64) // 0 if it is not told
	wait, err = time.ParseDuration(resp.Header.Get(waitHeader))
	return wait, booked, err
}

func (p *pacer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	bytes, err := strconv.ParseInt(query.Get("bytes"), 10, 64)
	if err != nil || bytes < 0 || bytes > maxWindow {
		http.Error(w, "bytes must be the size of a run", http.StatusBadRequest)
		return
	}
	wait, booked := p.schedule(bytes, query.Get("urgent") == "true")
	w.Header().Set(waitHeader, wait.String())
	w.Header().Set(capHeader, fmt.Sprint(booked))
}

// schedule books bytes on the link, and returns how long they must wait under what cap.
func (p *pacer) schedule(bytes int64, urgent bool) (wait time.Duration, limit float64) {
	if limit = p.limit(); limit == 0 {
		return 0, 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	wait = book(&p.all, limit, bytes)
	if urgent {
		wait = book(&p.urgent, limit, bytes)
	}
	return wait, limit
}

// book charges bytes to l, and returns the wait for those before them.
func book(l *rate.Limiter, limit float64, bytes int64) time.Duration {
	now, burst := time.Now(), int(limit*paceBurst.Seconds())
	l.SetLimitAt(now, rate.Limit(limit))
	wait := l.ReserveN(now, 0).DelayFrom(now)
	// A limiter refuses a charge above its burst, and a run can be larger.
	l.SetBurstAt(now, max(burst, int(bytes)))
	l.ReserveN(now, int(bytes))
	l.SetBurstAt(now, burst)
	return wait
}

// neighbours are the keepers of a link that regions share: a few caches of each region that is listed before this one, and then its own.
type neighbours struct {
	node   *node.Node
	own    *members
	silent *liveness.Client
}

// keepersPerRegion bounds the time that a region which is cut off costs the others.
const keepersPerRegion = 2

func (b *neighbours) trustedBefore() (before []*api.Node) {
	d := b.node.Directory()
	for _, region := range d.SharedLink(b.node.Region).GetRegions() {
		if region == b.node.Region {
			break
		}
		caches := slices.SortedFunc(slices.Values(d.Servers(api.Role_ROLE_CACHE, region)), func(x, y *api.Node) int { return cmp.Compare(x.GetName(), y.GetName()) })
		before = append(before, caches[:min(len(caches), keepersPerRegion)]...)
	}
	before = b.silent.Prefer(append(before, b.own.trustedBefore()...), time.Second)
	return slices.DeleteFunc(before, func(n *api.Node) bool { return b.silent.Avoided(n.GetAddress()) })
}

func (b *neighbours) doubt(n *api.Node) { b.silent.Avoid(n.GetAddress(), b.node.Directory().Lease()/2) }
