package job

import (
	"os"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/sandbox"
)

const reclaimedOutcome = api.Outcome_OUTCOME_RECLAIMED

func TestReclaimCostsOneStep(t *testing.T) {
	m := newMachine(t)
	b := shell(`x=$(cat $1); echo $x$TESS_ATTEMPT | tee out; if [ $x$TESS_ATTEMPT = C1 ]; then echo cue >&2; sleep 600; fi`, "{input}")
	b.Inputs = []*api.Input{m.input("a", "A"), m.input("b", "B"), m.input("c", "C"), m.input("d", "D")}
	b.Program.Outputs, b.Program.Merge = []string{"out"}, []string{"sh", "-c", "cat {parts} > {output}"}
	m.reclaim(b, "cue", time.Second).ends(reclaimedOutcome, "reclaimed")
	m.run(b).gives(map[string]string{"out": "A1\nB1\nC2\nD2\n", "stdout": "A1\nB1\nC2\nD2\n", "stderr": ""})
	if n := m.reads[b.GetInputs()[0].GetFile().GetId()]; n != 1 {
		t.Errorf("a finished step's input was fetched %d times", n)
	}
	m.saved[len(m.saved)-1]++
	m.run(b).gives(map[string]string{"out": "A2\nB2\nC2\nD2\n"})
}

func TestJobThatFinishesWithinItsNoticeSucceeds(t *testing.T) {
	newMachine(t).reclaim(shell("echo cue >&2; sleep 0.2; echo done"), "cue", time.Minute).gives(map[string]string{"stdout": "done\n"})
}

func saving(script string, every float64) *api.Binding {
	b := shell(script)
	b.Program.Checkpoint, b.Program.SaveEveryS, b.Program.Outputs = "ckpt/n", every, []string{"out"}
	return b
}

// counter adds one to its state at each SIGTERM, and ends at 3.
const counter = `n=$(cat ckpt/n 2>/dev/null || echo 0); ls junk 2>/dev/null; echo $n.$TESS_ATTEMPT
trap 'echo $((n+1)) > ckpt/n; touch junk; exit 85' TERM
if [ $n -lt 3 ]; then echo cue >&2; sleep 600 & wait; fi; echo $n > out`

func TestSelfCheckpointsAtIntervals(t *testing.T) {
	o := newMachine(t).run(saving(counter, 0.5))
	o.gives(map[string]string{"out": "3\n", "stdout": "0.1\n1.1\n2.1\n3.1\n"})
	if u := o.GetUsage(); u.GetSaves() == 0 || u.GetSavedS() < 0.5 {
		t.Errorf("usage %v", u)
	}
}

func TestSelfCheckpointsOnNotice(t *testing.T) {
	m, b := newMachine(t), saving(counter, 600)
	for range 3 {
		m.reclaim(b, "cue", time.Minute).ends(reclaimedOutcome, "reclaimed")
	}
	m.run(b).gives(map[string]string{"out": "3\n", "stdout": "0.1\n1.2\n2.3\n3.4\n"})
}

func TestStateMayBeAFolderAndSavedUnasked(t *testing.T) {
	b := saving(`mkdir -p s/sub; n=$(ls s/sub | wc -l); head -c 70000 /dev/zero > s/sub/$n; [ $n = 3 ] || exit 85; cat s/sub/* | wc -c > out`, 600)
	b.Program.Checkpoint = "s/"
	newMachine(t).run(b).gives(map[string]string{"out": "280000\n"})
}

func TestSaveThatChangesNothingFails(t *testing.T) {
	m := newMachine(t)
	m.run(saving("exit 85", 600)).ends(failed, "without changing its state")
	m.run(saving("echo same > ckpt/n; exit 85", 600)).ends(failed, "without changing its state")
}

func TestExitZeroAfterSignalIsNeverCommitted(t *testing.T) {
	m := newMachine(t)
	const partial = `trap 'echo partial > out; exit 0' TERM; echo cue >&2; sleep 600 & wait`
	m.reclaim(saving(partial, 600), "cue", time.Minute).ends(reclaimedOutcome, "reclaimed")
	m.run(saving(partial, 0.5)).ends(failed, "after SIGTERM")
}

func TestSignalThatCrossesTheEndCostsNoTry(t *testing.T) {
	b := saving(`trap : TERM; echo once; sleep 1; echo whole > out`, 0.8)
	newMachine(t).run(b).gives(map[string]string{"out": "whole\n", "stdout": "once\n"})
}

func savingLive(script string) *api.Binding {
	b := saving(script, 0.3)
	b.Program.SaveSignal = "USR1"
	return b
}

func TestLiveSavesSurviveAMachineWithNoTimeToSave(t *testing.T) {
	m := newMachine(t)
	// After its second save it is deaf, and writes in place, which must never be taken for a save.
	b := savingLive(`n=$(cat ckpt/n 2>/dev/null || echo 0); echo start $n; [ $n = 0 ] || { echo $n > out; exit; }
trap 'n=$((n+1)); [ $n = 1 ] || trap "" USR1 TERM; echo $n > new; mv new ckpt/n' USR1
until [ $n = 2 ]; do sleep 0.01; done
sleep 1; echo torn > ckpt/n; sleep 0.5; rm ckpt/n; exec > ckpt/n; echo torn; sleep 1; echo cue >&2; sleep 600`)
	o := m.reclaim(b, "cue", 0)
	o.ends(reclaimedOutcome, "reclaimed")
	m.run(b).gives(map[string]string{"out": "2\n", "stdout/001": "start 0\n", "stdout/002": "start 2\n"})
}

func TestLiveSaverStillSavesOnNotice(t *testing.T) {
	m, b := newMachine(t), savingLive("trap '' USR1; "+counter)
	b.Program.SaveEveryS = 600 // a program is owed only a sixteenth of this in which to answer
	for range 3 {
		m.reclaim(b, "cue", time.Minute).ends(reclaimedOutcome, "reclaimed")
	}
	m.run(b).gives(map[string]string{"out": "3\n"})
}

func TestLiveSaverMustCatchItsSignalAndSaveOneFile(t *testing.T) {
	m := newMachine(t)
	m.run(savingLive("sleep 0.4; trap '' USR1; sleep 0.5; echo late > out")).gives(map[string]string{"out": "late\n"})
	m.run(savingLive("trap 'mkdir ckpt/n' USR1; sleep 600 & wait; sleep 600")).ends(failed, "must be one file")
	m.run(savingLive("sleep 600")).ends(failed, "must catch its --save-signal")
}

func TestALongerIntervalEndsWithTheFirstLiveSave(t *testing.T) {
	// Its slow start stretches the interval to 1.6 s, at which eight more saves would take 1,300 ticks.
	b := savingLive(`trap 'trap - USR1; kill -USR1 $$' USR1; sleep 0.9 & wait; n=0; trap 'n=$((n+1)); echo $n > new; mv new ckpt/n' USR1
until [ $n -ge 1 ]; do sleep 0.01; done; ticks=0
until [ $n -ge 9 ]; do sleep 0.01; ticks=$((ticks+1)); done; [ $ticks -lt 400 ] && echo soon > out`)
	b.Program.SaveEveryS = 0.05
	newMachine(t).run(b).gives(map[string]string{"out": "soon\n"})
}

func TestTheDefaultTimeToStartIsThirtySeconds(t *testing.T) {
	if got := newMachine(t, defaultStart).runner.cfg.StartTime; got != 30*time.Second {
		t.Errorf("it is %v", got)
	}
}

func defaultStart(_ *sandbox.Config, cfg *Config) { cfg.StartTime = 0 }

func TestASlowStartCostsNoTryAndNoRestart(t *testing.T) {
	const slow = "echo cue >&2; sleep 2.5; echo started > out"
	for _, b := range []*api.Binding{saving(slow, 0.6), savingLive(slow)} {
		t.Run("signal "+b.GetProgram().GetSaveSignal(), func(t *testing.T) {
			var printed strings.Builder
			newMachine(t, longStopsCount, defaultStart).runWith(b, Options{Stderr: &printed}).gives(map[string]string{"out": "started\n"})
			if printed.String() != "cue\n" {
				t.Errorf("it printed %q", printed.String())
			}
		})
	}
}

func TestAnEarlySignalThatFindsNothingToSaveCostsNoTry(t *testing.T) {
	b := saving(`trap 'exit 85' TERM; sleep 0.5 & wait; echo whole > out`, 0.3)
	newMachine(t).run(b).gives(map[string]string{"out": "whole\n"})
}

func TestEveryStartOfASavingProgramFindsAllItsFoldersEmpty(t *testing.T) {
	m := newMachine(t)
	folders := `"$TMPDIR" "$HOME"`
	if m.runner.cfg.Sandboxes.Isolation() == nil {
		folders += " /tmp /var/tmp /dev/shm"
	}
	// Its first run saves, its second is dropped, and its third ends.
	b := saving(`for d in `+folders+`; do cat "$d/left" 2>/dev/null; echo "$d" >"$d/left"; done
[ -e ckpt/n ] || { echo >ckpt/n; exit 85; }
[ ! -e ../in/dropped ] || { echo >out; exit; }
trap 'echo cue >&2; exit 0' TERM; sleep 600 & wait`, 2)
	m.runHeard(b, func(box *sandbox.Sandbox) error { return os.WriteFile(box.Inputs()+"/dropped", nil, 0o644) }).
		gives(map[string]string{"out": "\n", "stdout": ""})
}

func TestARacerSavesOnlyWhenItIsMoved(t *testing.T) {
	m, b := newMachine(t), saving(counter, 600)
	b.Race = &api.Race{}
	for _, move := range []bool{false, true} {
		if m.evict(b, "cue", time.Minute, move).ends(reclaimedOutcome, ""); (m.saved != nil) != move {
			t.Fatalf("with move %t it sent %d bytes", move, len(m.saved))
		}
	}
	b.Race = nil
	for range 2 {
		m.reclaim(b, "cue", time.Minute)
	}
	m.run(b).gives(map[string]string{"out": "3\n", "stdout": "0.2\n1.3\n2.4\n3.5\n"})
}
