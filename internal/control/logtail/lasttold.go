package logtail

import (
	"context"
	"io"
	"iter"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/platform/dial"
)

// While too few stores are up, reads are answered from a state that has all that was told, and nothing that two stores lack.
// A new leader is past that state, so it must learn which entry it ends at, and build it again from a store's log.
// It learns that from the last leader, which logs how far it has got when the stores fail, and tells no more until it has taken
// that back. One that had no need or no time to may have told a store that two had all its entries. If it did neither, nobody can know.
// That state then lies between one that two stores had and the start of this reign, so what no entry between those has written can still be read.

// A Rebuild applies entries to a state, and calls hold with what is so after each from first to last. It returns once all have released that.
type Rebuild func(state io.Reader, entries iter.Seq2[[]*replica.Entry, error], first, last uint64, hold func(*replica.Still)) error

// reigns returns the one before this leader's, and that.
func (o *office) reigns() (before, own *Reign) {
	for _, r := range o.ledger.GetReigns()[max(len(o.ledger.GetReigns())-2, 0):] {
		before, own = own, r
	}
	if own.GetTerm() != o.self.Term {
		return nil, nil
	}
	return before, own
}

// lastTold returns an index that two stores have had, and past which no leader has told anything. It is 0 if none is known.
func (o *office) lastTold() uint64 {
	switch before, own := o.reigns(); {
	case own == nil:
		return 0
	case o.held >= own.Index:
		return o.held
	case o.inherits:
		return own.Index - 1
	default:
		return before.GetPausedAt()
	}
}

// toldBetween returns the earliest and the latest index at which the last state that was told may end, or zeros.
func (o *office) toldBetween() (first, last uint64) {
	if _, own := o.reigns(); own != nil && o.lastTold() == 0 && o.floor > 0 {
		return o.floor, max(o.floor, own.Index-1)
	}
	return o.lastTold(), o.lastTold()
}

// noteKept takes what a store has heard from its last leader.
func (o *office) noteKept(kept *api.TailPoint) {
	if before, own := o.reigns(); before != nil && kept.CompareGroup(o.self) == 0 && kept.GetRun() == before.Run && kept.GetTerm() == before.Term && kept.GetIndex()+1 == own.Index {
		o.inherits = true
	}
}

// pause returns the command, if any, by which the log is to say whether this leader tells any more.
// There is none while the stores have all that is committed, since every kind of read is answered until then.
func (o *office) pause(committed uint64) *Command {
	_, own := o.reigns()
	var at uint64
	if own != nil && o.ledger.Required && o.stalled() != nil && o.held < committed {
		at = o.lastTold()
	}
	if o.paused = max(at, o.asked, own.GetPausedAt()) > 0; at == o.asked && at == own.GetPausedAt() {
		return nil
	}
	o.asked = at
	return &Command{Kind: &Command_Pause{&Reign{Term: o.self.Term, PausedAt: at}}}
}

// source returns a store whose log is this leader's up to an index, or nil.
func (o *office) source(index uint64) *api.Node {
	for _, s := range o.stores {
		if index > 0 && s.held >= index {
			return s.node
		}
	}
	return nil
}

// rebuildTold supplies the state for Told whenever that is needed and missing, until ctx ends.
func (s *Service) rebuildTold(ctx context.Context, o *office, pass string, key sealer) {
	for failures := 0; dial.Pause(ctx, failures, time.Minute) == nil; failures++ {
		var first, last uint64
		var from *api.Node
		if s.until(ctx, func() bool {
			first, last = o.toldBetween()
			from = o.source(last)
			return s.told == nil && from != nil && o.ledger.Required && o.stalled() != nil
		}) != nil {
			return
		}
		err := download(ctx, tailClient(s.states, from.Address, func() string { return pass }), key, func(in *fetched) error {
			if in.standing.GetBase().GetIndex() > first || in.standing.GetLast().GetIndex() < last || in.standing.GetLeader().Compare(o.self) != 0 {
				return errGoneOn
			}
			return s.Rebuild(in, in.entries, first, last, func(told *replica.Still) {
				s.update(o, func() {
					if s.office == o && s.told == nil {
						s.told = told.Hold()
					}
				})
			})
		})
		if err != nil && ctx.Err() == nil {
			s.Node.Log.Warn("cannot build the last confirmed state, so reads wait for the stores", "store", from.Name, "error", err)
		}
	}
}
