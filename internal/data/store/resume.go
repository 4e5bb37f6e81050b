package store

import (
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"example.org/tess/internal/data/store/packs"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/liveness"
)

// A client whose link keeps breaking gathers its parcel here in several goes. Once that is whole it is
// checked and stored as any upload is. Until then it is in a file with no name, which a restart drops.

const (
	mostPartials = 64
	// partialPatiences is how long one that gets no further is kept.
	partialPatiences = 100
	// manifestRoom is what a parcel may have beyond the files that its capability allows.
	manifestRoom = 64 << 20
)

type partials struct {
	mu    sync.Mutex
	all   map[packs.ID]*partial
	bytes int64 // that they will have when whole
}

type partial struct {
	file   *os.File
	size   int64
	expiry *time.Timer

	mu   sync.Mutex
	kept int64
}

var errOvertaken = refuse(http.StatusServiceUnavailable, "the store does not have the upload as far as that")

// keptSoFar says where an upload is to go on, and makes room for one that is new.
func (s *server) keptSoFar(r *http.Request, _ *liveness.Heartbeat) ([]byte, error) {
	id, err := requested(r, true)
	if err != nil {
		return nil, err
	}
	size, err := strconv.ParseInt(r.URL.Query().Get("size"), 10, 64)
	if limit := auth.Caller(r.Context()).GetMaxBytes(); err != nil || size <= 0 || limit > 0 && size > limit+manifestRoom {
		return nil, refuse(http.StatusBadRequest, "want &size=BYTES, within the capability's limit")
	}
	p, err := s.partial(id, size)
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return strconv.AppendInt(nil, p.kept, 10), nil
}

func (s *server) partial(id packs.ID, size int64) (*partial, error) {
	usage, err := s.own.Usage()
	if err != nil {
		return nil, err
	}
	ps := &s.partials
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p := ps.all[id]; p != nil {
		return p, nil
	}
	if len(ps.all) == mostPartials || size > (usage.Free-usage.Arriving)/2-ps.bytes { // each is written twice
		return nil, packs.ErrFull
	}
	file, err := os.CreateTemp(s.Dir, "partial")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	p := &partial{file: file, size: size}
	p.expiry = time.AfterFunc(partialPatiences*s.patience(), func() {
		if ps.take(id, p) {
			_ = file.Close() // nothing in it is wanted
		}
	})
	if ps.all == nil {
		ps.all = map[packs.ID]*partial{}
	}
	ps.all[id], ps.bytes = p, ps.bytes+size
	return p, nil
}

func (ps *partials) find(id packs.ID) *partial {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.all[id]
}

// take reports whether the caller is the one to close p's file.
func (ps *partials) take(id packs.ID, p *partial) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.all[id] != p {
		return false
	}
	delete(ps.all, id)
	ps.bytes -= p.size
	return true
}

// uploadRest adds to a partial upload, and stores it if it is then whole.
func (s *server) uploadRest(r *http.Request, beat *liveness.Heartbeat) ([]byte, error) {
	id, err := requested(r, true)
	if err != nil {
		return nil, err
	}
	p := s.partials.find(id)
	from, err := strconv.ParseInt(r.URL.Query().Get("from"), 10, 64)
	if p == nil || err != nil || from < 0 || from > p.size {
		return nil, errOvertaken
	}
	w := &appender{p, from, partialPatiences * s.patience()}
	if _, err := io.CopyN(w, beat.Watch(r.Body), p.size-from); err != nil {
		return nil, err
	}
	if _, err := w.Write(nil); err != nil || !s.partials.take(id, p) {
		return nil, errOvertaken
	}
	defer p.file.Close()
	p.expiry.Stop()
	whole := r.WithContext(r.Context())
	whole.Body = io.NopCloser(io.NewSectionReader(p.file, 0, p.size))
	return s.upload(whole, beat)
}

// An appender writes one request's bytes. It passes over those that are there already, since a request that has broken may still be delivering.
type appender struct {
	*partial
	at   int64
	keep time.Duration
}

func (a *appender) Write(b []byte) (int, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.at > a.kept {
		return 0, errOvertaken
	}
	n, err := a.file.WriteAt(b[min(a.kept-a.at, int64(len(b))):], a.kept)
	a.kept += int64(n)
	if err != nil {
		return 0, err
	}
	a.at += int64(len(b))
	a.expiry.Reset(a.keep)
	return len(b), nil
}
