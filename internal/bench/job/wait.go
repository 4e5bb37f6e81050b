package job

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// What can end a wait. Each is a byte in the program's pipe.
const (
	toldToStop = 'T'
	toldToSave = 'S'
	hasRead    = 'R'
	resumed    = 'C' // after a stop, so that the replay is told when the sleep went on
)

// events is a pipe, so that one system call can wait for a time and for all of the above.
type events [2]int

func (e events) post(event byte) { _, _ = syscall.Write(e[1], []byte{event}) }

func catchSignals() (e events, err error) {
	signals := make(chan os.Signal, 4)
	signal.Notify(signals, syscall.SIGTERM, SaveSignal, syscall.SIGCONT)
	if err := syscall.Pipe(e[:]); err != nil {
		return e, err
	}
	go func() {
		for s := range signals {
			switch s {
			case SaveSignal:
				e.post(toldToSave)
			case syscall.SIGCONT:
				e.post(resumed)
			default:
				e.post(toldToStop)
			}
		}
	}()
	return e, nil
}

// handle takes the next event, waiting if there is none.
func (p *program) handle() (event byte, err error) {
	b := []byte{0}
	if _, err := syscall.Read(p.events[0], b); err != nil {
		return 0, err
	}
	switch b[0] {
	case toldToStop:
		err = errTerminated
	case toldToSave:
		err = p.save()
	}
	return b[0], err
}

// read fills part with the current step's data. A stream may stall, and must not delay a save.
func (p *program) read(part []byte) error {
	at := int64(p.step * len(part))
	p.report(Read, "")
	if len(p.inputs) == 0 || !isURL(p.inputs[0]) {
		return readData(p.inputs, p.Spans, at, part)
	}
	done := make(chan error, 1)
	go func() {
		done <- readData(p.inputs, p.Spans, at, part)
		p.events.post(hasRead)
	}()
	for {
		if event, err := p.handle(); err != nil {
			return err
		} else if event == hasRead {
			return <-done
		}
		p.report(Read, "")
	}
}

// sleepUntil sleeps until the job has slept that long in all, or is told to stop.
//
// A pause must stop progress to within a 50 ms tick. The kernel does the ticking:
// when a process is stopped, Linux's select notes the time left, and on SIGCONT
// waits for all of that. Ticks of Go's own timers cost eight context switches
// each, which for a thousand jobs is six cores.
func (p *program) sleepUntil(slept time.Duration) error {
	for {
		*p.left = syscall.NsecToTimeval(int64(max(0, slept-p.slept)))
		p.report(Work, fmt.Sprint(int64(slept)))
		var watched syscall.FdSet
		watched.Bits[p.events[0]/64] = 1 << (p.events[0] % 64)
		ready, err := syscall.Select(p.events[0]+1, &watched, nil, nil, p.left)
		p.slept = max(p.slept, slept-time.Duration(p.left.Nano()))
		if ready > 0 {
			_, err = p.handle()
		}
		if ready == 0 || err != nil && !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}
