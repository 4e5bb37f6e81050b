package job

import (
	"cmp"
	"fmt"
	"io"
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
	signals := make(chan os.Signal, 64) // were it full of SIGCONTs, a signal to save would be dropped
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
	if n, err := syscall.Read(p.events[0], b); n <= 0 {
		return 0, cmp.Or(err, io.EOF)
	}
	switch b[0] {
	case toldToStop:
		err = errTerminated
	case toldToSave:
		err = p.save()
	}
	return b[0], err
}

// read writes the current step's n bytes. A stream may stall, and must not delay a save.
func (p *program) read(to io.Writer, n int64) error {
	at := int64(p.step) * n
	p.report(Read, "")
	if p.CheckpointBytes == 0 || len(p.inputs) == 0 || !isURL(p.inputs[0]) {
		return p.readData(to, at, n)
	}
	done := make(chan error, 1)
	go func() {
		done <- p.readData(to, at, n)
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

// sleepUntil sleeps until the job has slept that long in all, as a machine of pace 1 counts, or is told to stop, or crashes.
func (p *program) sleepUntil(slept time.Duration) error {
	for p.CrashAt > 0 && p.CrashAt <= slept {
		if err := p.sleep(p.CrashAt); err != nil {
			return err
		}
		p.report(Due, "")
		if _, err := fmt.Fscan(p.answers, &p.CrashAt); err != nil || p.CrashAt == CrashNow {
			return cmp.Or(err, errCrash)
		}
	}
	return p.sleep(slept)
}

func (p *program) sleep(slept time.Duration) error {
	for {
		p.left.rest = time.Duration(float64(max(0, slept-p.slept)) / p.Pace)
		p.report(Work, fmt.Sprint(int64(slept)))
		ready, errno := p.left.sleep(p.events[0])
		p.slept = max(p.slept, slept-time.Duration(float64(p.left.take())*p.Pace))
		switch {
		case ready:
			if _, err := p.handle(); err != nil {
				return err
			}
		case errno == syscall.EINTR:
			if err := p.answer(); err != nil {
				return err
			}
		case errno == 0:
			return nil
		default:
			return errno
		}
	}
}

// answer does no more work until it has acted on a signal to save. Go passes that
// through other threads, which on a starved machine may take longer than an interval.
func (p *program) answer() error {
	for {
		if event, err := p.handle(); err != nil || event == toldToSave {
			return err
		}
	}
}
