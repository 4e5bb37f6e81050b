package job

import (
	"context"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.org/tess/internal/site/job/pace"
	"example.org/tess/internal/site/sandbox"
)

// pauseAlone is pause, with no second process.
const pauseAlone = `echo cue >&2; until [ -e go ]; do :; done; `

func minutesNotice() (Notice, chan struct{}) {
	given := make(chan struct{})
	return Notice{Given: given, Deadline: func() time.Time { return time.Now().Add(time.Minute) }}, given
}

func TestASaveThatMetTwoSIGTERMsIsNotKept(t *testing.T) {
	m := newMachine(t, untraced)
	notice, given := minutesNotice()
	b := saving(`trap 'echo half >ckpt/n; `+pauseAlone+`exit 85' TERM; while :; do :; done`, 8)
	m.runDisturbed(b, Options{Notice: notice}, func(a *Attempt) {
		_ = syscall.Kill(supervisorOf(t, a.box), syscall.SIGTERM)
		close(given)
	}).ends(reclaimedOutcome, "reclaimed")
	if m.saved != nil {
		t.Error("it was kept")
	}
}

func TestALiveSaveIsNotKeptIfASignalComesJustAfterIt(t *testing.T) {
	m := newMachine(t, untraced)
	a := m.runner.NewAttempt(savingLive("true"), Options{})
	defer a.Close()
	ctx, abort := context.WithCancelCause(t.Context())
	defer abort(nil)
	a.saver = newSaver(t.Context(), a, abort)
	must(t, a.prepare(ctx))
	must(t, a.populate(nil))
	live, err := a.openLiveSaves(a.startRecord(ctx))
	must(t, err)
	defer live.close()
	var asked atomic.Int32
	a.box.Seen = func() sandbox.Seen {
		if asked.Add(1) == 1 { // the check as the save is taken finds none
			return nil
		}
		return struck()
	}
	must(t, os.WriteFile(a.box.Work()+"/ckpt/n", []byte("1"), 0o644))
	for taken := false; !taken && err == nil; time.Sleep(pace.ShortestNap) { // another test's fork may hold the file open
		if taken, err = live.take(ctx, time.Second); taken {
			a.saver.Flush(t.Context())
		}
	}
	if m.saved != nil || asked.Load() < 2 {
		t.Errorf("%d bytes were saved after %d looks for a signal (%v)", len(m.saved), asked.Load(), err)
	}
}
