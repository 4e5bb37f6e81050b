package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.org/tess/api"
)

// maxHandouts bounds the record, at 16 bytes each.
const maxHandouts = 1 << 20

// handouts records the files of the bindings that pass through the relay. A cache that has lost the leader
// learns from it which jobs have been bound since.
type handouts struct {
	mu    sync.Mutex
	start time.Time
	lost  time.Duration // after start: files that were handed out until then may be missing
	files []handout     // oldest first
}

type handout struct {
	file uint64
	at   time.Duration // after start
}

func (h *handouts) record(bindings []*api.Binding) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Since(h.start)
	for _, b := range bindings {
		for _, in := range b.GetInputs() {
			h.files = append(h.files, handout{in.GetFile().GetId(), now})
		}
	}
	if extra := len(h.files) - maxHandouts; extra > 0 {
		h.lost, h.files = h.files[extra-1].at, h.files[extra:]
	}
}

// Handed implements api.HandoutsHandler.
func (h *handouts) Handed(_ context.Context, req *api.HandedRequest) (*api.HandedResponse, error) {
	h.mu.Lock()
	now := time.Since(h.start)
	resp, files := &api.HandedResponse{RecordedS: (now - h.lost).Seconds()}, h.files // which is only ever added to
	h.mu.Unlock()
	for _, f := range slices.Backward(files) {
		if (now - f.at).Seconds() > req.GetWithinS() {
			break
		}
		resp.Files = append(resp.Files, f.file)
	}
	return resp, nil
}
