package logtail

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/replica"
	"example.org/tess/internal/control/replica/core"
)

// Tag is the machine's tag in the log and the prefix of its key.
const Tag = 't'

const (
	ledgerKey = string(Tag) + "ledger"
	// reignsKept is how many elections a disk may have missed, or held by itself, for the stores to still tell its history from theirs.
	reignsKept = 1024
)

// A Machine holds the Ledger.
type Machine struct{ current atomic.Pointer[Ledger] }

// Ledger returns the current one, which the caller must not change. It is nil or empty until the grid keeps a tail.
func (m *Machine) Ledger() *Ledger { return m.current.Load() }

// Restore implements replica.Machine.
func (m *Machine) Restore(r pebble.Reader) error {
	l := new(Ledger)
	_, err := record.Get(r, record.Key(ledgerKey), l)
	m.current.Store(l)
	return err
}

// Apply implements replica.Machine.
func (m *Machine) Apply(b *pebble.Batch, _ time.Time, cmd []byte) (any, error) {
	c := new(Command)
	if err := proto.Unmarshal(cmd, c); err != nil || c.Kind == nil {
		return nil, errors.Join(fmt.Errorf("the log has a command about its tail that this build does not know: %w", record.ErrNewer), err)
	}
	next := m.Ledger().after(c)
	m.current.Store(next)
	tx := record.Txn{Batch: b}
	tx.Put(record.Key(ledgerKey), next)
	return nil, tx.Err()
}

func (l *Ledger) after(c *Command) *Ledger {
	next := &Ledger{Epoch: l.GetEpoch(), Required: l.GetRequired(), Reigns: l.GetReigns(), Succession: l.GetSuccession(), Anywhere: l.GetAnywhere(), WaivedBy: l.GetWaivedBy(), Roster: l.GetRoster(), Forebear: l.GetForebear()}
	switch kind := c.Kind.(type) {
	case *Command_Begin:
		next.Reigns = append(slices.Clone(next.Reigns[max(len(next.Reigns)+1-reignsKept, 0):]), kind.Begin)
	case *Command_Roster:
		next.Roster, next.Required = kind.Roster, true
	case *Command_Pause:
		if last := len(next.Reigns) - 1; last >= 0 && next.Reigns[last].Term == kind.Pause.GetTerm() {
			reign := proto.CloneOf(next.Reigns[last])
			reign.PausedAt = kind.Pause.PausedAt
			next.Reigns = append(slices.Clone(next.Reigns[:last]), reign)
		}
	case *Command_Anywhere:
		next.Anywhere, next.WaivedBy = kind.Anywhere, 0
	case *Command_WaivedBy:
		next.WaivedBy = kind.WaivedBy
	case *Command_Require:
		next.Required = true
	case *Command_Succeeded:
		next.Succession = nil
	case *Command_Found:
		return kind.Found
	}
	return next
}

func (c *Command) logged() replica.Command {
	data, _ := proto.Marshal(c) // its only text is stores' names, which have come in a message
	return replica.Command{Tag: Tag, Data: data}
}

// Founding returns the command with which a new grid keeps a tail from the start.
func Founding() replica.Command { return (&Ledger{Required: true, Roster: new(Roster)}).Founding() }

// Founding returns the command that makes l the ledger of a new group.
func (l *Ledger) Founding() replica.Command { return (&Command{Kind: &Command_Found{l}}).logged() }

func (l *Ledger) lastTerm() uint64 {
	if n := len(l.GetReigns()); n > 0 {
		return l.Reigns[n-1].Term
	}
	return 0
}

// leftEra reports whether the first reign after a point's term began a new era.
func (l *Ledger) leftEra(p *api.TailPoint) bool {
	i := slices.IndexFunc(l.GetReigns(), func(r *Reign) bool { return r.Term > p.GetTerm() })
	return i >= 0 && core.Era(l.Reigns[i].Term) > core.Era(p.GetTerm())
}

// contradicts is lacks for a point that may also be later than own, and is then no contradiction.
func (l *Ledger) contradicts(p, own *api.TailPoint) bool {
	switch {
	case p.Term > l.lastTerm(): // own may end just before the entry of its reign
		return p.Term < own.Term
	case p.Term == own.Term:
		return l.lacks(p, p)
	}
	return l.lacks(p, own.At(p.Term, own.Index))
}

// lacks reports whether a point that a leader of this group has called committed may not be in the past of this ledger, whose
// newest entry is own. Two histories of one group may have the same terms and indexes, but not the same runs.
func (l *Ledger) lacks(p, own *api.TailPoint) bool {
	reigns := l.GetReigns()
	i := slices.IndexFunc(reigns, func(r *Reign) bool { return r.Term >= p.Term })
	switch {
	case i == 0 && reigns[0].Term > p.Term && len(reigns) == reignsKept:
		return p.Index >= reigns[0].Index
	case i < 0 || reigns[i].Term != p.Term || reigns[i].Run != p.Run:
		return true
	case i+1 < len(reigns):
		return p.Index >= reigns[i+1].Index
	}
	return p.Index > own.Index || p.Term != own.Term // a later term with no reign yet may have begun anywhere
}
