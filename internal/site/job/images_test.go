package job

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/waittest"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/sandbox"
)

// A mover runs one of the programs in testdata/moved.py, which waits at a point of its choice until a gate is opened.
type mover struct {
	*machine
	b     *api.Binding
	shown string
}

func newMover(t *testing.T, program string) *mover {
	if _, err := os.Stat("/usr/bin/python3"); err != nil {
		t.Skip(err)
	}
	shown := waittest.QuietDir(t)
	must(t, cmp.Or(os.Chmod(shown, 0o755), os.WriteFile(shown+"/library", []byte("version 1"), 0o644)))
	m := &mover{machine: newImagingMachine(t, func(box *sandbox.Config, _ *Config) { box.Mounts = []string{shown} }, noStallCounts), shown: shown}
	text, err := os.ReadFile("testdata/moved.py")
	must(t, err)
	m.b = autoSaved(shell(`exec python3 moved.py "$@"`, program, shown))
	m.b.Bundle = m.bundle(map[string]string{"moved.py": string(text), "sent": "as it was", "gone": ""})
	return m
}

func newImagingMachine(t *testing.T, change ...func(*sandbox.Config, *Config)) *machine {
	m := newMachine(t, change...)
	if err := m.runner.cfg.Sandboxes.Saving(); err != nil {
		t.Skip(err)
	}
	return m
}

func autoSaved(b *api.Binding) *api.Binding {
	b.Program.AutoSave = true
	return b
}

// leave reclaims the program at its gate.
func (m *mover) leave() {
	m.t.Helper()
	o := m.reclaim(m.b, "ready", 30*time.Second)
	if o.GetOutcome() != api.Outcome_OUTCOME_RECLAIMED || len(m.saved) == 0 {
		m.t.Fatalf("%v %s, and no image: %s", o.GetOutcome(), o.GetReason(), o.GetUsage().GetDeclined())
	}
}

// goOn opens the gate and runs the next attempt, which must succeed, with its logs as if nothing had happened. It reports whether the program began again.
func (m *mover) goOn() (o outcome, begun bool) {
	m.t.Helper()
	must(m.t, os.WriteFile(m.shown+"/gate", nil, 0o644))
	var printed strings.Builder
	o = m.runWith(m.b, Options{Stdout: &printed})
	if o.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED || o.files["stdout"] != "begun\ndone\n" || o.files["stderr"] != "ready\n" {
		m.t.Fatalf("%v %s (%s)\n%s%s", o.GetOutcome(), o.GetReason(), o.GetUsage().GetRefused(), o.files["stdout"], o.files["stderr"])
	}
	return o, strings.Contains(printed.String(), "begun")
}

func (m *mover) resumes() outcome {
	m.t.Helper()
	o, begun := m.goOn()
	if begun || o.GetUsage().GetRefused() != "" {
		m.t.Fatal("it began again:", o.GetUsage().GetRefused())
	}
	return o
}

func (m *mover) beginsAgain(cause string) {
	m.t.Helper()
	if o, begun := m.goOn(); !begun || !strings.Contains(o.GetUsage().GetRefused(), cause) {
		m.t.Fatalf("began again: %v, for %q; want %q", begun, o.GetUsage().GetRefused(), cause)
	}
}

func TestAResumedProgramHasAllThatItHad(t *testing.T) {
	for _, program := range []string{"files", "family", "pools", "forks", "pinned", "cores", "edges", "waits", "handler", "library", "queued", "aside"} {
		t.Run(program, func(t *testing.T) {
			m := newMover(t, program)
			m.b.Needs.Resources.MemoryBytes = 200 << 20
			m.leave()
			if _, kept := m.resumes().files["sent"]; kept {
				t.Error("a sent file has become an output")
			}
		})
	}
}

func TestAProgramsFilesLookTheSameOnAnotherKindOfDisk(t *testing.T) {
	for _, program := range []string{"files", "listings"} {
		t.Run(program, func(t *testing.T) {
			m := newMover(t, program)
			m.leave()
			host, err := sandbox.New(sandbox.Config{Dir: waittest.QuietDir(t), Mounts: []string{m.shown}}) // which is tmpfs, where there is one
			must(t, err)
			defer host.Close()
			cfg := m.runner.cfg
			cfg.Sandboxes, cfg.Dir = host, t.TempDir()
			m.runner, err = NewRunner(cfg)
			must(t, err)
			defer m.runner.Close()
			m.resumes()
		})
	}
}

func TestAResumedProgramGoesOnWithItsStreams(t *testing.T) {
	for program, form := range map[string]api.StreamAs{"over_http": api.StreamAs_STREAM_AS_HTTP, "over_root": api.StreamAs_STREAM_AS_ROOT} {
		t.Run(program, func(t *testing.T) {
			m := newMover(t, program)
			m.b.Program.Command = append(m.b.Program.Command, "{input}")
			m.b.Program.Stream, m.b.Program.StreamAs, m.b.Inputs = true, form, []*api.Input{m.input("a", "0123456789")}
			m.leave()
			m.resumes()
		})
	}
}

func TestNoClockShowsTheTimeThatAProgramWasAway(t *testing.T) {
	m := newMover(t, "clocks")
	began := time.Now()
	m.leave()
	ran := time.Since(began)
	time.Sleep(3 * time.Second)
	began = time.Now()
	passed, err := strconv.ParseFloat(strings.TrimSpace(m.resumes().files["passed"]), 64)
	if ran += time.Since(began); err != nil || passed > ran.Seconds()+1 { // some count whole seconds
		t.Errorf("a clock went on by %v s (%v), and the attempts took %v", passed, err, ran)
	}
}

func TestAProgramBeginsAgainIfItsImageCannotBeResumedExactly(t *testing.T) {
	for cause, change := range map[string]func(*mover){
		"library is missing or differs": func(m *mover) { must(m.t, os.WriteFile(m.shown+"/library", []byte("version 2"), 0o644)) },
		"other arguments":               func(m *mover) { m.b.Program.Env = map[string]string{"SEED": "2"} },
		"last try":                      func(m *mover) { m.b.Tries = lastTry },
		"not traced":                    func(m *mover) { m.b.Program.Env = map[string]string{"TESS_TRACE": "0"} },
	} {
		t.Run(cause, func(t *testing.T) {
			m := newMover(t, "library")
			m.leave()
			change(m)
			m.beginsAgain(cause)
		})
	}
}

func TestAProgramThatFindsAClockWhichShowsTheGapBeginsAgain(t *testing.T) {
	for _, program := range []string{"unhidden", "limits"} {
		t.Run(program, func(t *testing.T) {
			m := newMover(t, program)
			m.leave()
			m.beginsAgain("cannot hide a pause")
		})
	}
}

func TestAProgramThatMayHaveLostItsHandlerToTheKeeperRunsWithoutOne(t *testing.T) {
	m := newMover(t, "crashes")
	m.leave()
	m.beginsAgain("in spite of its handler")
}

func TestAProgramWithStateThatIsNotOnTheListIsNotSavedAndGoesOn(t *testing.T) {
	for program, cause := range map[string]string{
		"network": "network socket", "watcher": "inotify", "spent": "only once", "overrun": "repeats", "threadtimer": "one thread", "segment": "System V", "reaper": "prctl 36",
		"limited": "processor time", "adjusted": "adjtimex", "terminal": "ptmx", "connected": "network connection",
		"partial": "only a part of", "locked": "only a mapping holds",
	} {
		t.Run(program, func(t *testing.T) {
			m := newMover(t, program)
			given := make(chan struct{})
			notice := Notice{Given: given, Deadline: func() time.Time { return time.Now().Add(time.Hour) }}
			a := m.runner.NewAttempt(m.b, Options{Notice: notice, Stderr: local.WriterFunc(func(p []byte) (int, error) {
				if strings.Contains(string(p), "ready") {
					close(given)
				}
				return len(p), nil
			})})
			go func() {
				for !strings.Contains(a.Usage().GetDeclined(), cause) && t.Context().Err() == nil {
					time.Sleep(10 * time.Millisecond)
				}
				_ = os.WriteFile(m.shown+"/gate", nil, 0o644) // or the program never ends
			}()
			o := m.finish(a)
			if o.gives(map[string]string{"stdout": "begun\ndone\n"}); m.saved != nil || t.Failed() {
				t.Errorf("declined for %q, and %d bytes were saved", o.GetUsage().GetDeclined(), len(m.saved))
			}
		})
	}
}

func TestAStepThatIsLeftOutAfterItsImageWasRefusedLeavesNoLog(t *testing.T) {
	m, b := newImagingMachine(t), autoSaved(shell(`echo "step $1"; [ $1 = 0 ] || exit 0; [ -z "$FAIL" ] || exit 1; echo ready >&2; sleep 600`, "{slice}"))
	b.Program.Slices, b.Program.KeepSteps, b.MaySkip = 2, true, 1
	m.reclaim(b, "ready", time.Minute)
	b.Program.Env, b.Tries = map[string]string{"FAIL": "1"}, lastTry
	m.run(b).gives(map[string]string{"stdout": "step 1\n"})
}

// A batch system may signal every process at once.
func TestAProgramIsSavedUnharmedAfterASignalToAllItsProcesses(t *testing.T) {
	m := newMover(t, "library")
	var a *Attempt
	given := make(chan struct{})
	a = m.runner.NewAttempt(m.b, Options{
		Notice: Notice{Given: given, Deadline: func() time.Time { return time.Now().Add(time.Hour) }},
		Stderr: local.WriterFunc(func(p []byte) (int, error) {
			if strings.Contains(string(p), "ready") {
				signalEach(processesOf(t, a), syscall.SIGTERM)
				close(given)
			}
			return len(p), nil
		}),
	})
	m.finish(a)
	m.b.Resume, m.b.Id.Attempt = []*api.Resume{{Attempt: 1}}, 2
	m.resumes()
}

func TestAJobThatCanNeverBeSavedSaysWhy(t *testing.T) {
	m, withGPU := newImagingMachine(t), autoSaved(shell("true"))
	withGPU.Needs.Resources.Gpus = 1
	if err := m.runner.NewAttempt(withGPU, Options{}).whyNoImages(); err == nil || !strings.Contains(err.Error(), "GPU") {
		t.Error("with a GPU:", err)
	}
	untraced := autoSaved(shell("echo done"))
	untraced.Program.Env = map[string]string{"TESS_TRACE": "0"}
	o := m.run(untraced)
	if o.gives(map[string]string{"stdout": "done\n"}); !strings.Contains(o.GetUsage().GetDeclined(), "not traced") {
		t.Error("untraced:", o.GetUsage().GetDeclined())
	}
}

func TestNoImageIsKeptOfARunThatHasMetAFault(t *testing.T) {
	m := newImagingMachine(t)
	b := autoSaved(shell(`sleep 600 & echo forked >&2; wait; echo ready >&2; sleep 600`))
	given := make(chan struct{})
	var a *Attempt
	a = m.runner.NewAttempt(b, Options{
		Notice: Notice{Given: given, Deadline: func() time.Time { return time.Now().Add(time.Hour) }},
		Stderr: local.WriterFunc(func(p []byte) (int, error) {
			if pids := processesOf(t, a); strings.Contains(string(p), "forked") {
				signalEach(pids[len(pids)-1:], syscall.SIGKILL)
			} else {
				close(given)
			}
			return len(p), nil
		}),
	})
	if o := m.finish(a); o.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED || m.saved != nil {
		t.Errorf("%v, and %d bytes were saved", o.GetOutcome(), len(m.saved))
	}
}

func TestAScriptGivesTheSameAfterReclaimsAtRandomMoments(t *testing.T) {
	const script = `for i in $(seq 8); do seq $((i * 9000)) | gzip | gunzip | tee -a all | sha256sum | tee -a out; done; sha256sum < all >> out; rm all`
	var want strings.Builder
	all := sha256.New()
	for i := 1; i <= 8; i++ {
		var lines []byte
		for n := 1; n <= i*9000; n++ {
			lines = fmt.Appendln(lines, n)
		}
		all.Write(lines)
		fmt.Fprintf(&want, "%x  -\n", sha256.Sum256(lines))
	}
	b := shell(script, "{slice}")
	b.Program.Slices, b.Program.KeepSteps = 2, true
	out := fmt.Sprintf("%s%x  -\n", &want, all.Sum(nil))
	newImagingMachine(t).hop(b).gives(map[string]string{"step-0/out": out, "step-1/out": out, "stdout": want.String() + want.String()})
}

func TestNoCallIsCutShortOrEndsEarlyWhereverAnImageIsTaken(t *testing.T) {
	program := filepath.Join(t.TempDir(), "restless")
	if said, err := exec.CommandContext(t.Context(), "/usr/bin/gcc", "-std=gnu2x", "-pthread", "-o", program, "testdata/restless.c").CombinedOutput(); errors.Is(err, fs.ErrNotExist) {
		t.Skip(err)
	} else if err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	code, err := os.ReadFile(program)
	must(t, err)
	m, b := newImagingMachine(t), shell("exec ./restless 250")
	b.Bundle = m.bundle(map[string]string{"restless": string(code)})
	m.hop(b).gives(map[string]string{"stdout": "ok\n"})
}

// hop runs a job that saves all the time. Each attempt is reclaimed at a random moment, with or without time for another save.
func (m *machine) hop(b *api.Binding) outcome {
	m.t.Helper()
	b.Program.AutoSave, b.Program.SaveEveryS = true, 0.03
	for random, resumed := rand.New(rand.NewPCG(7, 1)), 0; ; {
		o := m.interrupt(b, time.Duration(20+random.IntN(60))*time.Millisecond, random.IntN(2) == 0)
		if cause := o.GetUsage().GetRefused(); cause != "" {
			m.t.Fatal("it began again:", cause)
		} else if o.GetUsage().GetResumedS() > 0 {
			resumed++
		}
		if o.GetOutcome() == api.Outcome_OUTCOME_RECLAIMED && b.GetId().GetAttempt() < 1000 {
			continue
		}
		if resumed < 3 {
			m.t.Errorf("it was resumed only %d times", resumed)
		}
		return o
	}
}

// interrupt is reclaim, some time after the attempt's first save. With abrupt set there is no time for another.
func (m *machine) interrupt(b *api.Binding, after time.Duration, abrupt bool) outcome {
	given, deadline := make(chan struct{}), time.Now().Add(time.Hour)
	if abrupt {
		deadline = time.Now()
	}
	saves := 0
	m.onSave = func(context.Context) error {
		if saves++; saves == min(int(b.GetId().GetAttempt()), 2) { // the first of a later attempt is a copy of what it has loaded
			time.AfterFunc(after, func() { close(given) })
		}
		return nil
	}
	o := m.runWith(b, Options{Notice: Notice{Given: given, Deadline: func() time.Time { return deadline }}})
	b.Resume = append(b.Resume, &api.Resume{Attempt: b.GetId().GetAttempt()})
	b.Id.Attempt++
	return o
}
