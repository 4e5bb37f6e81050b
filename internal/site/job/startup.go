package job

import (
	"cmp"
	"context"
	"time"
)

// A --save-signal program whose saves are slow to send starts again after each. Its start must then not count towards its
// interval, or it would get nowhere. A late first answer shows how long the start is. If there is none, one run is
// signalled at once, only to time the answer. Nothing of that run is kept: it may not have read its state yet.

// barrenRuns is after how many restarts at a first save that is done.
const barrenRuns = 2

// late reports whether an answer that took so long is more than a prompt one.
func (p *pace) late(answer time.Duration) bool { return answer > 2*p.lead()+p.margin }

// noteRestart follows a stop so long that the program must start again.
func (w *watch) noteRestart() {
	w.a.startup = cmp.Or(w.a.startup, w.lateAnswer)
	if w.live != nil && w.live.taken == 1 && !w.a.timesStart() {
		w.a.barren++
	}
}

// timesStart reports whether the next run, or this one, is only for timing.
func (a *Attempt) timesStart() bool { return a.barren == barrenRuns && a.startup == 0 }

// runForStart makes that run. However the program ends, it is to start again.
func (a *Attempt) runForStart(ctx context.Context, args []string) error {
	if err := a.populate(a.state); err != nil {
		return err
	}
	_, err := a.run(ctx, args, a.saveEvery())
	a.barren++
	return cmp.Or(err, errStopped)
}

// timeStart steers it. It gets a second interval, since an answer that was not late may still have come after the first.
func (w *watch) timeStart() error {
	if w.allow(w.limit(w.a.saver.stored()) + w.interval) {
		if err := w.send(0); err != nil {
			return err
		}
	}
	if w.a.opts.Notice.given() || !w.until.After(w.advanced) {
		return errStopped
	}
	if !w.signalled {
		if !w.a.box.Listens(w.live.signal) {
			return nil
		}
		w.live.forget()
		w.signalled = true
		return w.send(w.live.signal)
	}
	f, info := w.live.open()
	defer f.Close()
	if !w.live.isNew(f, info) {
		return nil
	}
	if w.late(w.worked) {
		w.a.startup = w.worked
	}
	return errStopped
}
