package job

import (
	"io/fs"
	"log/slog"
	"os"
	"path"
	"sync"
	"syscall"
	"time"
)

// printed is how far both logs had got at some moment.
type printed struct{ stdout, stderr logMark }

func (a *Attempt) printed() printed { return printed{a.stdout.mark(), a.stderr.mark()} }

// renaming is what a program had printed when it last replaced its checkpoint. It is safe for concurrent use.
type renaming struct {
	mu      sync.Mutex
	file    fs.FileInfo
	printed printed
	halted  time.Duration // the longest halt before it
}

// intercept has the program halted for a moment when it answers the request to save that follows.
func (l *liveSaves) intercept() {
	if l.halts != nil {
		return
	}
	dir, err := l.work.OpenFile(path.Dir(l.name), os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err == nil {
		l.halts, err = l.a.box.Intercept(dir, func(halted time.Duration) {
			if info, err := l.work.Stat(l.name); err == nil {
				l.before(info, halted)
			}
		})
	}
	if err != nil {
		slog.Warn("a resumed log may repeat lines", "attempt", l.a.b.GetId(), "error", err)
	}
}

// before returns what had been printed, and the longest halt, when that version of the checkpoint was first seen.
func (l *liveSaves) before(file fs.FileInfo, halted time.Duration) (printed, time.Duration) {
	r := &l.renaming
	r.mu.Lock()
	defer r.mu.Unlock()
	if !os.SameFile(file, r.file) || file.Size() != r.file.Size() || !file.ModTime().Equal(r.file.ModTime()) {
		l.a.box.Settle()
		r.file, r.printed, r.halted = file, l.a.printed(), halted
	}
	return r.printed, r.halted
}
