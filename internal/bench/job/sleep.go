package job

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// A stop is SIGTERM, in the two forms in which the program waits for it.
type stop struct {
	closed   chan struct{}
	readable int // a descriptor
}

func catchSIGTERM() (stop, error) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	var pipe [2]int
	err := syscall.Pipe(pipe[:])
	s := stop{make(chan struct{}), pipe[0]}
	go func() {
		<-signals
		close(s.closed)
		_ = syscall.Close(pipe[1])
	}()
	return s, err
}

// sleepUntil sleeps until the job has slept that long in all, or is told to stop.
//
// A pause must stop progress to within a 50 ms tick. The kernel does the ticking:
// when a process is stopped, Linux's select notes the time left, and on SIGCONT
// waits for all of that. Ticks of Go's own timers cost eight context switches
// each, which for a thousand jobs is six cores.
func (p *program) sleepUntil(slept time.Duration) error {
	p.report(Work, fmt.Sprint(int64(slept)))
	for left := syscall.NsecToTimeval(int64(max(0, slept-p.slept))); ; {
		var watched syscall.FdSet
		watched.Bits[p.term.readable/64] = 1 << (p.term.readable % 64)
		ready, err := syscall.Select(p.term.readable+1, &watched, nil, nil, &left)
		p.slept = max(p.slept, slept-time.Duration(left.Nano()))
		if ready > 0 {
			return errTerminated
		} else if !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}
