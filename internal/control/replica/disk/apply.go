package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/replica/core"
)

// Apply runs committed entries through the machines, in one batch.
func (d *Disk) Apply(a *core.Apply) (*core.Applied, []core.Outcome, error) {
	b := d.db.NewIndexedBatch()
	defer b.Close()
	state, outcomes, err := d.applyTo(b, a)
	if err == nil {
		err = applies.move(b, a.After.Position.Index, state.Position.Index)
	}
	if err != nil {
		return nil, nil, err
	}
	// A change of membership is synced, so that whom a member has admitted survives a crash.
	return state, outcomes, d.commit(b, state, state.Membership != a.After.Membership)
}

// Salvage exports the state of a member that is not running, with every entry of
// its log applied, since any of them may have been acknowledged, or all before an index that is not 0. The disk is not changed.
func (d *Disk) Salvage(w io.Writer, before uint64) error {
	saved, err := d.Load()
	if err != nil || saved.Applied == nil {
		return cmp.Or(err, fmt.Errorf("%s holds no matchmaker's state", d.cfg.Dir))
	}
	rest := &core.Apply{After: saved.Applied}
	if err := d.scan(saved.Applied.Position.Index+1, cmp.Or(before, 1<<63), func(e *pb.Entry) { rest.Entries = append(rest.Entries, e) }); err != nil {
		return err
	}
	b := d.db.NewIndexedBatch()
	defer b.Close()
	if len(rest.Entries) > 0 {
		state, _, err := d.applyTo(b, rest)
		if err != nil {
			return err
		}
		if err := d.flush(b, state); err != nil {
			return err
		}
	}
	return Export(b, w)
}

func (d *Disk) applyTo(b *pebble.Batch, a *core.Apply) (*core.Applied, []core.Outcome, error) {
	last := a.Entries[len(a.Entries)-1]
	state := &core.Applied{
		Position: &core.Position{Term: last.GetTerm(), Index: last.GetIndex()},
		Now:      a.After.Now, Membership: a.After.Membership,
	}
	outcomes := make([]core.Outcome, 0, len(a.Entries))
	for _, e := range a.Entries {
		var err error
		switch {
		case e.GetType() == pb.EntryConfChange:
			state.Membership, err = core.MembershipAfter(e)
		case len(e.Data) > 0:
			batch := &core.Batch{}
			if err = proto.Unmarshal(e.Data, batch); err != nil {
				break
			}
			outcome := core.Outcome{Term: e.GetTerm(), Serial: batch.Serial}
			outcome.Results, err = d.runEntry(e.GetIndex(), b, state, batch)
			outcomes = append(outcomes, outcome)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("apply entry %d: %w", e.GetIndex(), err)
		}
	}
	return state, outcomes, nil
}

// A Poison is what Apply panics with when a machine has panicked, or returns when one has failed through no fault of the disk or the build.
// The machines are then half changed.
type Poison struct { //nolint:errname // It is named for the entry.
	Index uint64
	Cause any
}

func (p *Poison) Error() string {
	return fmt.Sprintf("entry %d of the log cannot be applied: %v", p.Index, p.Cause)
}

func (d *Disk) runEntry(index uint64, b *pebble.Batch, state *core.Applied, batch *core.Batch) ([]any, error) {
	defer func() {
		if cause := recover(); cause != nil {
			panic(&Poison{index, cause})
		}
	}()
	results, err := d.run(b, state, batch)
	if err == nil || errors.Is(err, record.ErrNewer) || pebble.IsCorruptionError(err) || errors.As(err, new(syscall.Errno)) {
		return results, err
	}
	return nil, &Poison{index, err}
}

func (d *Disk) run(b *pebble.Batch, state *core.Applied, batch *core.Batch) ([]any, error) {
	if batch.Rewinds || batch.Now > state.Now {
		state.Now = batch.Now
	}
	now, results := time.Unix(0, state.Now).UTC(), make([]any, len(batch.Commands))
	for i, c := range batch.Commands {
		machine := d.cfg.Machines[byte(c.Tag)]
		if machine == nil {
			return nil, fmt.Errorf("no machine has the tag %q: %w", rune(c.Tag), record.ErrNewer)
		}
		var err error
		if results[i], err = machine.Apply(b, now, c.Data); err != nil {
			return nil, err
		}
	}
	return results, nil
}

func (d *Disk) flush(b *pebble.Batch, state *core.Applied) error {
	err := put(b, []byte(appliedKey), state)
	for _, tag := range d.tags {
		if f, ok := d.cfg.Machines[tag].(Flusher); ok {
			err = errors.Join(err, f.Flush(b))
		}
	}
	return err
}

func (d *Disk) commit(b *pebble.Batch, state *core.Applied, sync bool) error {
	if err := d.flush(b, state); err != nil {
		return err
	}
	if err := b.Commit(&pebble.WriteOptions{Sync: sync}); err != nil {
		return err
	}
	for _, tag := range d.tags {
		if n, ok := d.cfg.Machines[tag].(Notifier); ok {
			n.Committed()
		}
	}
	return nil
}

// Adopt puts the state that Stage received into a disk that is no member's, for Apply to go on from.
func (d *Disk) Adopt() error {
	if err := d.install(); err != nil {
		return err
	}
	return d.restoreMachines()
}

// Found makes an empty disk the only member of a new group, and applies first.
// If fromStaged is set, the machines start from the state that Stage received.
func (d *Disk) Found(group uint64, self *core.Member, fromStaged bool, first *core.Batch) ([]any, error) {
	if old, err := ReadApplied(d.db); err != nil || old != nil {
		return nil, errors.Join(err, fmt.Errorf("%s already holds a matchmaker's state; use an empty directory", d.cfg.Dir))
	}
	// The log starts after entry 1, so that whoever joins is sent a snapshot.
	start := &core.Position{Term: 1, Index: 1}
	state := &core.Applied{Position: start, Membership: &core.Membership{Group: group, Since: start, Members: []*core.Member{self}}}
	var linked uint64
	if fromStaged {
		// Until the batch below commits, the disk has no id and so cannot vote.
		if err := d.install(); err != nil {
			return nil, err
		}
		old, err := ReadApplied(d.db)
		if err != nil {
			return nil, err
		}
		state.Now, linked = old.GetNow(), old.GetPosition().GetIndex()
	}
	if err := d.restoreMachines(); err != nil {
		return nil, err
	}
	b := d.db.NewIndexedBatch()
	defer b.Close()
	results, err := d.run(b, state, first)
	ballot := &core.Ballot{Name: self.Name, Id: self.Id, Term: 1, Commit: 1}
	if err := errors.Join(err, put(b, []byte(ballotKey), ballot), put(b, []byte(baseKey), start), applies.move(b, linked, start.Index)); err != nil {
		return nil, err
	}
	return results, d.commit(b, state, true)
}
