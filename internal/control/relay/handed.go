package relay

import (
	"context"
	"log/slog"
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
	dir      string
	log      *slog.Logger
	patience time.Duration // with the disk, when the copy is dropped
	noLeader chan struct{} // tells keep that a pull has failed

	disk sync.Mutex // orders the changes to the copy, and is never taken with mu held

	mu    sync.Mutex
	start time.Time
	lost  time.Duration // after start: files that were handed out until then may be missing
	files []handout     // oldest first
	count int           // of all that were ever recorded
	saved time.Time     // when the copy on disk was written; zero if there is none
}

type handout struct {
	File uint64
	At   time.Duration // after start
}

func (h *handouts) record(bindings []*api.Binding) {
	if h.add(bindings) {
		h.dropCopy()
	}
}

// add reports whether it has outdated a copy on disk.
func (h *handouts) add(bindings []*api.Binding) (outdated bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Since(h.start)
	for _, b := range bindings {
		for _, in := range b.Data() {
			outdated, h.saved = outdated || !h.saved.IsZero(), time.Time{}
			h.files, h.count = append(h.files, handout{in.GetFile().GetId(), now}), h.count+1
		}
	}
	if extra := len(h.files) - maxHandouts; extra > 0 {
		h.lost, h.files = h.files[extra-1].At, h.files[extra:]
	}
	return outdated
}

// Handed implements api.HandoutsHandler.
func (h *handouts) Handed(_ context.Context, req *api.HandedRequest) (*api.HandedResponse, error) {
	h.mu.Lock()
	now := time.Since(h.start)
	resp, files := &api.HandedResponse{RecordedS: (now - h.lost).Seconds()}, h.files // which is only ever added to
	h.mu.Unlock()
	for _, f := range slices.Backward(files) {
		if (now - f.At).Seconds() > req.GetWithinS() {
			break
		}
		resp.Files = append(resp.Files, f.File)
	}
	return resp, nil
}
