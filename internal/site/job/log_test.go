package job

import (
	"context"
	"testing"
	"time"

	"example.org/tess/api"
)

func TestWhatAStepPrintedGoesWithItEvenIfItHadSaved(t *testing.T) {
	m := newMachine(t)
	b := saving(`x=$(cat $1); [ -e ckpt/n ] || { echo $x 1; echo >ckpt/n; exit 85; }; [ $x != B ] && echo $x 2`, 600)
	b.Program.Command, b.Program.Outputs, b.Program.DiscardFiles = append(b.Program.Command, "{input}"), nil, true
	b.Inputs, b.MaySkip = []*api.Input{m.input("a", "A"), m.input("b", "B"), m.input("c", "C")}, 1
	m.run(b).ends(failed, "step 2 of 3")
	b.Tries = lastTry
	want := map[string]string{"stdout": "A 1\nA 2\nC 1\nC 2\n"}
	saved, version := m.saved, m.version
	m.run(b).gives(want)
	m.saved, m.version, b.Resume, b.Id.Attempt = saved, version, []*api.Resume{{Attempt: 1}}, 2
	m.run(b).gives(want)
}

func TestASoleStepIsSavedBeforeItsMergeOnlyIfItMayBe(t *testing.T) {
	m := newMachine(t)
	tried := make(chan struct{}, 100)
	m.onSave = func(context.Context) error { tried <- struct{}{}; return nil }
	b := shell("echo A >out")
	b.Program.Outputs, b.Program.Merge = []string{"out"}, []string{"sh", "-c", "echo cue >&2; sleep 600; : {parts} {output}"}
	for saves, capability := range []string{"", "given"} {
		b.CheckpointCapability, b.Resume = capability, nil
		m.reclaim(b, "cue", 4*time.Second).ends(reclaimedOutcome, "reclaimed")
		if len(tried) != saves {
			t.Errorf("with the capability %q it tried %d saves", capability, len(tried))
		}
	}
}

// The log is saved a moment after the state, and the pilot cannot tell which lines came first. The open file makes that moment last.
func TestTheLogsOfRunsAroundALiveSaveAreKeptApart(t *testing.T) {
	for name, rename := range map[string]string{"beside": "ckpt/new", "from another folder": "new"} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			b := savingLive(`[ ! -e ckpt/n ] || { echo after; echo >out; exit; }
trap 'trap "" USR1 TERM; exec 3>` + rename + `; echo >&3; echo before; mv ` + rename + ` ckpt/n; echo after; exec 3>&-' USR1; sleep 600 & wait; sleep 600`)
			given := make(chan struct{})
			m.onSave = func(context.Context) error { close(given); m.onSave = nil; return nil }
			notice := Notice{Given: given, Deadline: func() time.Time { return time.Now().Add(time.Minute) }}
			m.runWith(b, Options{Notice: notice}).ends(reclaimedOutcome, "reclaimed")
			b.Resume, b.Id.Attempt = []*api.Resume{{Attempt: 1}}, 2
			o := m.run(b)
			o.gives(map[string]string{"out": "\n"})
			if !o.GetUsage().GetResumedLog() {
				t.Error("it does not say that its log was resumed")
			}
			first, second := o.files["stdout/001"], o.files["stdout/002"]
			if _, spliced := o.files["stdout"]; spliced || first != "before\nafter\n" || second != "after\n" || o.GetUsage().GetVetted() {
				t.Errorf("it has stored %q, and reports %v", o.files, o.Report)
			}
		})
	}
}

func TestALogThatMatchesItsSavesIsNotMarked(t *testing.T) {
	const listen = `trap 'echo >new; mv new ckpt/n' USR1; `
	for name, script := range map[string]string{
		"it never starts again": listen + `until [ -e ckpt/n ]; do sleep 0.01; done`,
		"it exits to save":      listen + `[ -e ckpt/n ] || { until [ -e ckpt/n ]; do sleep 0.01; done; sleep 1; trap '' USR1; echo last >ckpt/n; exit 85; }`,
	} {
		t.Run(name, func(t *testing.T) {
			o := newMachine(t).run(savingLive(script + "; echo >out"))
			if o.gives(map[string]string{"out": "\n"}); o.GetUsage().GetResumedLog() {
				t.Errorf("it reports %v", o.Report)
			}
		})
	}
}

func TestTheMarkOfAResumedLogReachesTheMerge(t *testing.T) {
	j := newCutJob(t, `if [ $x = A0 ] && [ ! -e state ]; then echo first; trap 'echo >new; mv new state' USR1; while :; do sleep 0.01; done; fi`)
	j.whole.Program.Checkpoint, j.whole.Program.SaveSignal, j.whole.Program.SaveEveryS = "state", "USR1", 1
	b := j.piece(0, 3)
	ctx, lose := context.WithCancel(t.Context())
	a := j.runner.NewAttempt(b, Options{})
	go func() {
		defer lose()
		for a.Usage().GetSaves() == 0 && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
	}()
	a.Run(ctx)
	a.Close()
	b.Resume, b.Id.Attempt = []*api.Resume{{Attempt: 1}}, 2
	j.finish(b, 0)
	j.finish(j.piece(3, 6), 0)
	o := j.merge()
	if o.gives(map[string]string{"out": everyStep}); !o.GetUsage().GetResumedLog() || o.files["stdout/001"] != "first\n" {
		t.Errorf("it reports %v", o.Report)
	}
}
