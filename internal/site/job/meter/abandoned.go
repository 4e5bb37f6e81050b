package meter

import (
	"context"
	"io"
	"sync"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/fault"
)

// abandoned is the streamed reads that broke off in work which may have to be done again.
type abandoned struct {
	mu     sync.Mutex
	rests  []rest
	inputs map[*api.Input]bool // of which a read has ever broken off
}

// rest is what is worth fetching of a read that broke off.
type rest struct {
	in             *api.Input
	offset, length int64
}

// note takes the place at which a read broke off, and three times as much beyond as it had got.
// So a few runs get through a read of any length, and head costs little.
func (a *abandoned) note(in *api.Input, offset, got, left int64) {
	const most = 1 << 16
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.rests) == most {
		a.rests = a.rests[1:] // the newest are the likeliest to be cold
	}
	a.rests = append(a.rests, rest{in, offset + got, min(left, max(3*got, 1))})
	if a.inputs == nil {
		a.inputs = map[*api.Input]bool{}
	}
	a.inputs[in] = true
}

// Abandon is for a program that has read with many requests, and left off.
func (m *Meter) Abandon(in *api.Input, offset, got, left int64) {
	m.Abandoned.note(in, offset, got, left)
}

// Reach is how many inputs have had a read break off.
func (a *abandoned) Reach() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.inputs)
}

// Take returns the reads' rests, and forgets them.
func (a *abandoned) Take() (rests []rest) {
	a.mu.Lock()
	defer a.mu.Unlock()
	rests, a.rests = a.rests, nil
	return rests
}

// WarmAbandoned returns once the caches have had the reads' rests.
func (m *Meter) WarmAbandoned(ctx context.Context) error {
	for _, r := range m.Abandoned.Take() {
		if err := m.source.Copy(ctx, io.Discard, r.in, r.offset, r.length); err != nil {
			return fault.OfRead(r.in, err)
		}
	}
	return nil
}
