package job

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/pace"
	"example.org/tess/internal/site/job/workdir"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/trace"
)

// runDisturbed runs b, and at the program's first cue calls disturb and then lets the program out of its pause.
func (m *machine) runDisturbed(b *api.Binding, opts Options, disturb func(a *Attempt)) outcome {
	var a *Attempt
	opts.Stderr = local.WriterFunc(func(p []byte) (int, error) {
		if strings.Contains(string(p), "cue") {
			disturb(a)
			_ = os.WriteFile(a.box.Work()+"/go", nil, 0o644) // it may have been killed
		}
		return len(p), nil
	})
	a = m.runner.NewAttempt(b, opts)
	defer a.Close()
	report, _ := a.Run(m.t.Context())
	return outcome{Report: report, t: m.t}
}

// supervisorOf finds the parent of the program, which is the child of this process that has a child in the sandbox's folder.
func supervisorOf(t testing.TB, box *workdir.Box) int {
	work, _ := os.Stat(box.Work())
	processes, _ := filepath.Glob("/proc/[0-9]*")
	parent := func(pid int) int {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		_, rest, _ := strings.Cut(string(status), "\nPPid:\t")
		digits, _, _ := strings.Cut(rest, "\n")
		n, _ := strconv.Atoi(digits)
		return n
	}
	for _, dir := range processes {
		pid, _ := strconv.Atoi(filepath.Base(dir))
		if cwd, err := os.Stat(dir + "/cwd"); err == nil && os.SameFile(cwd, work) && parent(parent(pid)) == os.Getpid() {
			return parent(pid)
		}
	}
	t.Error("found no supervisor")
	return -1 << 30
}

// untraced is a machine that forbids tracing, where only the supervisor's own signals and a poll of the disk tell what a program has met.
func untraced(box *sandbox.Config, _ *Config) { box.NoTracing = true }

func struck() sandbox.Seen { return sandbox.Seen{trace.Signalled: "SIGTERM", trace.Struck: "SIGTERM"} }

func TestNothingIsKeptOfARunWhoseSandboxWasSignalled(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGUSR1} {
		t.Run(signal.String(), func(t *testing.T) {
			m := newMachine(t, untraced)
			for _, b := range []*api.Binding{shell(pause), shell(pause + "exit 1"), staying(m, pause+"echo >out"), saving(pause+"echo >out", 600)} {
				o := m.runDisturbed(b, Options{}, func(a *Attempt) { _ = syscall.Kill(supervisorOf(t, a.box), signal) })
				o.ends(machineAtFault, errSignalled.Error())
				if o.GetCause() != api.Cause_CAUSE_UNEXPLAINED || m.saved != nil {
					t.Errorf("the fault is %v, and %d bytes were saved", o.GetCause(), len(m.saved))
				}
			}
			m.run(staying(m, tell)).gives(map[string]string{"out": "1 3A\n2 3B\n"})
		})
	}
}

func TestASignalThatReachesTheSupervisorAfterTheRunSpoilsIt(t *testing.T) {
	m := newMachine(t, untraced)
	var supervisor int
	var released time.Time
	var late time.Duration
	o := m.runDisturbed(shell(pause), Options{Ended: func() {
		must(t, syscall.Kill(supervisor, syscall.SIGTERM))
		late = time.Since(released)
	}}, func(a *Attempt) { supervisor, released = supervisorOf(t, a.box), time.Now() })
	if late < sandbox.SignalSkew/2 { // or this machine was too slow to send it in time
		o.ends(machineAtFault, errSignalled.Error())
	}
}

func TestASaveWaitsForTheProbationOfItsSteps(t *testing.T) {
	m := newMachine(t, untraced)
	a := m.runner.NewAttempt(saving("true", 600), Options{})
	ctx, abort := context.WithCancelCause(t.Context())
	a.saver = newSaver(t.Context(), a, abort)
	must(t, a.prepare(ctx))
	defer a.Close()
	sound := *a.box
	a.box.Seen = func() sandbox.Seen { return struck() }
	a.startProbation()
	a.box = &sound
	a.startProbation()
	a.save()
	a.saver.Flush(t.Context())
	if m.saved != nil || context.Cause(ctx) == nil {
		t.Errorf("%d bytes were saved, and the attempt ended with %v", len(m.saved), context.Cause(ctx))
	}
}

func TestWhenEveryProcessIsSignalledNoSaveStands(t *testing.T) {
	const save = `trap 'echo >ckpt/n; exit 85' TERM; `
	const signalled = `kill $$; ` // as by the batch system
	for name, c := range map[string]struct {
		script string
		signal syscall.Signal
		notice bool
	}{
		"alone":            {save + pauseAlone + signalled + `while :; do :; done`, syscall.SIGTERM, true},
		"twice, seen once": {`trap 'trap "exit 85" TERM; echo half >ckpt/n; kill $$; echo rest >>ckpt/n' TERM; ` + pauseAlone + signalled + `while :; do :; done`, syscall.SIGTERM, true},
		"another signal":   {save + pauseAlone + signalled + `while :; do :; done`, syscall.SIGINT, true},
		"no notice":        {pauseAlone + `echo >ckpt/n; exit 85`, syscall.SIGTERM, false},
		"a child that ran": {save + `sleep 600 & ` + pauseAlone + signalled + `wait`, syscall.SIGTERM, true},
		"a child it reaps": {save + `(` + pauseAlone + `); ` + signalled + `while :; do :; done`, syscall.SIGTERM, true},
	} {
		t.Run(name, func(t *testing.T) {
			m, given := newMachine(t, untraced), make(chan struct{})
			notice := Notice{Given: given, Deadline: func() time.Time { return time.Now().Add(time.Minute) }}
			o := m.runDisturbed(saving(c.script, 600), Options{Notice: notice}, func(a *Attempt) {
				_ = syscall.Kill(supervisorOf(t, a.box), c.signal)
				if c.notice {
					close(given)
				}
			})
			if c.notice {
				o.ends(reclaimedOutcome, "reclaimed")
			} else {
				o.ends(machineAtFault, errSignalled.Error())
			}
			if m.saved != nil {
				t.Error("a save was kept")
			}
		})
	}
}

func TestALiveSaveThatFollowsASignalIsNotKept(t *testing.T) {
	m, given := newMachine(t, untraced), make(chan struct{})
	notice := Notice{Given: given, Deadline: func() time.Time { return time.Now().Add(time.Minute) }}
	b := savingLive(`trap 'echo >new; echo cue >&2' USR1; while :; do sleep 0.01; done`)
	m.runDisturbed(b, Options{Notice: notice}, func(a *Attempt) {
		_ = syscall.Kill(supervisorOf(t, a.box), syscall.SIGTERM)
		_ = os.Rename(a.box.Work()+"/new", a.box.Work()+"/ckpt/n") // it may have been killed
		close(given)
	})
	if m.saved != nil {
		t.Error("it was kept")
	}
}

func TestNothingIsKeptOfARunDuringWhichTheDiskWasFull(t *testing.T) {
	m := newMachine(t)
	for _, b := range []*api.Binding{
		shell(pause), shell(pause + "exit 1"), staying(m, pause+"echo >out"), saving(pause+"echo >ckpt/n; exit 85", 600),
		savingLive(`trap '[ ! -e go ] || { echo >new; mv new ckpt/n; }' USR1; ` + pause + `while :; do sleep 0.01; done`),
	} {
		o := m.runDisturbed(b, Options{}, func(*Attempt) { m.runner.disk.note(syscall.EDQUOT) })
		o.ends(machineAtFault, "disk is full")
		if o.GetCause() != api.Cause_CAUSE_MACHINE || m.saved != nil {
			t.Errorf("the fault is %v, and %d bytes were saved", o.GetCause(), len(m.saved))
		}
	}
	m.run(shell("echo fine")).gives(map[string]string{"stdout": "fine\n"})
}

// halting is a source that stops for good at a file's second half, once.
type halting struct {
	*machine
	once sync.Once
}

func (h *halting) Copy(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) (err error) {
	if offset > 0 {
		h.once.Do(func() { <-ctx.Done(); err = ctx.Err() })
	}
	if err != nil {
		return err
	}
	return h.machine.Copy(ctx, w, in, offset, length)
}

func needCurl(t *testing.T) {
	if _, err := exec.LookPath("/usr/bin/curl"); err != nil {
		t.Skip("needs curl")
	}
}

func TestASaveAfterAReadThatTimedOutIsNotKept(t *testing.T) {
	needCurl(t)
	m := newMachine(t)
	m.runner.cfg.Source = &halting{machine: m}
	b := saving(`trap 'curl -s --max-time 2 -r 1- $1 >ckpt/n; exit 85' TERM; echo cue >&2; sleep 600 & wait`, 600)
	b.Program.Command, b.Program.Stream, b.Inputs = append(b.Program.Command, "{input}"), true, []*api.Input{m.input("a", "AA")}
	m.reclaim(b, "cue", time.Minute).ends(machineAtFault, "gave up on a read")
	if m.saved != nil {
		t.Error("it was saved")
	}
}

func TestAProgramThatStaysUpMayReadAtAnyTime(t *testing.T) {
	needCurl(t)
	m := newMachine(t, noStallCounts)
	// It leaves one read open and unread, and reads its last input again after it has asked for a step.
	b := staying(m, `curl -s "$input" | sleep 600 & echo >out; echo >"$TESS_ASK"
while :; do curl -sf -r 0-0 "$input" >next || echo error >next; read -r job slice first last input <"$TESS_STEP"; mv next out; echo >"$TESS_ASK"; done`)
	b.Program.Stream, b.Inputs = true, []*api.Input{m.input("a", strings.Repeat("A", 30<<20)), m.input("b", "B")}
	m.run(b).gives(map[string]string{"out": "\nA"})
	b.Id.Job++
	m.run(b).gives(map[string]string{"out": "BA"})
}

func TestAStepRunsAgainAtOnceIfOurStopTimedItsReadOut(t *testing.T) {
	needCurl(t)
	m := newMachine(t, noStallCounts, longStopsCount)
	m.settings.LeaseS = 24
	reading := make(chan struct{})
	m.onSave = func(ctx context.Context) error {
		select {
		case <-reading:
			time.Sleep(5 * time.Second)
		case <-ctx.Done():
		}
		return nil
	}
	// The first time that the second step runs, it is stopped during a read, and then gives that up.
	b := shell(`if [ $2 = 1 ] && [ $(curl -s $1 | head -c 1) = A ]; then curl -s $1 | { head -c 1 >/dev/null; echo cue >&2; sleep 4; }; echo short; else echo whole; fi`, "{input}", "{slice}")
	b.Program.Stream, b.Program.Slices, b.Inputs = true, 2, []*api.Input{m.input("a", strings.Repeat("A", 30<<20))}
	m.runWith(b, Options{Stderr: local.WriterFunc(func(p []byte) (int, error) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.files[1] = "B" + m.files[1][1:]
		close(reading)
		return len(p), nil
	})}).gives(map[string]string{"stdout": "whole\nwhole\n"})
}

func TestAStepThatWasStoppedForLongStartsAgain(t *testing.T) {
	m := newMachine(t, longStopsCount)
	m.settings.LeaseS = 8
	var stored atomic.Bool
	m.onSave = func(context.Context) error {
		if !stored.Load() {
			time.Sleep(time.Second + 2*pace.LongStop)
		}
		stored.Store(true)
		return nil
	}
	// The second step has a timer of its own.
	b := shell(`[ $1 = 1 ] || exit 0; for i in $(seq 20); do t=$(date +%s%N); sleep 0.1; [ $(($(date +%s%N) - t)) -lt 1900000000 ] || echo timed out; done; echo done`, "{slice}")
	b.Program.Slices = 2
	m.run(b).gives(map[string]string{"stdout": "done\n"})
}
