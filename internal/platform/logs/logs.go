// Package logs keeps a log that cannot be written, as on a disk that hangs or in a pipe that nobody reads, from stopping its server.
package logs

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"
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
	writing bool
	held    []byte
	dropped int
}

func (w *writer) Write(line []byte) (int, error) {
	if !w.hold(line) {
		done := make(chan struct{})
		go w.drain(bytes.Clone(line), done)
		select {
		case <-done:
		case <-time.After(patience):
		}
	}
	return len(line), nil
}

// hold takes a line if an earlier one is still being written. Otherwise the caller must drain.
func (w *writer) hold(line []byte) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case !w.writing:
		w.writing = true
		return false
	case len(w.held) < mostHeld:
		w.held = append(w.held, line...)
	default:
		w.dropped++
	}
	return true
}

func (w *writer) drain(lines []byte, done chan<- struct{}) {
	defer close(done)
	for ; len(lines) > 0; lines = w.next() {
		_, _ = w.out.Write(lines) // there is nowhere to report that
	}
}

func (w *writer) next() (lines []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if lines = w.held; w.dropped > 0 {
		lines = fmt.Appendf(lines, "level=WARN msg=\"lines were dropped while this log could not be written\" lines=%d\n", w.dropped)
	}
	w.held, w.dropped, w.writing = nil, 0, len(lines) > 0
	return lines
}
