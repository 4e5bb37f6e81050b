// Package replica keeps deterministic state machines identical on several
// matchmakers, with Raft over one Pebble database.
package replica

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A Replica is a running member. For now it is a group of one.
type Replica struct {
	cfg  Config
	db   *pebble.DB
	mu   sync.Mutex
	done chan struct{}
}

// Bootstrap makes cfg.Dir the disk of a new group's only member and applies
// cmds, returning their results. It needs Dir, Name, Address and Machines.
func Bootstrap(cfg Config, cmds ...Command) ([]any, error) {
	r, err := Start(cfg)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	var results []any
	for _, c := range cmds {
		res, err := r.Propose(context.Background(), c.Tag, c.Data)
		if err != nil {
			return nil, err
		}
		results = append(results, res)
	}
	return results, nil
}

// Start opens cfg.Dir, restores the machines and returns at once. Joining and
// catching up go on in the background, and need Handler to be served.
func Start(cfg Config) (*Replica, error) {
	db, err := pebble.Open(cfg.Dir, &pebble.Options{})
	if err != nil {
		return nil, err
	}
	for _, m := range cfg.Machines {
		if err := m.Restore(db); err != nil {
			return nil, err
		}
	}
	return &Replica{cfg: cfg, db: db, done: make(chan struct{})}, nil
}

// Close stops the member. Every View must have returned.
func (r *Replica) Close() error { close(r.done); return r.db.Close() }

// Done is closed when the member has stopped or failed.
func (r *Replica) Done() <-chan struct{} { return r.done }

// Err says why Done was closed.
func (r *Replica) Err() error { return nil }

// Handler serves other members. Mount it at Path, for matchmakers only.
func (r *Replica) Handler() http.Handler { return http.NotFoundHandler() }

// Propose logs a command and returns the result of applying it.
func (r *Replica) Propose(ctx context.Context, tag byte, cmd []byte) (any, error) {
	return r.Submit(ctx, tag, cmd).Wait(ctx)
}

// Submit is Propose without the wait. Commands submitted one after another
// are applied in that order.
func (r *Replica) Submit(_ context.Context, tag byte, cmd []byte) *Future {
	r.mu.Lock()
	defer r.mu.Unlock()
	f := &Future{done: make(chan struct{})}
	close(f.done)
	b := r.db.NewIndexedBatch()
	m := r.cfg.Machines[tag]
	f.result, f.err = m.Apply(b, time.Now(), cmd)
	if fl, ok := m.(Flusher); ok && f.err == nil {
		f.err = fl.Flush(b)
	}
	if f.err == nil {
		f.err = b.Commit(pebble.Sync)
	}
	if n, ok := m.(Notifier); ok {
		n.Committed()
	}
	return f
}

// A Future is the outcome of a submitted command.
type Future struct {
	done   chan struct{}
	result any
	err    error
}

// Done is closed when Wait would not block.
func (f *Future) Done() <-chan struct{} { return f.done }

// Wait returns the machine's result.
func (f *Future) Wait(context.Context) (any, error) { return f.result, f.err }

// Barrier returns once this member, as leader, has applied every command that
// was acknowledged before the call. Reads after it are linearizable.
func (r *Replica) Barrier(context.Context) error { return nil }

// View calls fn with a consistent snapshot of the database, off the apply path.
func (r *Replica) View(fn func(pebble.Reader) error) error {
	s := r.db.NewSnapshot()
	defer s.Close()
	return fn(s)
}

// Lead calls fn each time this member has become leader and has applied all
// earlier entries, until ctx ends. fn's context ends with that leadership, and
// commands proposed under it are refused in any later one.
func (r *Replica) Lead(ctx context.Context, fn func(ctx context.Context)) {
	fn(ctx)
	<-ctx.Done()
}

// Leader waits until a leader is known and returns its address, and whether it
// is this member, which is then ready for proposals.
func (r *Replica) Leader(context.Context) (address string, self bool, err error) {
	return r.cfg.Address, true, nil
}

// Status returns this member's view of the group.
func (r *Replica) Status() Status {
	return Status{Term: 1, Leader: r.cfg.Name, Leading: true, Members: []Member{{ID: 1, Name: r.cfg.Name, Address: r.cfg.Address, Voter: true, Healthy: true}}}
}

// Remove takes the named member out of the group. Only the leader can.
func (r *Replica) Remove(context.Context, string) error { return ErrNotLeader }
