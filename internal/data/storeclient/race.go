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
	"example.org/tess/internal/platform/outlier"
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
	restSample  = 256 << 10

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

// A Racer sends late transfers to a second store. It is safe for concurrent use.
type Racer struct {
	// Paces has the stores that have lost a race, or are slow to be read from.
	Paces    *liveness.Judge
	calls    *liveness.Client
	sampling chan struct{} // one at a time

	mu        sync.Mutex
	resampled map[string]time.Time // by name
	// usual is the seconds for each byte of the last late transfer that no other store did better.
	usual      float64
	usualUntil time.Time
}

// NewRacer returns a racer that calls through calls.
func NewRacer(calls *liveness.Client, patience func() time.Duration) *Racer {
	rule := func() outlier.Rule { return outlier.Rule{Window: patience(), Floor: liveness.TransferFloor} }
	return &Racer{Paces: liveness.NewJudge(rule), calls: calls, sampling: make(chan struct{}, 1), resampled: map[string]time.Time{}}
}

func (r *Racer) slow(store *api.Node) bool { return r.Paces.Verdict(store.GetName()) == outlier.Slow }

// Race sends to a store and, if that is late, also to a faster one of the others. It returns the first success, or the first store's error.
func (r *Racer) Race(ctx context.Context, t Transfer, store *api.Node, others []*api.Node) ([]byte, error) {
	for _, other := range others {
		if r.slow(other) && r.resampleDue(other, t.Patience) {
			go r.resample(t, other)
		}
	}
	return (&race{Racer: r, Transfer: t, store: store, progress: NewProgress()}).run(ctx, others)
}

func (t Transfer) rank(store *api.Node) int { return int(placement.To(store, t.From)) }

func (r *Racer) resampleDue(store *api.Node, every time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.resampled[store.GetName()]) < every {
		return false
	}
	r.resampled[store.GetName()] = time.Now()
	return true
}

// resample keeps a slow store at rest for as long as it stays so, with no upload to pay for finding out.
func (r *Racer) resample(t Transfer, store *api.Node) {
	ctx, cancel := context.WithTimeout(context.Background(), t.Patience)
	defer cancel()
	size := min(t.Size, restSample)
	if took, err := r.sample(ctx, t, store, size); err == nil {
		r.Paces.Note(store.GetName(), t.rank(store), outlier.Of(took, size))
	} else if ctx.Err() != nil {
		r.Paces.Note(store.GetName(), t.rank(store), outlier.Pace{Busy: t.Patience, Waited: t.Patience})
	}
}

// sample times a store on so many bytes.
func (r *Racer) sample(ctx context.Context, t Transfer, store *api.Node, size int64) (time.Duration, error) {
	var began atomic.Pointer[time.Time] // a handshake would not be repeated for the rest
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { began.CompareAndSwap(nil, new(time.Now())) }})
	_, err := r.calls.Fetch(ctx, liveness.Request{Method: http.MethodPut, Address: store.GetAddress(), Name: store.GetName(), Path: SamplePath,
		Token: t.Token, Body: io.NopCloser(bytes.NewReader(make([]byte, size))), Size: size}, t.Patience)
	if err != nil {
		return 0, err
	}
	return time.Since(*began.Load()), nil
}

// A race is a transfer to one store, and the search for a faster.
type race struct {
	*Racer
	Transfer
	store     *api.Node
	progress  *Progress
	sampled   bool
	rivalTook time.Duration
}

func (r *race) run(ctx context.Context, others []*api.Node) ([]byte, error) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	looking, stopLooking := context.WithCancel(ctx)
	defer stopLooking()
	var winner *api.Node
	var won []byte
	over := make(chan struct{})
	late := time.AfterFunc(r.LateAfter/4, func() {
		defer close(over)
		if winner, won = r.challenge(ctx, looking, placement.Staying(others)); winner != nil {
			end()
		}
	})
	answer, err := r.Send(ctx, r.store, r.progress)
	read, took := r.progress.state()
	if err == nil { // not before, since sockets take the first megabytes at once
		r.Paces.Note(r.store.GetName(), r.rank(r.store), outlier.Of(took, read))
	}
	if late.Stop() {
		return answer, err
	}
	if stopLooking(); err == nil {
		end()
	}
	<-over
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case err != nil && winner != nil:
		r.Paces.Acquit(winner.GetName())
		r.Paces.Condemn(r.store.GetName(), r.rank(r.store), outlier.Pace{Busy: took, Waited: took, Bytes: read}, outlier.Of(r.rivalTook, r.Size))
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

// awaitLate reports whether the transfer has come to take so long, and twice as long as is usual. One to a slow store is late from the start.
func (r *race) awaitLate(ctx context.Context, due time.Duration) bool {
	for ctx.Err() == nil {
		_, took := r.progress.state()
		r.mu.Lock()
		usual := time.Now().Before(r.usualUntil) && took.Seconds() < 2*r.usual*float64(r.Size)
		r.mu.Unlock()
		if slow := r.slow(r.store); took >= due && (!usual && !r.justSent() || slow) || slow && due == r.LateAfter {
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
	if r.slow(r.store) && !r.slow(other) && placement.To(other, r.From) <= placement.To(r.store, r.From) {
		return true, nil
	}
	r.sampled = true
	size := min(max(r.Size/sampleShare, leastSample), MostSample, r.Size)
	readBefore, tookBefore := r.progress.state()
	sampled, err := r.sample(ctx, r.Transfer, other, size)
	if err != nil {
		return false, err
	}
	lead := placement.Lead(r.From, r.store, other)
	needs := sampled.Seconds() * float64(r.Size) / float64(size)
	read, took := r.progress.state()
	if took-tookBefore < sampled/2 || float64(read-readBefore)*lead >= float64(size) {
		return false, nil // it now waits for its source, or keeps up: whatever made it late is over
	}
	return !r.justSent() && needs*lead < secondsLeft(r.Size, size, read, took, r.progress.idle()), nil
}

// justSent reports whether the last bytes have only just left. A sample then shows nothing, since it is not synced as they must be.
func (r *race) justSent() bool {
	read, _ := r.progress.state()
	return read >= r.Size && r.progress.idle() < r.LateAfter*3/4
}

// secondsLeft guesses how much longer a transfer will take. What has been read may only be in sockets,
// so one that has stood still is expected to do so for as long again.
func secondsLeft(size, sample, read int64, took, idle time.Duration) float64 {
	if read >= size { // nothing tells how much has arrived
		return took.Seconds()
	}
	return max(idle.Seconds(), took.Seconds()*float64(size-read)/float64(max(read, sample)))
}

// rival sends to another store for as long as that gains on the first. A sample does not show what holds a store up once it has the bytes.
func (r *race) rival(ctx context.Context, other *api.Node, others []*api.Node) ([]byte, error) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	second := &race{Racer: r.Racer, Transfer: r.Transfer, store: other, progress: NewProgress()}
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
	defer func() { _, r.rivalTook = second.progress.state() }()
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

// NewProgress is that of a transfer that begins now.
func NewProgress() *Progress { return &Progress{since: time.Now()} }

// Took is how long the transfer has waited for its store.
func (p *Progress) Took() time.Duration {
	_, took := p.state()
	return took
}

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
