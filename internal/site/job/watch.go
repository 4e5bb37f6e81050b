package job

import (
	"context"
	"syscall"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/units"
)

// watch holds a run to its time and disk, and asks it to save.
type watch struct {
	a         *Attempt
	saveAfter time.Duration // zero if the program does not save
	live      *liveSaves    // nil unless it saves without exiting
	terminate chan struct{}
	signals   chan syscall.Signal
	done      chan struct{} // closed when the run has ended

	// Times count only while the program is neither stalled on a read nor frozen.
	worked      time.Duration // since the run began, or was last asked for a live save
	afterSignal time.Duration // since SIGTERM
	asked       int           // for a live save
	awaiting    bool          // the last of those has not come
}

func (a *Attempt) newWatch(saveAfter time.Duration) (w *watch, err error) {
	w = &watch{a: a, saveAfter: saveAfter, terminate: make(chan struct{}), done: make(chan struct{})}
	if saveAfter > 0 {
		w.signals = make(chan syscall.Signal, 1)
		w.live, err = a.openLiveSaves()
	}
	return w, err
}

func (w *watch) terminated() bool {
	select {
	case <-w.terminate:
		return true
	default:
		return false
	}
}

// loop returns when the run has ended, or with the reason why it must.
func (w *watch) loop(ctx context.Context) error {
	limit := api.Duration(w.a.b.GetNeeds().GetTimeS())
	for {
		noticed, over := w.sleep(w.nap(limit))
		if over {
			return nil
		}
		if err := w.askToSave(ctx, noticed); err != nil {
			return err
		}
		if limit > 0 && w.a.ran >= limit {
			return failf(api.Outcome_OUTCOME_OUT_OF_TIME, "the job ran for longer than its %s (--time)", units.Duration(limit).Human())
		}
		if err := w.a.checkDisk(); err != nil {
			return err
		}
	}
}

func (w *watch) maySave() bool { return w.saveAfter > 0 && !w.terminated() }

func (w *watch) nap(limit time.Duration) time.Duration {
	nap := min(max(time.Until(w.a.nextDiskCheck), time.Second), 2*time.Second)
	if limit > 0 {
		nap = min(nap, limit-w.a.ran)
	}
	switch {
	case !w.maySave():
	case w.live == nil:
		// In two naps, so that a freeze cannot pass for a whole interval of work.
		nap = min(nap, w.saveAfter/2, w.saveAfter-w.worked)
	case w.awaiting:
		nap = min(nap, nextLook(w.worked), w.saveAfter-w.worked)
	default:
		nap = min(nap, w.saveAfter-w.worked)
	}
	return max(nap, 5*time.Millisecond)
}

func (w *watch) askToSave(ctx context.Context, noticed bool) error {
	if w.awaiting && !noticed && w.maySave() {
		taken, err := w.live.take(ctx)
		if w.awaiting = !taken; err != nil {
			return err
		} else if taken {
			// The interval may have been stretched to let the program start, which it now has.
			w.saveAfter = w.a.saveEvery()
		}
	}
	switch due := w.worked >= w.saveAfter; {
	case !w.maySave():
	case noticed || due && w.live == nil:
		close(w.terminate)
	case due:
		w.worked, w.awaiting = 0, true
		w.asked++
		select {
		case w.signals <- w.live.signal:
		default: // the last one is still on its way
		}
	}
	return nil
}

// sleep waits for nap, a notice or the run's end, and counts the time that the program could use.
func (w *watch) sleep(nap time.Duration) (noticed, over bool) {
	var notice <-chan struct{}
	if w.maySave() {
		notice = w.a.opts.Notice.Given
	}
	start, stalled := time.Now(), w.a.meter.stalled()
	select {
	case <-time.After(nap):
	case <-notice:
		noticed = true
	case <-w.done:
		over = true
	}
	// Far more time than was asked for means that the machine was frozen.
	worked := max(min(time.Since(start), nap+nap/2)-(w.a.meter.stalled()-stalled), 0)
	w.worked += worked
	w.a.ran += worked
	if w.terminated() {
		w.afterSignal += worked
	}
	return noticed, over
}

// checkDisk compares what the job has written with what it asked for. It looks
// about as often as the rest could be filled, and for at most 2% of the time.
func (a *Attempt) checkDisk() error {
	const fillRate = 200e6 // bytes a second
	limit, start := a.b.GetNeeds().GetResources().GetDiskBytes()-a.inputs.bytes, time.Now()
	if limit <= 0 || start.Before(a.nextDiskCheck) {
		return nil
	}
	used := a.cell.DiskUsed() - a.b.GetBundle().GetFile().GetSize() - int64(len(a.sent))*4096
	for _, outputs := range a.done {
		for _, f := range outputs {
			used += f.size
		}
	}
	a.nextDiskCheck = start.Add(max(api.Duration(min(float64(limit-used)/fillRate, 30)), 50*time.Since(start)))
	if used > limit {
		return failf(api.Outcome_OUTCOME_OUT_OF_DISK, "the job wrote more than its %s of disk (--disk)", units.Size(limit).Human())
	}
	return nil
}
