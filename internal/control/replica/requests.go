package replica

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/replica/core"
)

// A Future is the outcome of a request.
type Future struct {
	done   chan struct{}
	result any
	err    error
}

func newFuture() *Future { return &Future{done: make(chan struct{})} }

func (f *Future) finish(result any, err error) {
	f.result, f.err = result, err
	close(f.done)
}

// Done is closed when Wait would not block.
func (f *Future) Done() <-chan struct{} { return f.done }

// Wait returns the machine's result. If ctx ends first, the command may still take effect.
func (f *Future) Wait(ctx context.Context) (any, error) {
	select {
	case <-f.done:
		return f.result, f.err
	case <-ctx.Done():
	}
	select {
	case <-f.done:
		return f.result, f.err
	default:
		return nil, ctx.Err()
	}
}

// Propose logs a command and returns the result of applying it.
func (r *Replica) Propose(ctx context.Context, tag byte, cmd []byte) (any, error) {
	return r.Submit(ctx, tag, cmd).Wait(ctx)
}

// termKey marks a context from Lead with its term.
type termKey struct{}

// Submit is Propose without the wait. Commands submitted one after another
// are applied in that order. cmd must not be changed afterwards.
func (r *Replica) Submit(ctx context.Context, tag byte, cmd []byte) *Future {
	return r.submit(ctx, tag, cmd, false)
}

// Ahead reports whether this member leads, and most voters' clocks agree that applied time is ahead.
func (r *Replica) Ahead() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.core.Ahead()
}

// Rewind logs a command, and takes applied time back with it if that is still Ahead.
// Release 0.5 would ignore that and differ, so the command must be one at which it stops.
func (r *Replica) Rewind(ctx context.Context, tag byte, cmd []byte) error {
	_, err := r.submit(ctx, tag, cmd, true).Wait(ctx)
	return err
}

func (r *Replica) submit(ctx context.Context, tag byte, cmd []byte, rewind bool) *Future {
	f := newFuture()
	term, _ := ctx.Value(termKey{}).(uint64)
	p := core.Proposal{Command: &core.Command{Tag: uint32(tag), Data: cmd}, Term: term, Rewind: rewind, Done: f.finish}
	switch {
	case r.cfg.Machines[tag] == nil:
		f.finish(nil, fmt.Errorf("no machine has the tag %q", tag))
	case len(cmd) > MaxCommand:
		f.finish(nil, fmt.Errorf("%w: a command of %d bytes is over the limit of %d", ErrTooLarge, len(cmd), MaxCommand))
	case ctx.Err() != nil:
		f.finish(nil, ctx.Err())
	case !r.do(func() { r.core.Propose(p) }):
		f.finish(nil, ErrStopped)
	}
	return f
}

// ask starts a request in the core and waits for its callback.
func (r *Replica) ask(ctx context.Context, request func(done func(error))) error {
	f := newFuture()
	if !r.do(func() { request(func(err error) { f.finish(nil, err) }) }) {
		return ErrStopped
	}
	_, err := f.Wait(ctx)
	return err
}

// Barrier returns once this member, as leader, has applied every command that
// was acknowledged before the call. Reads after it are linearizable.
func (r *Replica) Barrier(ctx context.Context) error { return r.ask(ctx, r.core.Barrier) }

// Remove takes the named member out of the group, unless too few would be left
// working. Only the leader can. Asked to remove itself, it hands over and
// returns ErrUnknownOutcome, and the next leader must be asked.
func (r *Replica) Remove(ctx context.Context, name string) error {
	return r.ask(ctx, func(done func(error)) { r.core.Remove(name, done) })
}

// DeclareLost lets this member go on without hearing from the named one, until that
// is heard again. It needs no leader, and is said to each member that waits.
func (r *Replica) DeclareLost(ctx context.Context, name string) error {
	return r.ask(ctx, func(done func(error)) { done(r.core.DeclareLost(name)) })
}

// View calls fn with a consistent snapshot of the database, off the apply path.
func (r *Replica) View(fn func(pebble.Reader) error) error {
	if !r.enter() {
		return ErrStopped
	}
	defer r.users.Done()
	s := r.disk.Snapshot()
	defer s.Close()
	return fn(s)
}

// Status returns this member's view of the group.
func (r *Replica) Status() Status {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.core.Status()
}

// Now is the time of day, to within a tick. On the leader, the other voters' clocks overrule a wrong one.
func (r *Replica) Now() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.core.Now()
}

// awaitLeader waits until the leader satisfies wanted.
func (r *Replica) awaitLeader(ctx context.Context, wanted func(*leaderInfo) bool) (*leaderInfo, error) {
	for r.running.Err() == nil {
		r.mu.Lock()
		o := r.leader
		r.mu.Unlock()
		if wanted(o) {
			return o, nil
		}
		select {
		case <-o.ctx.Done():
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, ErrStopped
}

// Leader waits until a leader is known and returns its address, and whether it
// is this member, which is then ready for proposals.
func (r *Replica) Leader(ctx context.Context) (address string, self bool, err error) {
	address, self, _, err = r.WatchLeader(ctx)
	return address, self, err
}

// WatchLeader is Leader with a context that ends as soon as the answer is out of
// date. A request forwarded to a leader that has frozen should end with it.
func (r *Replica) WatchLeader(ctx context.Context) (address string, self bool, current context.Context, err error) {
	o, err := r.awaitLeader(ctx, func(o *leaderInfo) bool { return o.address != "" })
	if err != nil {
		return "", false, nil, err
	}
	return o.address, o.term != 0, o.ctx, nil
}

// NoteLeaderAlive says that the leader has just answered a forwarded request, and so is alive.
func (r *Replica) NoteLeaderAlive() { r.leaderAlive.Store(true) }

// Lead calls fn each time this member has become leader and has applied all
// earlier entries, until ctx ends. fn's context ends with that leadership, and
// commands proposed under it are refused in any later one.
func (r *Replica) Lead(ctx context.Context, fn func(ctx context.Context)) {
	for ctx.Err() == nil {
		o, err := r.awaitLeader(ctx, func(o *leaderInfo) bool { return o.term != 0 })
		if err != nil {
			return
		}
		leading, cancel := context.WithCancel(context.WithValue(ctx, termKey{}, o.term))
		unhook := context.AfterFunc(o.ctx, cancel)
		fn(leading)
		<-leading.Done()
		unhook()
		cancel()
	}
}

// HandOver, on a leader that is about to stop, passes leadership to a member not named in avoid and waits a
// moment for that to happen. Handler must still be served.
func (r *Replica) HandOver(ctx context.Context, avoid ...string) {
	r.handOver(ctx, core.ElectionTicks, func() bool { return r.core.HandOver(avoid...) })
}

// StepAside is HandOver for a leader with a slow link. Commits stop while the entries under way reach the successor.
func (r *Replica) StepAside(ctx context.Context, avoid ...string) {
	r.handOver(ctx, core.LeavingTicks, func() bool { return r.core.StepAside(avoid...) })
}

func (r *Replica) handOver(ctx context.Context, ticks int, ask func() bool) {
	var asked bool
	r.do(func() { asked = ask() })
	if asked {
		ctx, cancel := context.WithTimeout(ctx, r.cfg.ElectionTimeout/core.ElectionTicks*time.Duration(ticks))
		defer cancel()
		_, _ = r.awaitLeader(ctx, func(o *leaderInfo) bool { return o.term == 0 && o.address != "" }) // an election follows otherwise
	}
}
