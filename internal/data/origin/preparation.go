package origin

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/liveness"
)

const (
	// So many files are read at once, in the order asked for, so that the first are ready early.
	// One that is small, or whose archive has stalled, needs no turn.
	readers   = 64
	smallFile = 4 << 20
	// stallAfter is the silence that shows an archive to be fetching a file from somewhere slow.
	stallAfter = 500 * time.Millisecond
	// briefWait is how long a request that holds a cache's link may wait.
	briefWait = 50 * time.Millisecond
)

// A preparation is a reading of a whole file that must come before any of it is sent: to hash it, or because its
// archive is slow to answer. All who ask share it, and it outlives them.
type preparation struct {
	watchdog *liveness.Watchdog // runs while the archive is waited for
	begun    atomic.Bool        // a byte has come
	unwanted atomic.Bool        // no reader has asked for it yet, so it keeps nothing on disk and counts as no delay
	turns    chan struct{}

	done chan struct{}
	tree *content.Tree // if one was made
	err  error

	mu      sync.Mutex
	hasTurn bool
	stalled bool
	changed chan struct{} // closed and replaced when stalled changes
}

// preparations are those under way.
type preparations struct {
	turns chan struct{}

	mu     sync.Mutex
	byFile map[string]*preparation // by key
	// late counts those that have taken longer than briefWait, and stalls those whose archive has stalled.
	late, stalls int
	// usual is how long the archive lately takes to begin an answer, when it does not stall for long.
	usual time.Duration
}

func (ps *preparations) find(key string) *preparation {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.byFile[key]
}

// start returns the file's preparation, which is work unless another is under way.
func (ps *preparations) start(key string, work func(*preparation) (*content.Tree, error)) *preparation {
	return ps.begin(key, false, work)
}

func (ps *preparations) begin(key string, unwanted bool, work func(*preparation) (*content.Tree, error)) *preparation {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p := ps.byFile[key]; p != nil {
		return p
	}
	p := &preparation{turns: ps.turns, done: make(chan struct{}), changed: make(chan struct{})}
	p.unwanted.Store(unwanted)
	var late, stalled bool // guarded by ps.mu
	mark := func(flag *bool, count *int) {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		if !*flag && ps.byFile[key] == p && !p.unwanted.Load() {
			*flag = true
			*count++
		}
	}
	timer := time.AfterFunc(briefWait, func() { mark(&late, &ps.late) })
	limits := []liveness.Limit{{After: stallAfter, Err: liveness.ErrSilent}}
	if soon := ps.firstByteWithin(); soon < stallAfter {
		limits = []liveness.Limit{{After: soon}, limits[0]}
	}
	p.watchdog = liveness.Watch(func(err error) {
		if err != nil {
			p.endTurn()
			mark(&stalled, &ps.stalls)
		}
		if err != nil || !p.begun.Load() {
			p.setStalled(true)
		}
	}, limits...)
	ps.byFile[key] = p
	go func() {
		defer close(p.done)
		p.tree, p.err = work(p)
		p.watchdog.Stop()
		timer.Stop()
		ps.mu.Lock()
		defer ps.mu.Unlock()
		delete(ps.byFile, key)
		if late {
			ps.late--
		}
		if stalled {
			ps.stalls--
		}
	}()
	return p
}

// await returns when p has ended. A request that may be delayed is told to come back instead, unless that is soon.
// Slow files come in runs, so while one is under way nobody waits to find out.
func (ps *preparations) await(ctx context.Context, p *preparation, req content.Request, out *content.Sender) error {
	p.unwanted.Store(false)
	var giveUp <-chan time.Time
	if req.MayDelay && req.Count > 0 {
		giveUp = time.After(ps.patience())
	}
	for {
		p.mu.Lock()
		stalled, changed := p.stalled, p.changed
		p.mu.Unlock()
		out.Stalled(stalled)
		select {
		case <-p.done:
			return p.err
		case <-giveUp:
			return content.ErrDelayed
		case <-ctx.Done():
			return ctx.Err()
		case <-changed:
		}
	}
}

func (ps *preparations) patience() time.Duration {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.late > 0 {
		return 0
	}
	return briefWait
}

// slowAnswer is the longest that an answer can be usual.
const slowAnswer = 5 * time.Second

// answered notes how long the archive took to begin an answer.
func (ps *preparations) answered(took time.Duration) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if took < slowAnswer {
		ps.usual += (took - ps.usual) / 8
	}
}

// rangePatience is how long to wait for a range before its file is taken for a slow one.
func (ps *preparations) rangePatience() time.Duration {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.firstByteWithin()
}

// firstByteWithin is short while other files are stalled, since each that has yet to be found out holds a link.
func (ps *preparations) firstByteWithin() time.Duration {
	least := stallAfter
	if ps.stalls > 0 {
		least = briefWait
	}
	return min(max(4*ps.usual, least), slowAnswer)
}

func (p *preparation) setStalled(stalled bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stalled != stalled {
		close(p.changed)
		p.stalled, p.changed = stalled, make(chan struct{})
	}
}

// heard notes that the archive has answered.
func (p *preparation) heard() {
	p.watchdog.Heard()
	p.begun.Store(true)
	p.setStalled(false)
}

// takeTurn waits until a file of the given size may be read. endTurn must follow.
func (p *preparation) takeTurn(size int64) {
	if size <= smallFile {
		return
	}
	p.watchdog.Pause()
	defer p.watchdog.Resume()
	p.turns <- struct{}{}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hasTurn = true
}

func (p *preparation) endTurn() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hasTurn {
		p.hasTurn = false
		<-p.turns
	}
}
