package job

import (
	"context"
	"errors"
	"time"

	"example.org/tess/internal/site/stream"
)

// runUnstopped repeats a run for as long as the grid spoils it in a way that must not count against the job: by a stop of ours,
// or by holding up reads of ever more inputs. Each stop needs a new save, and the inputs are so many, so there is an end to that.
func (a *Attempt) runUnstopped(ctx context.Context, run func() ([]file, error)) ([]file, error) {
	for {
		a.markRestartPoint()
		a.stopped = false
		reach := max(a.meter.abandoned.reach(), 1)
		outputs, err := run()
		gaveUp := errors.Is(err, stream.ErrGaveUp)
		if !errors.Is(err, errStopped) && (!gaveUp || !a.stopped && a.meter.abandoned.reach() <= reach) {
			return outputs, err
		}
		if a.opts.Notice.given() {
			return nil, reclaimed()
		}
		a.fallBack()
		if gaveUp {
			if err := a.warmAbandoned(ctx); err != nil {
				return nil, err
			}
		}
		if err := a.catchUp(ctx); err != nil {
			return nil, err
		}
	}
}

// A program that leaves a held-up read in order to save looks just like one whose timer ended the read, so its save is lost.
// It is then asked sooner, until a save falls between two hold-ups. If none does it is asked ever later, until it ends first.

// mostLostSaves is how often in a row it is asked sooner.
const mostLostSaves = 6

var errSavesLost = errors.New("each time the program left a read that the caches had held up, so it is now asked to save less often")

// lostSave reports whether the run answered our SIGTERM with a save that a read has spoilt.
func (e ending) lostSave(err error) bool {
	return errors.Is(err, stream.ErrGaveUp) && e.Terminated && e.ExitCode == exitSaved
}

// shorten follows a lost save.
func (a *Attempt) shorten(interval time.Duration) {
	a.shortened = max(interval/2, a.saveEvery()>>mostLostSaves)
}

// lengthen follows a run that lost none.
func (a *Attempt) lengthen(by time.Duration) {
	if a.shortened += by; a.shortened >= a.saveEvery() {
		a.shortened = 0
	}
}
