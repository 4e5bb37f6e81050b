package replica

import (
	"context"
	"errors"
	"io"
	"maps"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/control/replica/disk"
	"example.org/tess/internal/platform/dial"
)

// A state grows with the grid's age, so its transfer has no deadline. It goes on from where it broke off for as long as it
// makes progress, and meanwhile the sender keeps the entries that follow that state, without which it would be of no use.

// ResumeWithin is how long a transfer, and the log that a receiver needs, are kept without progress.
const ResumeWithin = 5 * time.Minute

// A Receiver is the far end of one state's transfer.
type Receiver interface {
	// Send passes on the state from an offset, and returns once all has arrived.
	Send(ctx context.Context, offset int64, state io.Reader) error
	// Received returns the offset from which a Send that has failed can go on, or 0 if it cannot.
	Received(ctx context.Context) (int64, error)
}

type keptLog struct {
	index uint64
	until time.Time
}

// Keep has the log keep the entries after an index for a reader, in place of what that has asked for before.
// It lapses after ResumeWithin, or when the entries are so many that the reader is better off with a new state.
func (r *Replica) Keep(reader string, index uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.kept[reader] = keptLog{index, time.Now().Add(ResumeWithin)}
}

// readers implements core.Config.Readers. The caller holds mu.
func (r *Replica) readers() (indexes []uint64, stateSize uint64) {
	maps.DeleteFunc(r.kept, func(_ string, k keptLog) bool { return time.Now().After(k.until) })
	for _, k := range r.kept {
		indexes = append(indexes, k.index)
	}
	return indexes, r.stateSize
}

// SendState sends the present state to the receiver that open returns, which learns the entry that the state reflects.
func (r *Replica) SendState(ctx context.Context, name string, open func(term, index uint64) (Receiver, error)) error {
	return r.View(func(state pebble.Reader) error {
		applied, err := disk.ReadApplied(state)
		if err != nil || applied == nil {
			return errors.Join(err, ErrNotLeader)
		}
		to, err := open(applied.Position.Term, applied.Position.Index)
		if err != nil {
			return err
		}
		t := transfer{Replica: r, name: "state for " + name, state: state, index: applied.Position.Index, to: to}
		for offset := int64(0); ; {
			broke := t.send(ctx, offset)
			if broke == nil {
				return nil
			}
			if offset = t.resume(ctx); offset == 0 {
				return broke
			}
			r.cfg.Logger.Warn("resuming the transfer of the state", "to", name, "from_byte", offset, "error", broke)
		}
	})
}

type transfer struct {
	*Replica
	name     string
	state    pebble.Reader
	index    uint64
	to       Receiver
	furthest int64     // that the receiver has been offered
	movedAt  time.Time // when that last rose
}

func (t *transfer) send(ctx context.Context, offset int64) error {
	source, sink := io.Pipe()
	exported := make(chan struct{})
	go func() {
		defer close(exported)
		sink.CloseWithError(disk.Export(t.state, &progress{t, sink, 0}))
	}()
	defer func() { source.Close(); <-exported }()
	// This is before the call, which would take the time for silence.
	if _, err := io.CopyN(io.Discard, source, offset); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	return t.to.Send(ctx, offset, source)
}

// resume waits for the receiver to say how far it has got. It returns 0 if the transfer is to be given up.
func (t *transfer) resume(ctx context.Context) int64 {
	for failures := 1; time.Since(t.movedAt) < ResumeWithin && t.running.Err() == nil && dial.Pause(ctx, failures, time.Second) == nil; failures++ {
		if offset, err := t.to.Received(ctx); err == nil {
			return offset
		}
	}
	return 0
}

// A progress renews a transfer's hold on the log.
type progress struct {
	*transfer
	w      io.Writer
	offset int64
}

func (p *progress) Write(data []byte) (int, error) {
	if p.offset += int64(len(data)); p.offset > p.furthest {
		p.furthest, p.movedAt = p.offset, time.Now()
		p.Keep(p.name, p.index)
		p.mu.Lock()
		p.stateSize = max(p.stateSize, uint64(p.offset))
		p.mu.Unlock()
	}
	return p.w.Write(data)
}
