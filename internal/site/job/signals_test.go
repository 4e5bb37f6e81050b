package job

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.org/tess/internal/site/sandbox"
)

// pauseAlone is pause, with no second process.
const pauseAlone = `echo cue >&2; until [ -e go ]; do :; done; `

func minutesNotice() (Notice, chan struct{}) {
	given := make(chan struct{})
	return Notice{Given: given, Deadline: func() time.Time { return time.Now().Add(time.Minute) }}, given
}

func TestASaveThatMetTwoSIGTERMsIsNotKept(t *testing.T) {
	m := newMachine(t)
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

// The program stands in for the batch system in signalling itself.
func TestAProgramGetsNoSecondSIGTERMFromThePilot(t *testing.T) {
	for name, noticeFirst := range map[string]bool{"signal first": false, "notice first": true} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			notice, given := minutesNotice()
			var skew time.Duration
			b := saving(`trap 'n=$((n+1))' TERM; kill $$; `+pauseAlone+`echo signals=$n >ckpt/n; exit 85`, 600)
			m.runDisturbed(b, Options{Notice: notice}, func(a *Attempt) {
				supervisor, start := supervisorOf(t, a.box), time.Now()
				if noticeFirst {
					close(given)
					time.Sleep(sandbox.SignalSkew / 10)
				}
				_ = syscall.Kill(supervisor, syscall.SIGTERM)
				if !noticeFirst {
					close(given)
				}
				skew = time.Since(start)
				time.Sleep(2 * sandbox.SignalSkew)
			}).ends(reclaimedOutcome, "reclaimed")
			inTime := skew < sandbox.SignalSkew/2 // or this machine was too slow, and the save may be dropped
			if (inTime || m.saved != nil) && !strings.Contains(string(m.saved), "signals=1\n") {
				t.Errorf("the save is %q", m.saved)
			}
		})
	}
}

func TestALiveSaveIsNotKeptIfASignalComesJustAfterIt(t *testing.T) {
	m := newMachine(t)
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
	a.signalled = func() bool { return asked.Add(1) > 1 } // the check as the save is taken finds none
	must(t, os.WriteFile(a.box.Work()+"/ckpt/n", []byte("1"), 0o644))
	for taken := false; !taken && err == nil; time.Sleep(shortestNap) { // another test's fork may hold the file open
		if taken, err = live.take(ctx, time.Second); taken {
			<-a.saver.idle
		}
	}
	if m.saved != nil || asked.Load() < 2 {
		t.Errorf("%d bytes were saved after %d looks for a signal (%v)", len(m.saved), asked.Load(), err)
	}
}
