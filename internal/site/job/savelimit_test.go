package job

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/waittest"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/pace"
	"example.org/tess/internal/site/sandbox"
)

// tickers take 150 ticks of at least 10 ms, print a dot for each, and are to save every 0.3 s.
func tickers() map[string]*api.Binding {
	const loop = `n=$(cat ckpt/n 2>/dev/null || echo 0)
while [ $n -lt 150 ]; do sleep 0.01; n=$((n+1)); printf . >&2; done; echo $n > out`
	return map[string]*api.Binding{
		"exits": saving(`trap 'echo $n > ckpt/n; exit 85' TERM; `+loop, 0.3),
		"live":  savingLive(`trap 'echo $n > new; mv new ckpt/n' USR1; ` + loop),
	}
}

func TestAProgramWaitsForASlowSave(t *testing.T) {
	all := tickers()
	all["slow to answer"] = tickers()["live"]
	command := all["slow to answer"].GetProgram().GetCommand()
	command[2] = strings.Replace(command[2], "echo $n > new; mv new", "[ -e slow ] || { touch slow; sleep 0.4; }; echo $n > new; mv new", 1)
	for name, b := range all {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, longStopsCount)
			var ticks, saves, ahead atomic.Int64
			m.onSave = func(context.Context) error {
				if saves.Add(1) == 1 {
					before := ticks.Load()
					time.Sleep(2 * time.Second)
					ahead.Store(ticks.Load() - before)
				}
				return nil
			}
			m.runWith(b, Options{Stderr: local.WriterFunc(func(p []byte) (int, error) {
				ticks.Add(int64(strings.Count(string(p), ".")))
				return len(p), nil
			})}).gives(map[string]string{"out": "150\n"})
			if ahead.Load() > 15 || saves.Load() < 2 {
				t.Errorf("it ran %d ticks past the first of %d saves before that was stored", ahead.Load(), saves.Load())
			}
		})
	}
}

func TestAProgramGoesOnWhenItsCachesAreGone(t *testing.T) {
	for _, failure := range []error{errors.New("refused"), liveness.ErrSilent} {
		for name, b := range tickers() {
			t.Run(name+" "+failure.Error(), func(t *testing.T) {
				m := newMachine(t)
				m.settings.LeaseS, m.onSave = 0.1, func(context.Context) error { return failure }
				m.run(b).gives(map[string]string{"out": "150\n"})
			})
		}
	}
}

func TestAStoppedProgramSavesOnNoticeUnlessItWasStoppedForLong(t *testing.T) {
	for _, c := range []struct {
		stop time.Duration
		move bool
	}{{pace.LongStop / 4, true}, {pace.LongStop / 4, false}, {2 * pace.LongStop, true}, {2 * pace.LongStop, false}} {
		t.Run(fmt.Sprint(c.stop, " move ", c.move), func(t *testing.T) {
			m, b := newMachine(t, longStopsCount), tickers()["live"]
			b.Program.Command[2] = `trap 'echo saved > ckpt/n; exit 85' TERM; ` + strings.Replace(b.GetProgram().GetCommand()[2], "150", "100000", 1)
			var lead time.Duration // for which it runs on once the save has begun
			if c.stop < pace.LongStop && !c.move {
				// Only a move waits for the answer. A reclaim allows a sixteenth of an interval, which must do on a busy machine.
				b.Program.SaveEveryS, lead = 32, 2*time.Second
			}
			given, deadline := make(chan struct{}), time.Now().Add(time.Minute)
			var saves atomic.Int64
			m.onSave = func(context.Context) error {
				if saves.Add(1) == 1 {
					time.Sleep(lead + c.stop)
					close(given)
				}
				return nil
			}
			notice := Notice{Given: given, Deadline: func() time.Time { return deadline }, Move: func() bool { return c.move }}
			m.runWith(b, Options{Notice: notice}).ends(reclaimedOutcome, "reclaimed")
			if m.saved == nil || strings.HasSuffix(strings.Trim(string(m.saved), "."), "saved\n") != (c.stop < pace.LongStop) {
				t.Errorf("the last save is %q", m.saved)
			}
		})
	}
}

// The notice is an hour long, so only the pace can end these runs.
func TestAProgramThatWorksOnAfterANoticeIsGivenUpAtTheIntervalsEnd(t *testing.T) {
	const deaf = `trap 'echo cue >&2' TERM USR1; %s; for n in $(seq 100); do sleep 0.1; done; echo late > ckpt/n; exit 85`
	for name, b := range map[string]*api.Binding{
		"before a save is due":  saving(fmt.Sprintf(deaf, "echo cue >&2"), 0.5),
		"after SIGTERM":         saving(fmt.Sprintf(deaf, ":"), 0.5),
		"after the save signal": savingLive(fmt.Sprintf(deaf, ":")),
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			m.reclaim(b, "cue", time.Hour).ends(reclaimedOutcome, "reclaimed")
			if m.saved != nil {
				t.Error("it worked on for twenty intervals")
			}
		})
	}
}

func TestAProgramThatIsMovedMayTakeLongToSave(t *testing.T) {
	const slow = `trap 'for n in $(seq 15); do sleep 0.1; done; echo late > ckpt/n; exit 85' TERM; echo cue >&2; while :; do sleep 0.05; done`
	m := newMachine(t)
	m.evict(saving(slow, 0.5), "cue", time.Hour, true).ends(reclaimedOutcome, "reclaimed")
	if m.saved == nil {
		t.Error("it was given up before it had saved")
	}
}

func TestAProgramThatStopsAnsweringSaysSoAndIsNotMoved(t *testing.T) {
	const thenDeaf = `[ -e ckpt/n ] || { echo 1 > ckpt/n; exit 85; }; trap : TERM USR1; while :; do sleep 0.05; done`
	for _, b := range []*api.Binding{saving(thenDeaf, 0.3), savingLive(thenDeaf)} {
		t.Run("signal "+b.GetProgram().GetSaveSignal(), func(t *testing.T) {
			a := newMachine(t).runner.NewAttempt(b, Options{})
			ended := make(chan struct{})
			go func() { defer close(ended); a.Run(t.Context()) }()
			t.Cleanup(func() { <-ended; a.Close() })
			waittest.Until(t, "word of it", func() bool { return strings.Contains(a.Usage().GetUnsaved(), "not answered") })
			if a.Movable() {
				t.Error("it may be moved")
			}
		})
	}
}

// A Go program looks ready before it is, so on a busy machine the signal may kill it several times over.
func TestAFewSlowStartsDoNotLengthenTheInterval(t *testing.T) {
	b := saving(`[ -e ckpt/n ] && exec cp ckpt/n out
[ -e ../in/3 ] || { echo >&2; trap 'trap - TERM; kill $$' TERM; sleep 600 & wait; }
n=0; trap 'echo $n > ckpt/n; exit 85' TERM; while sleep 0.1; do n=$((n+1)); done`, 0.5)
	starts := 0
	o := newMachine(t, defaultStart).runHeard(b, func(box *sandbox.Sandbox) error {
		starts++
		return os.WriteFile(fmt.Sprint(box.Inputs(), "/", starts), nil, 0o644)
	})
	if ticks, err := strconv.Atoi(strings.TrimSpace(o.files["out"])); err != nil || ticks > 9 {
		t.Errorf("it worked for %d tenths of a second before its first save (%v; %s)", ticks, err, o.GetReason())
	}
}

func TestAnAttemptTellsTheNumberOfItsLastSave(t *testing.T) {
	m := newMachine(t)
	if o := m.reclaim(saving(counter, 600), "cue", time.Minute); o.GetUsage().GetSaveSerial() != m.version.Serial || m.version.Serial == 0 {
		t.Errorf("it told of save %d, and stored %d", o.GetUsage().GetSaveSerial(), m.version.Serial)
	}
}

// Three steps, or thirty, take 60 ticks of at least 10 ms in all. The first one's save takes long.
func TestStepsWaitForASlowSave(t *testing.T) {
	for _, steps := range []int{3, 30} {
		for _, staysUp := range []bool{false, true} {
			t.Run(fmt.Sprint(steps, " steps, staying up ", staysUp), func(t *testing.T) {
				m := newMachine(t, longStopsCount)
				m.settings.LeaseS = 0.4
				body := fmt.Sprintf(`for i in $(seq %d); do sleep 0.01; printf . >&2; done; echo >out`, 60/steps)
				b := staying(m, body)
				if !staysUp {
					b.Program.StayUp, b.Program.Command[2] = false, body
				}
				for len(b.Inputs) < steps {
					b.Inputs = append(b.Inputs, m.input("more", "M"))
				}
				var ticks, saves, reached atomic.Int64
				m.onSave = func(context.Context) error {
					if saves.Add(1) == 1 {
						time.Sleep(1500 * time.Millisecond)
						reached.Store(ticks.Load())
					}
					return nil
				}
				m.runWith(b, Options{Stderr: local.WriterFunc(func(p []byte) (int, error) {
					ticks.Add(int64(strings.Count(string(p), ".")))
					return len(p), nil
				})}).gives(map[string]string{"out": strings.Repeat("\n", steps)})
				if ahead := reached.Load() - int64(60/steps); ahead > 15 || saves.Load() < 2 {
					t.Errorf("it ran %d ticks past the first of %d saves before that was stored", ahead, saves.Load())
				}
			})
		}
	}
}

func TestStepsGoOnWhenTheirCachesAreGone(t *testing.T) {
	m := newMachine(t)
	m.settings.LeaseS, m.onSave = 0.1, func(context.Context) error { return liveness.ErrSilent }
	m.run(staying(m, "sleep 0.1; echo $n >out")).gives(map[string]string{"out": "1\n2\n"})
}

func TestAJobNeedsTheStoresOnlyWhileItWaitsForASaveThatNoServerHasTaken(t *testing.T) {
	m := newMachine(t)
	var tries, needs atomic.Int64
	m.onSave = func(context.Context) error {
		try := tries.Add(1)
		if refused := try == 2 || try == 3; (needs.Load() == 1) != refused {
			t.Errorf("at try %d it has %d needs", try, needs.Load())
		}
		if try <= 2 {
			return liveness.ErrSilent
		}
		return nil
	}
	m.runWith(tickers()["live"], Options{NeedsStores: func() func() {
		needs.Add(1)
		return func() { needs.Add(-1) }
	}}).gives(map[string]string{"out": "150\n"})
	if tries.Load() < 4 || needs.Load() != 0 {
		t.Errorf("after %d tries it has %d needs", tries.Load(), needs.Load())
	}
}
