package replica

import (
	"context"
	"slices"
	"time"

	"example.org/tess/internal/control/replica/core"
)

// A Testimony is the stores' word on how far the log is committed.
type Testimony = core.Testimony

// Unapplied returns the commands with some tags that the log has past the machines' state, committed or not, and its last entry.
func (r *Replica) Unapplied(tags ...byte) (commands []Command, last *core.Position, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopped {
		return nil, nil, ErrStopped
	}
	all, last, err := r.core.Unapplied()
	for _, c := range all {
		if slices.Contains(tags, byte(c.Tag)) {
			commands = append(commands, Command{Tag: byte(c.Tag), Data: c.Data})
		}
	}
	return commands, last, err
}

// Consult calls ask whenever a majority needs the stores' word to elect a leader without the silent members, until ctx ends.
func (r *Replica) Consult(ctx context.Context, ask func(context.Context) (*Testimony, error)) {
	for warned := ""; ; {
		select {
		case <-time.After(r.cfg.ElectionTimeout / 4):
		case <-ctx.Done():
			return
		}
		var lives []uint64
		var refusal error
		if r.do(func() { lives = r.core.Question() }); len(lives) > 0 {
			var t *Testimony
			if t, refusal = ask(ctx); refusal == nil {
				r.do(func() { r.core.Testify(lives, t) })
			}
		}
		if refusal != nil && refusal.Error() != warned {
			warned = refusal.Error()
			r.cfg.Logger.Warn("the stores cannot answer for the silent matchmakers", "error", refusal)
		}
		r.do(func() { r.core.NoteRefusal(refusal) })
	}
}
