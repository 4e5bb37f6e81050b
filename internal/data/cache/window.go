package cache

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/internal/data/content"
)

const (
	// The window is a gain times what the link carries in a round trip plus windowSlack. The
	// gain rises while replies meet no queue on their way, and falls when they do.
	minGain, maxGain = 2, 4
	gainUp, gainDown = 1.4, 0.85
	windowSlack      = 10 * time.Millisecond
	minWindow        = 3 * content.WideSize
	maxWindow        = 2 << 30
	// A run is what the link carries in windowSlack, up to maxRun. Short runs keep a slow connection from holding a reader up.
	maxRun = 4 << 20
	// A reader is fetched for aheadWindows ahead. While it waits for a late run that grows to
	// lateWindows, so that the link does not fall idle.
	aheadWindows, lateWindows = 2, 32
	// maxLent is how many windows may be lent at once. An origin that is slow for everyone must not get ever more requests.
	maxLent = 4
	// rateDecay is how far the rate may fall in each round trip plus windowSlack, whether the link
	// is slow or idle meanwhile. What it could carry a while ago says little.
	rateDecay    = 0.85
	maxRoundTrip = time.Second
	// A server that has not replied for routeMemory of its round trips no longer widens the window:
	// one file from a distant region would otherwise leave a long queue on the link for good.
	routeMemory = 32
	// A route may lengthen, and requests may queue behind outputs on the way out. So the window is at least what the
	// cache's share of a cap needs at the delay that replies now have, up to maxDelay, which bounds the queue on a link below its cap.
	maxDelay = 500 * time.Millisecond
	// The delay rises by this part of each longer one, and falls at once.
	delayRise = 8
	// A link is taken to have room while this cache gets less than this part of its cap.
	roomBelow = 0.75
	// The lag is a mean over about lagOver replies, of which none counts for more than maxLag.
	lagOver, maxLag = 16, 2 * time.Second
)

// link decides when each fetch from outside the region may start. It keeps just enough in
// flight to fill the link, so that what is asked next, or urgently, is not behind a long queue.
//
// A run can be late for two reasons, which call for opposite answers. If it is held by the cap, by its server or on the way in,
// more runs would only lengthen that queue. If its request is slow to get out, the link stands idle meanwhile, and more runs are
// needed. That is the lag, and it is usual: requests leave by the network card that serves the readers, and by the link that carries
// the outputs. Servers say when a request reached them, which tells the two apart.
type link struct {
	// received counts bytes at the sockets. Blocks that share a slow link finish in bunches, which would pass for a high rate.
	received atomic.Int64

	mu sync.Mutex
	// Runs that readers wait for have a window of their own. Staging gets what they leave of one.
	urgent, staging lane
	routes          map[string]route // by server
	roundTrip       time.Duration    // the longest of the routes in use
	rate            float64          // bytes a second, lately
	gain            float64
	aim             float64 // bytes a second; see maxDelay
	regionCap       float64 // bytes a second, or 0
	delay           time.Duration
	lag             time.Duration // from a run's turn until its request reaches the server, beyond what the cap and the route explain
	// leastDelay is the shortest time that a run of this sample spent in queues, or -1.
	leastDelay  time.Duration
	sampleStart time.Time
	sampleFrom  int64 // received at sampleStart
	underuse    chan struct{}
	busySince   time.Time
	busy        time.Duration
	waits       waits
	jams        map[fileFrom]*jam
}

// route is the way to one server.
type route struct {
	least time.Duration // of its round trips
	back  time.Duration // the least time from a request's reaching it to the reply's coming, with the difference of the clocks
	heard time.Time
}

// A reply is how a run fared from its turn until its first bytes.
type reply struct {
	capped    time.Duration // by the cap's schedule
	readying  time.Duration // the rest of the time until it was asked for: to hear from the cap's keeper, and to connect
	roundTrip time.Duration
	reached   time.Time // the server, by that one's clock; zero if it did not say
	ofOrigin  bool
	beat      bool // they were a heartbeat, so the server has held the request for a while
}

// queued returns the part of a reply's round trip that was spent in queues after its request had reached the server.
// That is no more than all its queueing, so a clock that is set or drifts is soon allowed for.
func (r *route) queued(p reply) time.Duration {
	all := p.roundTrip - r.least
	if p.reached.IsZero() {
		return all
	}
	back := time.Since(p.reached)
	r.back = min(max(r.back, back-all), back)
	return back - r.back
}

type lane struct {
	waiting  []*ticket
	queued   int64            // bytes of the expected and waiting tickets
	inFlight int64            // bytes still to come for those that are admitted and not parked
	lent     int64            // bytes of the parked ones
	bySource map[string]int64 // inFlight, divided
}

// ticket is a run's place on the link. It is guarded by link.mu.
type ticket struct {
	source string // the origin, store or region that it asks
	file   uint64
	// onBarred, if set, is called with link.mu held.
	onBarred func()
	urgent   bool
	demanded bool
	state    ticketState
	bytes    int64
	admitted chan struct{}
}

type ticketState int

const (
	offLink  ticketState = iota
	expected             // its run is being prepared
	waiting
	flying
	parked // admitted, but its server is not sending yet
	stuck  // admitted, but its server's archive holds it up; see jam
	barred // waiting for the stuck ones of its file
)

func newLink() *link {
	return &link{waits: newWaits(), gain: maxGain, leastDelay: -1, routes: map[string]route{}, jams: map[fileFrom]*jam{},
		urgent: lane{bySource: map[string]int64{}}, staging: lane{bySource: map[string]int64{}}}
}

func (l *link) window() int64 {
	return int64(min(max(l.gain*l.rate*(l.roundTrip+l.lag+windowSlack).Seconds(), l.aim*l.delay.Seconds(), minWindow), maxWindow))
}

// setAim takes the cache's share of the cap, and what it has lately had. It aims below the share, so that a queue of the caches' own making drains.
func (l *link) setAim(share, use float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.aim = min(0.9*share, 2*use)
}

func (l *link) setCap(bytesPerS float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.regionCap = bytesPerS
}

// heldBack reports whether runs wait though the link has room.
func (l *link) heldBack() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.urgent.waiting)+len(l.staging.waiting) > 0 && l.rate < roomBelow*l.regionCap
}

// stride says, in blocks, how to fetch for a reader.
type stride struct {
	length int64 // of a run
	depth  int64 // how far ahead of the reader to go
	room   int64 // how much to add now; little, so that the next reader does not queue for long
	soon   int64 // the most that may come in the next two round trips, if the rate is rising
}

func (l *link) stride(windows int64) stride {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sample()
	return stride{
		length: max(content.Blocks(min(int64(l.rate*windowSlack.Seconds()), maxRun))+content.WideBlocks-1, content.WideBlocks) &^ (content.WideBlocks - 1),
		depth:  content.Blocks(windows * l.window()),
		room:   l.room() / content.BlockSize,
		soon:   int64(2*maxGain*l.rate*l.roundTrip.Seconds()) / content.BlockSize,
	}
}

func (l *link) room() int64 { return 2*l.window() - l.urgent.inFlight - l.urgent.queued }

// underused returns a channel that is closed when a block next arrives while readers ask for too little.
func (l *link) underused() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.underuse == nil {
		l.underuse = make(chan struct{})
	}
	return l.underuse
}

// change applies edit to t, keeping the lanes' accounts, and admits whoever now fits.
func (l *link) change(t *ticket, edit func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sample()
	l.waits.enter(l.waitsFor())
	wasBusy, wasUrgent, was := l.inFlight() > 0, t.urgent, t.state
	from := l.laneOf(t)
	from.count(t, -1)
	edit()
	l.followJam(t, was)
	l.laneOf(t).count(t, 1)
	if moved := t.state != was || t.urgent != wasUrgent; moved {
		if was == waiting {
			from.waiting = slices.DeleteFunc(from.waiting, func(other *ticket) bool { return other == t })
		}
		if t.state == waiting {
			l.laneOf(t).waiting = append(l.laneOf(t).waiting, t)
		}
	}
	window := l.window()
	for len(l.urgent.waiting) > 0 && l.urgent.inFlight < window {
		l.admit(&l.urgent)
	}
	for len(l.staging.waiting) > 0 && l.inFlight() < window {
		l.admit(&l.staging)
	}
	switch isBusy := l.inFlight() > 0; {
	case isBusy && !wasBusy:
		l.busySince = time.Now()
		l.sampleStart, l.sampleFrom = l.busySince, l.received.Load()
	case wasBusy && !isBusy:
		l.busy += time.Since(l.busySince)
	}
}

func (l *link) inFlight() int64 { return l.urgent.inFlight + l.staging.inFlight }

func (l *link) laneOf(t *ticket) *lane {
	if t.urgent {
		return &l.urgent
	}
	return &l.staging
}

func (n *lane) count(t *ticket, sign int64) {
	switch t.state {
	case expected, waiting:
		n.queued += sign * t.bytes
	case flying:
		n.inFlight += sign * t.bytes
		n.bySource[t.source] += sign * t.bytes
	case parked:
		n.lent += sign * t.bytes
	case offLink, stuck, barred:
	}
}

// admit starts the oldest ticket of the source with least in flight. A slow source holds its share of
// the window for longer, and in plain order it would come to hold all of it.
func (l *link) admit(n *lane) {
	first := 0
	for i, t := range n.waiting {
		if t.source != n.waiting[first].source && n.bySource[t.source] < n.bySource[n.waiting[first].source] {
			first = i
		}
	}
	t := n.waiting[first]
	n.waiting = slices.Delete(n.waiting, first, first+1)
	n.count(t, -1)
	if l.bar(t) {
		return
	}
	t.state = flying
	n.count(t, 1)
	close(t.admitted)
}

// enter waits until t may ask for bytes, and reports whether a reader waits for it. leave must follow, whatever it returns.
func (l *link) enter(ctx context.Context, t *ticket, source string, bytes int64) (urgent bool, err error) {
	admitted := make(chan struct{})
	l.change(t, func() { t.source, t.state, t.bytes, t.admitted = source, waiting, bytes, admitted })
	select {
	case <-admitted:
	case <-ctx.Done():
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return t.urgent, ctx.Err()
}

func (l *link) expect(t *ticket, bytes int64) {
	l.change(t, func() { t.state, t.bytes = expected, bytes })
}

func (l *link) leave(t *ticket) { l.change(t, func() { t.state = offLink }) }

// hurry says that a reader now waits for t.
func (l *link) hurry(t *ticket) { l.change(t, func() { t.urgent = true }) }

// park lends t's share of the window to others, or takes it back.
func (l *link) park(t *ticket, lend bool) {
	l.change(t, func() {
		if t.state == stuck {
			return
		}
		t.state = flying
		if lend && l.urgent.lent+l.staging.lent < maxLent*l.window() {
			t.state = parked
		}
	})
}

// arrived counts a block of t, and reports whether a reader was waiting for t.
func (l *link) arrived(t *ticket, bytes int64) (urgent bool) {
	l.change(t, func() {
		t.bytes -= bytes
		urgent = t.urgent
		if l.underuse != nil && l.room()-t.bytes > l.window()/2 {
			close(l.underuse)
			l.underuse = nil
		}
	})
	return urgent
}

// sample brings the rate and the gain up to date, once a round trip.
func (l *link) sample() {
	took, period := time.Since(l.sampleStart), l.roundTrip+windowSlack+l.lag
	if took < period {
		return
	}
	received := l.received.Load()
	l.rate = max(float64(received-l.sampleFrom)/took.Seconds(), l.rate*math.Pow(rateDecay, float64(took)/float64(period)))
	l.sampleStart, l.sampleFrom = time.Now(), received
	l.adjustGain()
}

func (l *link) adjustGain() {
	switch {
	case l.leastDelay > (l.roundTrip+l.lag)/4+windowSlack:
		l.gain = max(l.gain*gainDown, minGain)
	case l.leastDelay >= 0 && len(l.urgent.waiting)+len(l.staging.waiting) > 0:
		l.gain = min(l.gain*gainUp, maxGain)
	}
	l.leastDelay = -1
}

// noteReply takes the first bytes of a run.
func (l *link) noteReply(server string, p reply) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r, known := l.routes[server]
	if p.beat && !known {
		return
	} else if !known || p.roundTrip < r.least {
		r.least = min(p.roundTrip, maxRoundTrip)
	}
	queued := r.queued(p)
	l.waits.replied(p, r.least, queued)
	l.lag += (min(p.readying+p.roundTrip-r.least-queued, maxLag) - l.lag) / lagOver
	if p.beat { // it says nothing of the link, but while a server is the limit these are all that keeps the lag true
		return
	}
	r.heard, l.delay = time.Now(), min(p.roundTrip, l.delay+p.roundTrip/delayRise, maxDelay)
	l.routes[server], l.roundTrip = r, 0
	for _, other := range l.routes {
		if r.heard.Sub(other.heard) < routeMemory*(other.least+windowSlack) {
			l.roundTrip = max(l.roundTrip, other.least)
		}
	}
	if delay := p.capped + queued; l.leastDelay < 0 || delay < l.leastDelay {
		l.leastDelay = delay
	}
}

// load returns the time spent with a fetch in flight, the bytes that readers wait for, and the rate.
func (l *link) load() (busy time.Duration, backlog int64, rate float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sample()
	l.waits.enter(l.waitsFor())
	busy = l.busy
	if l.inFlight() > 0 {
		busy += time.Since(l.busySince)
	}
	return busy, l.urgent.queued + l.urgent.inFlight, l.rate
}

// longestRoundTrip is what each step of an order may take. The lag counts twice, since it varies by as much as its mean.
func (l *link) longestRoundTrip() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.aim*l.delay.Seconds() >= float64(l.window()) {
		return max(l.roundTrip+2*l.lag, l.delay)
	}
	return l.roundTrip + 2*l.lag
}

func (l *link) lags() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lag > windowSlack
}
