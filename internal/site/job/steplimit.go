package job

import (
	"cmp"
	"context"
	"errors"
	"time"
)

// A finished step is a save only once a cache has it. The next step starts at once, so that a prompt save costs nothing,
// but work goes on for only a grace past the end of the oldest step that is not stored. A reclaim then costs
// at most one step and that grace, however slow the caches are.

// gracesPerLease makes that grace 7.5 s by default, which outlasts passing over a silent cache.
const gracesPerLease = 8

// due is when the program must stop unless a save has been stored. It is zero if none is awaited,
// and for a program that saves its own state, whose pace sees to that.
func (s *saver) due() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	since := cmp.Or(s.sentSince, s.waitingSince)
	if since.IsZero() || s.cutOff || s.a.b.GetProgram().GetCheckpoint() != "" {
		return time.Time{}
	}
	return since.Add(s.lease() / gracesPerLease)
}

// catchUp returns when no save is overdue. A step that was started only to be stopped might end first, and so might the next.
func (a *Attempt) catchUp(ctx context.Context) error {
	for due := a.saver.due(); !due.IsZero() && time.Now().After(due); due = a.saver.due() {
		select {
		case <-a.saver.news:
		case <-a.opts.Notice.Given:
			return reclaimed()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// longStop is how long a program may be stopped and still go on. The program's own timers run meanwhile, and one that
// fires may cut its work short without a word. It has worked for only a grace or a lead since the save that it waits for, so it loses little by starting again.
const longStop = time.Second

var errStopped = errors.New("the program was stopped for a late save")

// followSaves steers a program that does not save by itself.
func (w *watch) followSaves() error {
	due := w.a.saver.due()
	if due.Equal(w.until) {
		return nil
	}
	w.until = due
	return w.send(0)
}
