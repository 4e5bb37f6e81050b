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
	// A pass needs no turn if its file is small, or its archive has stalled.
	smallFile = 4 << 20
	// A step of a pass is this part of its file, or largestStep. A cache goes round an origin that takes too long over one.
	stepsInFile, largestStep = 16, 64 << 20
	// stallAfter is the silence that shows an archive to be fetching a file from somewhere slow.
	stallAfter = 500 * time.Millisecond
	// briefWait is how long a request that holds a cache's link may wait.
	briefWait = 50 * time.Millisecond
)

// A preparation is a reading of a whole file that must come before any of it is sent: to hash it, or because its
// archive is slow to answer. All who ask share it, and it outlives them.
type preparation struct {
	watchdog  *liveness.Watchdog // runs while the archive is waited for
	begun     atomic.Bool        // a byte has come
	unwanted  atomic.Bool        // no reader has asked for it yet, so it leaves no copy in the spool and counts as no delay
	turns     *turns
	byDay     bool         // so its sweep holds a turn for it
	queued    atomic.Bool  // it waits for a turn
	steps     atomic.Int64 // that its passes have made
	unstepped int64        // bytes since the last

	done     chan struct{}
	tree     *content.Tree // if one was made
	err      error
	borrowed bool // the tree is another origin's

	mu      sync.Mutex
	hasTurn bool
	stalled bool
	changed chan struct{} // closed and replaced when stalled changes
}

// preparations are those under way.
type preparations struct {
	turns turns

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
	return ps.begin(key, forReader, work)
}

// A purpose is why a preparation was begun.
type purpose int

const (
	forReader purpose = iota
	forLeader
	byDay
)

func (ps *preparations) begin(key string, why purpose, work func(*preparation) (*content.Tree, error)) *preparation {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p := ps.byFile[key]; p != nil {
		return p
	}
	p := &preparation{turns: &ps.turns, byDay: why == byDay, done: make(chan struct{}), changed: make(chan struct{})}
	p.unwanted.Store(why != forReader)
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
		p.setStalled(false)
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
	out.Awaits(p.progress)
	defer out.Awaits(nil)
	var giveUp <-chan time.Time
	if req.MayDelay && req.Count > 0 {
		giveUp = time.After(ps.patience())
	}
	for {
		p.mu.Lock()
		stalled, changed := p.stalled, p.changed
		p.mu.Unlock()
		out.Stalled(stalled && giveUp == nil)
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
		p.turns.change(func() {
			if stalled {
				p.turns.stalled++
			} else {
				p.turns.stalled--
			}
		})
	}
}

// progress changes with each step of the preparation, or while it waits for a turn, of those that have one.
func (p *preparation) progress() int64 {
	if p.queued.Load() {
		return p.turns.steps.Load()
	}
	return p.steps.Load()
}

// reading counts a pass as under way, until end is called.
func (p *preparation) reading() (end func()) { return p.turns.count(&p.turns.passes) }

// heard notes that the archive has given so many bytes of a file of some size.
func (p *preparation) heard(bytes int, size int64) {
	p.turns.bytes.Add(int64(bytes))
	if p.unstepped += int64(bytes); p.unstepped > min(size/stepsInFile, largestStep) {
		p.unstepped = 0
		p.steps.Add(1)
		p.turns.steps.Add(1)
	}
	p.watchdog.Heard()
	p.begun.Store(true)
	p.setStalled(false)
}

// takeTurn waits until a file of the given size may be read. endTurn must follow.
func (p *preparation) takeTurn(size int64) {
	if size <= smallFile || p.byDay {
		return
	}
	p.watchdog.Pause()
	defer p.watchdog.Resume()
	p.queued.Store(true)
	defer p.queued.Store(false)
	p.turns.takeWanted()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hasTurn = true
}

func (p *preparation) endTurn() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hasTurn {
		p.hasTurn = false
		p.turns.endWanted()
	}
}
