package replica

import (
	"context"
	"time"

	"example.org/tess/internal/control/replica/core"
)

// A Testimony is the stores' word on how far the log is committed.
type Testimony = core.Testimony

// Applied returns an entry that the machines reflect, or nil if they are empty.
func (r *Replica) Applied() *core.Position {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.core.AppliedAt()
}

// Consult calls ask whenever a majority needs the stores' word to elect a leader without the silent members, until ctx ends.
func (r *Replica) Consult(ctx context.Context, ask func(context.Context) (*Testimony, error)) {
	for warned := false; ; {
		select {
		case <-time.After(r.cfg.ElectionTimeout / 4):
		case <-ctx.Done():
			return
		}
		var lives []uint64
		if r.do(func() { lives = r.core.Question() }); len(lives) == 0 {
			warned = false
		} else if t, err := ask(ctx); err == nil {
			r.do(func() { r.core.Testify(lives, t) })
		} else if !warned {
			r.cfg.Logger.Warn("the stores cannot answer for the silent matchmakers", "error", err)
			warned = true
		}
	}
}
