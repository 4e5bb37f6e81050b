package storeclient

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/platform/liveness"
)

// A transfer is late either because its store is slow or because the sender's link is, and on a slow link a second
// transfer only does harm. So a late one first sends another store a sample, and goes there too only if that was much faster.

const (
	// SamplePath takes, by PUT, up to MostSample bytes as it would an upload, and keeps none.
	SamplePath = "/v1/sample"
	// MostSample is enough to be striped, as the transfer would be.
	MostSample  = 8 << 20
	leastSample = 16 << 10
	sampleShare = 32

	// A measurement stands for so many times as long as it took.
	lasts = 8
)

// A Transfer is the sending of one parcel, which any of several stores may take.
type Transfer struct {
	From      string // the sender's region
	Size      int64
	Token     string
	Patience  time.Duration
	LateAfter time.Duration
	// Send gives the parcel to a store, reading it through the Progress, and returns the answer. It may be called for two at once.
	Send func(context.Context, *api.Node, *Progress) ([]byte, error)
}

// LateAfter is how long a transfer between two stores may take before its sender looks for a faster one. An upload, which has such a transfer in it, gets twice that.
func LateAfter(patience time.Duration) time.Duration { return max(patience/3, time.Second) }

// A Racer sends late transfers to a second store, and remembers which won. It is safe for concurrent use.
type Racer struct {
	calls    *liveness.Client
	sampling chan struct{} // one at a time

	mu     sync.Mutex
	outrun map[string]defeat // by the slower store's name
	// usual is the seconds for each byte of the last late transfer that no other store did better.
	usual      float64
	usualUntil time.Time
}

type defeat struct {
	by    string
	until time.Time
}

// NewRacer returns a racer that calls through calls.
func NewRacer(calls *liveness.Client) *Racer {
	return &Racer{calls: calls, sampling: make(chan struct{}, 1), outrun: map[string]defeat{}}
}

// Prefer puts the stores that have been outrun behind the faster ones, and those that have failed last.
func (r *Racer) Prefer(stores []*api.Node, patience time.Duration) []*api.Node {
	return r.calls.Prefer(placement.BySpeed(stores, r.OutrunBy), patience)
}

// OutrunBy names the store that has lately taken a parcel sooner than this one, if any has.
func (r *Racer) OutrunBy(store *api.Node) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if d, ok := r.outrun[store.GetName()]; ok && time.Now().Before(d.until) {
		return d.by
	}
	return ""
}

// Race sends to a store and, if that is late, also to a faster one of the others. It returns the first success, or the first store's error.
func (r *Racer) Race(ctx context.Context, t Transfer, store *api.Node, others []*api.Node) ([]byte, error) {
	return (&race{Racer: r, Transfer: t, store: store, progress: newProgress()}).run(ctx, others)
}

// A race is a transfer to one store, and the search for a faster.
type race struct {
	*Racer
	Transfer
	store    *api.Node
	progress *Progress
	sampled  bool
}

func (r *race) run(ctx context.Context, others []*api.Node) ([]byte, error) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	looking, stopLooking := context.WithCancel(ctx)
	defer stopLooking()
	var winner *api.Node
	var won []byte
	over := make(chan struct{})
	late := time.AfterFunc(r.LateAfter, func() {
		defer close(over)
		if winner, won = r.challenge(ctx, looking, placement.Staying(others)); winner != nil {
			end()
		}
	})
	answer, err := r.Send(ctx, r.store, r.progress)
	if late.Stop() {
		return answer, err
	}
	_, took := r.progress.state()
	if stopLooking(); err == nil {
		end()
	}
	<-over
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case err != nil && winner != nil:
		r.outrun[r.store.GetName()] = defeat{winner.GetName(), time.Now().Add(lasts * took)}
		delete(r.outrun, winner.GetName())
		return won, nil
	case err == nil && r.sampled:
		r.usual, r.usualUntil = took.Seconds()/float64(r.Size), time.Now().Add(lasts*took)
	}
	return answer, err
}

// challenge sends to each faster store that it finds, until one has taken the parcel. It starts none once looking has ended.
func (r *race) challenge(ctx, looking context.Context, others []*api.Node) (winner *api.Node, answer []byte) {
	for due := r.LateAfter; len(others) > 0 && r.awaitLate(looking, due); {
		other := others[0]
		if others = others[1:]; r.calls.Avoided(other.GetAddress()) {
			continue
		}
		faster, err := r.faster(looking, other)
		if faster {
			if answer, err = r.rival(ctx, other, others); err == nil {
				return other, answer
			}
		} else if err == nil {
			others = append(others, other)
		}
		_, took := r.progress.state()
		due = 3 * took
	}
	return nil, nil
}

// awaitLate reports whether the transfer has come to take so long, and twice as long as is usual.
func (r *race) awaitLate(ctx context.Context, due time.Duration) bool {
	for ctx.Err() == nil {
		_, took := r.progress.state()
		r.mu.Lock()
		usual := time.Now().Before(r.usualUntil) && took.Seconds() < 2*r.usual*float64(r.Size)
		r.mu.Unlock()
		if took >= due && (!usual || r.OutrunBy(r.store) != "") {
			return true
		}
		select {
		case <-ctx.Done():
		case <-time.After(r.LateAfter / 4):
		}
	}
	return false
}

// faster reports whether another store would take the whole parcel in a small part of the time that seems to be left.
func (r *race) faster(ctx context.Context, other *api.Node) (bool, error) {
	select {
	case r.sampling <- struct{}{}:
		defer func() { <-r.sampling }()
	case <-ctx.Done():
		return false, ctx.Err()
	}
	if r.OutrunBy(r.store) == other.GetName() {
		return true, nil
	}
	r.sampled = true
	size := min(max(r.Size/sampleShare, leastSample), MostSample, r.Size)
	readBefore, tookBefore := r.progress.state()
	var began atomic.Pointer[time.Time] // a handshake would not be repeated for the rest
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { began.CompareAndSwap(nil, new(time.Now())) }})
	_, err := r.calls.Fetch(ctx, liveness.Request{Method: http.MethodPut, Address: other.GetAddress(), Name: other.GetName(), Path: SamplePath,
		Token: r.Token, Body: io.NopCloser(bytes.NewReader(make([]byte, size))), Size: size}, r.Patience)
	if err != nil {
		return false, err
	}
	sampled, lead := time.Since(*began.Load()), placement.Lead(r.From, r.store, other)
	needs := sampled.Seconds() * float64(r.Size) / float64(size)
	read, took := r.progress.state()
	if took-tookBefore < sampled/2 || float64(read-readBefore)*lead >= float64(size) {
		return false, nil // it now waits for its source, or keeps up: whatever made it late is over
	}
	left := took.Seconds() // once all is in buffers, nothing tells how much has arrived
	if read < r.Size {
		left *= float64(r.Size-read) / float64(max(read, size))
	} else if r.progress.idle() < r.LateAfter*3/4 {
		return false, nil // the last bytes have only just left, and a sample is not synced as they must be
	}
	return needs*lead < left, nil
}

// rival sends to another store for as long as that gains on the first. A sample does not show what holds a store up once it has the bytes.
func (r *race) rival(ctx context.Context, other *api.Node, others []*api.Node) ([]byte, error) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	second := &race{Racer: r.Racer, Transfer: r.Transfer, store: other, progress: newProgress()}
	go func() {
		defer giveUp()
		for {
			before, _ := r.progress.state()
			rivalBefore, _ := second.progress.state()
			select {
			case <-ctx.Done():
				return
			case <-time.After(r.LateAfter):
			}
			read, _ := r.progress.state()
			rivalRead, _ := second.progress.state()
			if rivalBefore > 0 && rivalRead < r.Size && rivalRead-rivalBefore < (read-before)*3/2 {
				return
			}
		}
	}()
	return second.run(ctx, others)
}

// Progress is how far a transfer has got. Time that it spends waiting for its own source is not the store's, and does not count.
type Progress struct {
	mu      sync.Mutex
	read    int64
	took    time.Duration
	since   time.Time // the end of the last read
	reading bool
}

func newProgress() *Progress { return &Progress{since: time.Now()} }

func (p *Progress) state() (read int64, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.reading {
		return p.read, p.took
	}
	return p.read, p.took + time.Since(p.since)
}

// idle is the time since the last read.
func (p *Progress) idle() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.since)
}

// Aside waits for the transfer's source.
func (p *Progress) Aside(wait func()) {
	p.mu.Lock()
	p.took, p.reading = p.took+time.Since(p.since), true
	p.mu.Unlock()
	wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.since, p.reading = time.Now(), false
}

// Reader returns the parcel's bytes from some offset on, counted.
func (p *Progress) Reader(body io.ReadCloser, from int64) io.ReadCloser {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.read = from
	return progressReader{body, p}
}

type progressReader struct {
	io.ReadCloser
	*Progress
}

func (r progressReader) Read(b []byte) (n int, err error) {
	r.Aside(func() { n, err = r.ReadCloser.Read(b) })
	r.mu.Lock()
	defer r.mu.Unlock()
	r.read += int64(n)
	return n, err
}
