package plan

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// Headway is how much an attempt has finished, and how fast. It is safe for concurrent use.
type Headway struct {
	mu      sync.Mutex
	entries uint64
	pace    *api.Pace
}

// Count adds entries that say nothing of the attempt's speed.
func (h *Headway) Count(entries int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.entries += uint64(entries)
}

// Time adds a run that began at a step, and lasted between two of the attempt's wall times.
func (h *Headway) Time(step int, entries int64, beganS, endedS float64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.pace == nil {
		h.pace = &api.Pace{FirstStep: uint32(step), EndedS: beganS}
	}
	h.entries += uint64(entries)
	h.pace.Entries += uint64(entries)
	h.pace.TookS, h.pace.EndedS = h.pace.GetTookS()+endedS-h.pace.GetEndedS(), endedS
}

// Entries is how many are finished.
func (h *Headway) Entries() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.entries
}

// Pace is nil until a run has been timed.
func (h *Headway) Pace() *api.Pace {
	h.mu.Lock()
	defer h.mu.Unlock()
	return proto.CloneOf(h.pace)
}

// Bytes is how much of their inputs the steps from first up to end stand for.
func (p Plan) Bytes(first, end int) float64 {
	return p.Listed.Bytes(inputSizes(p.b), first-p.base, end-p.base)
}

func inputSizes(b *api.Binding) []int64 {
	sizes := make([]int64, len(b.GetInputs()))
	for i, in := range b.GetInputs() {
		sizes[i] = in.GetFile().GetSize()
	}
	return sizes
}
