package job

import (
	"os"
	"syscall"
	"time"
)

// startUp finds the end of the start-up of a program that saves without exiting, once a long stop has made it start again.
// If start-up counted towards the interval, a slow starter would be stopped and restarted before it had done any work.
//
// The program is asked to save as soon as it listens, and its position stands still until it answers.
// That save is not sent: it holds next to nothing new, and could cause the next stop.
type startUp struct {
	longest  time.Duration // that the position may stand still; zero once the start-up is over
	asked    bool
	position time.Duration // when it was asked
}

// awaitStart steers a start-up, and returns the signal to send, if any.
func (w *watch) awaitStart() (signal syscall.Signal) {
	switch s := &w.startUp; {
	case w.worked >= s.longest, s.asked && w.live.replaced():
		s.longest = 0
	case s.asked:
		w.at = s.position
	case w.starting():
		w.at = w.asked
	default:
		w.live.forget()
		signal, s.asked, s.position, w.signalled = w.live.signal, true, w.at, true
	}
	return signal
}

// replaced reports whether the path has a new file since forget.
func (l *liveSaves) replaced() bool {
	f, info := l.open()
	defer f.Close()
	return f != nil && (l.last == nil || !os.SameFile(info, l.lastInfo))
}
