package storeclient

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/placement"
)

const (
	// An upload of up to unqueued bytes waits for no other, and a larger one for none that is dwarfs times its size.
	unqueued = 64 << 10
	dwarfs   = 16
)

// An Outbox sends one machine's uploads in turn, so that what has crossed a full link is whole outputs and not a part of each.
//
// They go in the order in which they came or, under notice, the smallest first. More than one is under way only if together they
// are no more than the machine has finished in the last beat: then it is the round trips that bound them, and not a link.
// Those that stay in the region, those for the centre and those for other regions take turns apart, since different links bound them.
type Outbox struct {
	client *Client
	way    *way

	mu       sync.Mutex
	letters  []*Letter  // in the order in which they came
	finished []finished // in the last beat
}

type finished struct {
	at       time.Time
	bytes    int64
	distance placement.Distance
}

// NewOutbox returns the outbox of a machine at a site. underNotice says whether the machine has been told to leave.
func NewOutbox(c *Client, site string, underNotice func() bool) *Outbox {
	return &Outbox{client: c, way: &way{client: c, site: site, underNotice: underNotice}}
}

// beat is a second with the default lease.
func (c *Client) beat() time.Duration { return c.Patience() / 3 }

// A Letter is one upload of an Outbox.
type Letter struct {
	Parcel *parcel.Parcel
	// ToCentre passes over the region's own stores, for what other regions must be able to reach.
	ToCentre bool

	box  *Outbox
	sent atomic.Int64

	// These are under the box's lock. A letter that is between two tries is neither waiting nor going.
	waiting  chan struct{} // closed at its turn
	going    bool
	distance placement.Distance
}

// Letter prepares an upload.
func (o *Outbox) Letter(p *parcel.Parcel) *Letter { return &Letter{box: o, Parcel: p} }

// Unsent is how many of its bytes have yet to leave the machine.
func (l *Letter) Unsent() int64 { return l.Parcel.Size - l.sent.Load() }

// Put is [Client.Put] in its turn. It tells after each try whether the upload broke, so that no store had a word to say about it.
func (l *Letter) Put(ctx context.Context, capability, object string, tried func(broke bool)) (*api.Stored, error) {
	o := l.box
	u := newUpload(o.client, capability, object, l.Parcel)
	if l.ToCentre {
		u.near = placement.Centre
	}
	if u.tried = tried; l.Parcel.Size <= unqueued {
		return u.run(ctx)
	}
	defer l.post()()
	defer o.way.use(capability)()
	u.turn, u.pace = l.turn, func(ctx context.Context, body io.ReadCloser, from int64) io.ReadCloser {
		return &paced{body, ctx, l, from}
	}
	return u.run(ctx)
}

// Abroad calls send, which gives the parcel to some server of another region and says whether it did, in its turn.
func (l *Letter) Abroad(ctx context.Context, send func() bool) bool {
	if l.Parcel.Size <= unqueued {
		return send()
	}
	defer l.post()()
	over := l.turn(ctx, placement.Foreign)
	sent := send()
	over(sent)
	return sent
}

func (l *Letter) post() (remove func()) {
	o := l.box
	o.change(func() { o.letters = append(o.letters, l) })
	return func() {
		o.change(func() { o.letters = slices.DeleteFunc(o.letters, func(other *Letter) bool { return other == l }) })
	}
}

// turn waits until one try may begin. A letter gives its turn up between tries, so one that no store takes holds up no other.
func (l *Letter) turn(ctx context.Context, distance placement.Distance) (over func(stored bool)) {
	o, given := l.box, make(chan struct{})
	o.change(func() { l.waiting, l.distance = given, distance })
	select {
	case <-given:
	case <-ctx.Done(): // and so the try fails at once
	}
	return func(stored bool) {
		o.change(func() {
			if l.waiting, l.going = nil, false; stored {
				o.finished = append(o.finished, finished{time.Now(), l.Parcel.Size, distance})
			} else {
				l.sent.Store(0)
			}
		})
	}
}

// change applies edit, and starts the letters whose turn has come.
func (o *Outbox) change(edit func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	edit()
	beat := o.client.beat()
	o.finished = slices.DeleteFunc(o.finished, func(f finished) bool { return time.Since(f.at) > beat })
	var window [placement.Foreign + 1]int64
	for _, f := range o.finished {
		window[f.distance] += f.bytes
	}
	if o.way.underNotice() {
		slices.SortStableFunc(o.letters, func(a, b *Letter) int { return cmp.Compare(a.Parcel.Size, b.Parcel.Size) })
	}
	going := slices.DeleteFunc(slices.Clone(o.letters), func(l *Letter) bool { return !l.going })
	for _, l := range o.letters {
		if l.waiting == nil {
			continue
		}
		var beside int64
		for _, other := range going {
			if size := other.Parcel.Size; other.distance == l.distance && size < dwarfs*l.Parcel.Size && l.Parcel.Size < dwarfs*size {
				beside += size
			}
		}
		if beside > 0 && beside+l.Parcel.Size > window[l.distance] {
			window[l.distance] = 0 // or later ones could keep it waiting for ever
			continue
		}
		close(l.waiting)
		l.waiting, l.going, going = nil, true, append(going, l)
	}
}

// paced is a letter's bytes, which give way to those of machines under notice.
type paced struct {
	io.ReadCloser
	ctx    context.Context
	letter *Letter
	at     int64
}

func (p *paced) Read(b []byte) (int, error) {
	p.letter.box.way.yield(p.ctx)
	n, err := p.ReadCloser.Read(b)
	p.at += int64(n)
	p.letter.sent.Store(max(p.at, p.letter.sent.Load()))
	return n, err
}
