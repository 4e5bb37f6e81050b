package job

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/pace"
	"example.org/tess/internal/site/stream"
)

// holdUp is a stall that holds a response up.
const holdUp = 600 * time.Millisecond

// cold is a source that holds up a read of an input until it has been warmed. Its reader then gets 2 MB, with a stall in them.
type cold struct {
	*machine
	warmed sync.Map
	met    atomic.Bool // the program's last start has read a cold input
}

func (c *cold) Copy(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	if w == io.Discard {
		c.warmed.Store(in, true)
	}
	_, warm := c.warmed.Load(in)
	if w != io.Discard && (!warm || in.GetFile().GetPath() == "0") {
		c.met.Store(!warm)
	}
	if warm {
		return c.machine.Copy(ctx, w, in, offset, length)
	}
	for _, stall := range []time.Duration{0, holdUp} {
		time.Sleep(stall)
		if err := c.machine.Copy(ctx, w, in, offset, 1<<20); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return ctx.Err()
}

func TestAJobMayReadTheStartOfManyColdFiles(t *testing.T) {
	needCurl(t)
	m := newMachine(t)
	source := &cold{machine: m}
	m.runner.cfg.Source = source
	// curl would not notice that head has gone until it got more, so it is killed.
	b := shell(`for u; do mkfifo p; curl -s "$u" >p & head -c 1500000 <p | wc -c; kill $!; wait; rm p; done`, "{inputs}")
	b.Program.Stream = true
	for i := range 8 {
		b.Inputs = append(b.Inputs, m.input(fmt.Sprint(i), strings.Repeat("A", 3<<20)))
	}
	// A starved machine holds up warm reads too, which rightly ends an attempt. No cold read may,
	// and one attempt must get through with every file cold at its start.
	o := m.run(b)
	for end := time.Now().Add(2 * time.Minute); strings.Contains(o.GetReason(), stream.ErrGaveUp.Error()) && !source.met.Load() && time.Now().Before(end); {
		source.warmed.Clear()
		o = m.run(b)
	}
	o.gives(map[string]string{"stdout": strings.Repeat("1500000\n", 8)})
}

// hiccuping is a source that holds up its first read.
type hiccuping struct {
	*machine
	once sync.Once
}

func (h *hiccuping) Copy(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	h.once.Do(func() { time.Sleep(holdUp) })
	return h.machine.Copy(ctx, w, in, offset, length)
}

func TestAProgramWhoseSaveWasSpoiltIsAskedSooner(t *testing.T) {
	needCurl(t)
	m := newMachine(t)
	m.runner.cfg.Source = &hiccuping{machine: m}
	a := m.runner.NewAttempt(leavingARead(m, 6), Options{})
	defer a.Close()
	report, _ := a.Run(t.Context())
	// The position of a save is a ceiling that no delay of the machine's can raise.
	if at := a.saver.Stored(); report.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED || at == 0 || at >= 5*time.Second {
		t.Errorf("it saved after %v, and ended with %v", at, report)
	}
}

// leavingARead is a job that listens once its read has begun, and leaves the read in order to save. It ends when it has a save.
func leavingARead(m *machine, every float64) *api.Binding {
	m.runner.cfg.StartTime = time.Minute
	b := saving(`if [ -e ckpt/n ]; then echo >out; exit; fi
mkfifo p; curl -s $1 >p & exec 3<p; head -c 1 <&3 >/dev/null; trap 'echo >ckpt/n; exit 85' TERM; wait`, every)
	b.Program.Command, b.Program.Stream = append(b.Program.Command, "{input}"), true
	b.Inputs = []*api.Input{m.input("a", strings.Repeat("A", 30<<20))}
	return b
}

func TestAProgramThatWasStoppedForLongStartsAgainFromItsSave(t *testing.T) {
	// It has a timer of its own.
	const loop = `n=$(cat ckpt/n 2>/dev/null || echo 0)
t=$(date +%s); while [ $n -lt 30 ]; do sleep 0.05; n=$((n+1)); u=$t; t=$(date +%s); [ $((t-u)) -lt 3 ] || n=99; done; echo $n >out`
	for name, b := range map[string]*api.Binding{
		"exits": saving(`trap 'echo $n >ckpt/n; exit 85' TERM; `+loop, 1),
		"live":  savingLive(`trap 'echo $n >new; mv new ckpt/n' USR1; ` + loop),
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, longStopsCount)
			var stored atomic.Bool
			m.onSave = func(context.Context) error {
				if !stored.Swap(true) {
					time.Sleep(4 * pace.LongStop)
				}
				return nil
			}
			m.run(b).gives(map[string]string{"out": "30\n"})
		})
	}
}

func TestASlowStarterWithSlowSavesGetsAnIntervalOfWorkFromEachStart(t *testing.T) {
	m := newMachine(t, longStopsCount)
	m.onSave = func(context.Context) error { time.Sleep(3 * pace.LongStop / 2); return nil }
	// It answers only once it has started, after its first event.
	b := savingLive(`trap 'asked=1' USR1; n=$(cat ckpt/n 2>/dev/null || echo 0); sleep 1.5
while [ $n -lt 200 ]; do n=$((n+1)); [ -z "$asked" ] || { asked=; echo $n >new; mv new ckpt/n; sleep 5; }; done; echo $n >out`)
	b.Program.SaveEveryS = 1
	m.run(b).gives(map[string]string{"out": "200\n"})
}

func TestAProgramThatStartsAgainAfterEachSaveHasItsStartTimed(t *testing.T) {
	m := newMachine(t, longStopsCount)
	b := savingLive(`n=$(cat ckpt/n || echo 0); [ $n != 3 ] || { echo $n >out; exit; }
trap 'echo $((n+1)) >new; mv new ckpt/n' USR1; while :; do sleep 600 & wait; done`)
	b.Program.SaveEveryS = 2
	// However early a save is asked for, the program has long been stopped when it is stored.
	m.onSave = func(context.Context) error { time.Sleep(2*time.Second + 2*pace.LongStop); return nil }
	a := m.runner.NewAttempt(b, Options{})
	m.finish(a).gives(map[string]string{"out": "3\n"})
	if a.pace.Barren <= pace.BarrenRuns && a.pace.Startup == 0 { // on a busy machine, a late answer may have timed it first
		t.Errorf("after %d restarts its start has not been timed", a.pace.Barren)
	}
}

// Until it has read its state, a program may answer with a wrong one, or end.
func TestNothingIsKeptOfARunThatTimesTheStart(t *testing.T) {
	for name, answer := range map[string]string{"unready": `echo 100 >new; mv new ckpt/n`, "ending": `echo 100 >out; exit`} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			b := savingLive(`[ -e ckpt/n ] || { trap 'echo 2 >ckpt/n; exit 85' TERM; echo cue >&2; sleep 600 & wait; }
[ ! -e ../in/timed ] || { cat ckpt/n >>out; exit; }
echo >&2; until [ -e ../in/timed ]; do sleep 0.01; done; trap '` + answer + `' USR1; while :; do sleep 600 & wait; done`)
			b.Program.SaveEveryS = 3600
			m.reclaim(b, "cue", time.Minute).ends(api.Outcome_OUTCOME_RECLAIMED, "")
			m.finish(timingItsStart(m, b)).gives(map[string]string{"out": "2\n"})
		})
	}
}

// timingItsStart is an attempt whose next run is only for timing. The file ../in/timed appears once the program has written to stderr.
func timingItsStart(m *machine, b *api.Binding) (a *Attempt) {
	a = m.runner.NewAttempt(b, Options{Stderr: local.WriterFunc(func(p []byte) (int, error) {
		return len(p), os.WriteFile(a.box.Inputs()+"/timed", nil, 0o644)
	})})
	a.pace.Barren = pace.BarrenRuns
	return a
}

func TestAStartThatEndsJustAfterAnIntervalIsTimedToo(t *testing.T) {
	m := newMachine(t)
	b := savingLive(`[ ! -e ../in/timed ] || { echo >out; exit; }
trap : USR1; echo >&2; sleep 8.2; echo >new; mv new ckpt/n; sleep 600`)
	b.Program.SaveEveryS = 8
	a := timingItsStart(m, b)
	if m.finish(a).gives(map[string]string{"out": "\n"}); a.pace.Startup < 4*time.Second {
		t.Errorf("its start is taken to last %s", a.pace.Startup)
	}
}

// sluggish is a source that holds up every read.
type sluggish struct{ *machine }

func (s sluggish) Copy(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	if w == io.Discard {
		return nil
	}
	time.Sleep(holdUp)
	return s.machine.Copy(ctx, w, in, offset, length)
}

func TestAProgramSavesThoughEveryReadIsHeldUp(t *testing.T) {
	needCurl(t)
	m := newMachine(t)
	m.runner.cfg.Source = sluggish{m}
	b := leavingARead(m, 0.1)
	b.Needs = &api.Needs{TimeS: 1} // it never ends without a save
	o := m.run(b)
	unsaved := o.GetOutcome() == api.Outcome_OUTCOME_OUT_OF_TIME && o.GetUsage().GetUnsaved() == errSavesLost.Error() && m.saved == nil
	bugtest.Shows(t, unsaved, "1130: every save is lost", o.Report)
}

func TestAJobEndsThoughEverySaveIsLostToARead(t *testing.T) {
	needCurl(t)
	m := newMachine(t)
	m.runner.cfg.Source = sluggish{m}
	b := leavingARead(m, 0.1)
	b.Program.Command[2] = `mkfifo p; curl -s $1 >p & exec 3<p; head -c 1 <&3 >/dev/null
trap 'echo >ckpt/n; exit 85' TERM; sleep 1 & wait $!; tail -c 1 <&3 >out & wait $!`
	m.run(b).gives(map[string]string{"out": "A"})
}
