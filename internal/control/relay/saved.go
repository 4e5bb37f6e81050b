package relay

import (
	"context"
	"encoding/gob"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"example.org/tess/internal/platform/durable"
)

// While no leader answers, the record of handouts does not grow, and caches depend on it. So it is then kept on disk for a restart.
// The copy goes before the next binding leaves, so one that exists is complete. That binding waits a second at most, and no other
// waits at all: a copy that outlives a hung disk can only cost a cache a second fetch.

const (
	handedFile = "handed.v1"
	// The copy is written again after resaveAfter, so one that is older than staleAfter may be from an old disk.
	resaveAfter, staleAfter = time.Minute, 10 * time.Minute
)

// savedHandouts has times since the record's start. They stand still while the relay is down, which errs towards naming too many files.
type savedHandouts struct {
	Now, Lost time.Duration
	Files     []handout
}

// loadHandouts starts a new record if the copy in dir is missing, damaged or stale.
func loadHandouts(dir string, log *slog.Logger) *handouts {
	h := &handouts{start: time.Now(), dir: dir, log: log, patience: time.Second, noLeader: make(chan struct{}, 1)}
	f, err := os.Open(filepath.Join(dir, handedFile))
	if err != nil {
		return h
	}
	defer f.Close()
	h.saved = time.Now()
	var saved savedHandouts
	if info, err := f.Stat(); err == nil && time.Since(info.ModTime()).Abs() < staleAfter && gob.NewDecoder(f).Decode(&saved) == nil {
		h.start, h.lost, h.files, h.saved = h.start.Add(-saved.Now), saved.Lost, saved.Files, info.ModTime()
	}
	return h
}

// keep saves the record when a pull has failed.
func (h *handouts) keep(ctx context.Context) error {
	for {
		select {
		case <-h.noLeader:
			_ = h.save() // without a copy, caches only evict less
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// save writes the copy, unless there is a recent one or a binding leaves meanwhile.
func (h *handouts) save() error {
	h.mu.Lock()
	saved, count, recent := savedHandouts{time.Since(h.start), h.lost, h.files}, h.count, time.Since(h.saved) < resaveAfter
	h.mu.Unlock()
	if recent {
		return nil
	}
	f, err := durable.Create(filepath.Join(h.dir, handedFile), 0o600)
	if err != nil {
		return err
	}
	defer f.Discard()
	if err := errors.Join(gob.NewEncoder(f).Encode(saved), f.Sync()); err != nil { // the slow part, without the lock
		return err
	}
	h.disk.Lock()
	defer h.disk.Unlock()
	if !h.markSaved(count) {
		return nil
	}
	return f.Commit()
}

// markSaved reports whether a copy of the first count handouts is complete. If so, the next one will drop it.
func (h *handouts) markSaved(count int) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.count == count {
		h.saved = time.Now()
	}
	return h.count == count
}

// dropCopy removes the copy for good. A disk that hangs is left to do so in the background.
func (h *handouts) dropCopy() {
	dropped := make(chan error, 1)
	go func() { dropped <- h.removeCopy() }()
	var err error
	select {
	case err = <-dropped:
	case <-time.After(h.patience):
		err = os.ErrDeadlineExceeded
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		h.log.Warn("cannot remove an outdated record of bindings", "err", err)
	}
}

func (h *handouts) removeCopy() error {
	h.disk.Lock()
	defer h.disk.Unlock()
	return errors.Join(os.Remove(filepath.Join(h.dir, handedFile)), durable.SyncDir(h.dir))
}
