package job

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.org/tess/internal/site/stream"
)

// reads is the streamed reads of one start of the program, or of all that a program that stays up does for an attempt.
type reads struct {
	end   func()
	began time.Time

	mu   sync.Mutex
	err  error       // of the first that did not get its bytes
	told func(error) // nil between steps
	// scoutUntil is how long a run that has given a read up goes on. Its work is lost, but it shows what else must be warmed.
	scoutUntil time.Time
}

func (r *reads) fail(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil {
		r.err = err
	}
	if errors.Is(err, stream.ErrGaveUp) {
		// As long again as it has run, so that each run gets twice as far.
		r.scoutUntil = time.Now().Add(min(max(time.Since(r.began), time.Second), 10*time.Minute))
	} else if r.told != nil {
		r.told(err)
	}
}

func (r *reads) tell(told func(error)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.told = told
}

// beginReads lets the program read, unless it is doing so. Until untold is called, failed hears of each read that the grid cannot serve.
func (in *inputs) beginReads(failed func(error)) (untold func()) {
	if in.session == nil {
		return func() {}
	}
	if in.reading == nil {
		in.reading = &reads{began: time.Now()}
		in.reading.end = in.session.Begin(in.reading.fail)
	}
	r := in.reading
	r.tell(failed)
	return func() { r.tell(nil) }
}

// endReads follows the end of the program.
func (in *inputs) endReads() {
	if in.reading != nil {
		in.reading.end()
		in.reading = nil
	}
}

// failure returns the error of the first read that did not get its bytes.
func (in *inputs) failure() error {
	if in.reading == nil {
		return nil
	}
	in.reading.mu.Lock()
	defer in.reading.mu.Unlock()
	return in.reading.err
}

// scouting reports whether a run that is spoilt should go on all the same.
func (in *inputs) scouting() bool {
	if in.reading == nil {
		return false
	}
	in.reading.mu.Lock()
	defer in.reading.mu.Unlock()
	return time.Now().Before(in.reading.scoutUntil)
}

// stopAt says from when the program is stopped, which its reads' timers do not know.
func (in *inputs) stopAt(t time.Time) {
	if in.session != nil && in.session.StopAt(t) {
		in.a.stopped = true
	}
}

// settle waits until it is known whether the program gave up on a read, and records it.
func (in *inputs) settle(ctx context.Context) {
	if in.reading != nil {
		if err := in.session.Settle(ctx); errors.Is(err, stream.ErrGaveUp) {
			in.reading.fail(err)
		}
	}
}

// doubts is settle for a program that goes on. The function that it returns reports whether its reads so far are known to be sound.
func (in *inputs) doubts() (cleared func() (bool, error)) {
	if in.session == nil {
		return func() (bool, error) { return true, nil }
	}
	return in.session.Doubts().Cleared
}

// closeStream ends the attempt's URLs. A program that stays up may still be reading ahead, and some abort
// on an error, so it keeps them until the end of the next attempt that it serves.
func (in *inputs) closeStream() {
	if in.session == nil {
		return
	}
	end := func() {
		in.endReads()
		in.session.Close()
	}
	if r := in.a.resident; r.up() {
		r.keepReading(end)
	} else {
		end()
	}
}
