// Package logs keeps a log that cannot be written, as on a disk that hangs or in a pipe that nobody reads, from stopping its server.
package logs

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"example.org/tess/internal/platform/secret"
)

const (
	// patience is well below an election's timeout, since lines are logged under the locks of the replicated log.
	patience = 100 * time.Millisecond
	// mostHeld is how many bytes may wait for the log. Further lines are dropped.
	mostHeld = 1 << 20
)

// New returns a logger whose lines are written when it returns, unless out has fallen behind.
// From then on, a standard stream that has lost its reader does not end the process.
func New(out io.Writer) *slog.Logger {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // children would inherit signal.Ignore
	return slog.New(slog.NewTextHandler(&writer{out: out}, nil))
}

type writer struct {
	out io.Writer

	mu      sync.Mutex
	since   time.Time // when the write under way began; zero if there is none
	held    []byte
	written chan struct{} // closed once held has been written
	dropped int
}

func (w *writer) Write(line []byte) (int, error) {
	written, since := w.hold(secret.Scrub(string(line)))
	select {
	case <-written:
	case <-time.After(patience - time.Since(since)):
	}
	return len(line), nil
}

// hold adds a line to the next write.
func (w *writer) hold(line string) (written <-chan struct{}, since time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.held) < mostHeld {
		w.held = append(w.held, line...)
	} else {
		w.dropped++
	}
	if w.written == nil {
		w.written = make(chan struct{})
	}
	if w.since.IsZero() {
		w.since = time.Now()
		go w.drain()
	}
	return w.written, w.since
}

func (w *writer) drain() {
	for lines, written := w.next(); written != nil; lines, written = w.next() {
		_, _ = w.out.Write(lines) // there is nowhere to report that
		close(written)
	}
}

func (w *writer) next() (lines []byte, written chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if lines, written = w.held, w.written; w.dropped > 0 {
		lines = fmt.Appendf(lines, "level=WARN msg=\"lines were dropped while this log could not be written\" lines=%d\n", w.dropped)
	}
	if w.held, w.written, w.dropped, w.since = nil, nil, 0, time.Now(); written == nil {
		w.since = time.Time{}
	}
	return lines, written
}
