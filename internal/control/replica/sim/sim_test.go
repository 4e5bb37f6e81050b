package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/replica/core"
	"example.org/tess/internal/control/replica/disk"
	"example.org/tess/internal/platform/seedtest"
)

// play starts the members, runs a story, lets the group recover, and returns the first violation.
func (w *world) play(story func()) (problem string) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case violation:
			problem = fmt.Sprintf("at %v: %s", w.now, p)
		default:
			problem = fmt.Sprintf("at %v: panic: %v\n%s", w.now, p, debug.Stack())
		}
		for _, m := range w.machines() {
			if m.life != nil {
				_ = m.life.disk.Close() // a panic may have left it in use
			}
		}
	}()
	w.members[0].found()
	for _, m := range w.members {
		m.start()
	}
	story()
	w.checkHistory()
	w.endFaults()
	w.runFor(9 * time.Second) // until every pause and held message is over
	w.awaitWhole()
	for key := range w.tasks {
		if w.ask(request{kind: read, key: key}) == nil {
			violate("a read got no answer after the faults had ended")
		}
	}
	w.checkHistory()
	w.checkStates()
	return ""
}

func (w *world) awaitWhole() {
	if w.runUntil(30*time.Second, w.whole) {
		return
	}
	var statuses strings.Builder
	for _, m := range w.members {
		fmt.Fprintf(&statuses, "\n%s: %+v", m.name, m.life.core.Status())
	}
	violate("the group did not recover:%s", &statuses)
}

// ask sends one request to the leader, and returns the answer if one came.
func (w *world) ask(r request) any {
	if w.leader() == nil && !w.runUntil(10*time.Second, func() bool { return w.leader() != nil }) {
		return nil
	}
	done := false
	w.leader().life.call(r, func() { done = true })
	w.runUntil(time.Minute, func() bool { return done })
	if answer := w.history[len(w.history)-1].Output; answer != (refused{}) {
		return answer
	}
	return nil
}

// checkStates demands that all members hold the same bytes, and a bounded log.
func (w *world) checkStates() {
	w.runFor(time.Second)
	var first []byte
	for _, m := range w.members {
		var state bytes.Buffer
		snapshot := m.life.disk.Snapshot()
		must(disk.Export(snapshot, &state))
		must(snapshot.Close())
		if first == nil {
			first = state.Bytes()
		}
		if !bytes.Equal(first, state.Bytes()) {
			violate("%s ended with another state than m0", m.name)
		}
		if size := m.life.core.Status().LogBytes; size > 16*w.keepLog {
			violate("%s keeps %d bytes of log, over 16 times %d", m.name, size, w.keepLog)
		}
	}
	w.trace.Write(first)
}

func simulate(seed uint64, noRecovery bool) (*world, string) {
	w := newWorld(seed, 3+2*int(seed%2), noRecovery)
	return w, w.play(func() {
		if w.chance(0.8) { // otherwise the faults hit a group that is still growing
			w.awaitWhole()
		}
		w.injectFaults()
		for range 4 {
			w.runClient()
		}
		w.runFor(40 * time.Second)
	})
}

func simulateSound(seed uint64) (*world, string) { return simulate(seed, false) }

// eachRun simulates the seeds in TESS_SIM_SEEDS, or the first few, and reports to judge one at a time.
func eachRun(t *testing.T, seeds uint64, run func(seed uint64) (*world, string), judge func(seed uint64, w *world, problem string)) {
	from, to, _ := strings.Cut(cmp.Or(os.Getenv("TESS_SIM_SEEDS"), fmt.Sprint("1-", seedtest.Count(seeds))), "-")
	first, err1 := strconv.ParseUint(from, 10, 64)
	last, err2 := strconv.ParseUint(cmp.Or(to, from), 10, 64)
	if err1 != nil || err2 != nil {
		t.Fatal("TESS_SIM_SEEDS must be a seed or a range, such as 1-5000")
	}
	var mu sync.Mutex
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed <= last; seed++ {
		runs.Go(func() error {
			w, problem := run(seed)
			mu.Lock()
			defer mu.Unlock()
			judge(seed, w, problem)
			return nil
		})
	}
	_ = runs.Wait() // none fails
}

func TestSeeds(t *testing.T) {
	total := map[string]int{}
	eachRun(t, 60, simulateSound, func(seed uint64, w *world, problem string) {
		if problem != "" {
			t.Errorf("seed %d: %s", seed, problem)
		}
		for what, n := range w.tally {
			total[what] += n
		}
		total["terms with a leader"] += len(w.leaders)
	})
	t.Log(total)
}

func TestASeedReplaysExactly(t *testing.T) {
	eachRun(t, 6, simulateSound, func(seed uint64, w *world, _ string) {
		if again, _ := simulate(seed, false); again.trace.Sum64() != w.trace.Sum64() {
			t.Errorf("seed %d ran differently the second time", seed)
		}
	})
}

func TestRandomFaultsFindTheLossWithoutTheGate(t *testing.T) {
	for seed := uint64(1); seed <= 60; seed++ {
		if _, problem := simulate(seed, true); strings.Contains(problem, notLinearizable) {
			t.Logf("seed %d gives clients wrong answers", seed)
			return
		}
	}
	t.Error("the simulation did not notice that recovery was off")
}

// An entry is on two of three members. One returns without it, and the other is down.
func TestEntryOnTwoOfThreeSurvivesAnOldDisk(t *testing.T) {
	for _, noRecovery := range []bool{false, true} {
		w := newWorld(1, 3, noRecovery)
		problem := w.play(func() {
			w.awaitWhole()
			w.runFor(time.Second)
			holder := w.leader()
			forgetful, absent := w.members[(holder.number+1)%3], w.members[(holder.number+2)%3]
			image := forgetful.fs.CrashClone(vfs.CrashCloneCfg{})
			absent.stop(true)
			w.tasks = []uint64{0}
			if w.ask(request{kind: submit}) == nil {
				violate("two of three did not commit")
			}
			holder.stop(false)
			forgetful.replaceDisk(image)
			forgetful.start()
			absent.start()
			w.ask(request{kind: read})
		})
		if noRecovery && !strings.Contains(problem, notLinearizable) || !noRecovery && problem != "" {
			t.Errorf("with recovery off: %v; the simulation found: %q", noRecovery, problem)
		}
	}
}

// A leader sleeps through an election. Its successor returns with a disk from before that election,
// and must not give the sleeper a quorum for reads or writes.
func TestOldDiskDoesNotReviveADeposedLeader(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(seed, 3, false)
		problem := w.play(func() {
			w.awaitWhole()
			w.runFor(time.Second)
			sleeper, images := w.leader(), map[*member]*vfs.MemFS{}
			for _, m := range w.members {
				images[m] = m.fs.CrashClone(vfs.CrashCloneCfg{})
				w.sever(m.number, sleeper.number, 4*time.Second)
			}
			sleeper.life.pausedUntil, w.tasks = w.now+5*time.Second, []uint64{0, 0}
			w.runFor(4 * time.Second)
			successor := w.leader()
			if successor == sleeper || w.ask(request{kind: submit}) == nil {
				violate("the other two did not commit")
			}
			third := 3 - sleeper.number - successor.number
			w.sever(third, sleeper.number, time.Hour)
			w.sever(sleeper.number, third, time.Hour)
			successor.replaceDisk(images[successor])
			successor.start()
			sleeper.life.call(request{kind: read}, func() {})
			sleeper.life.call(request{kind: submit, key: 1}, func() {})
			w.runFor(3 * time.Second)
		})
		if problem != "" {
			t.Errorf("seed %d: %s", seed, problem)
		}
	}
}

// The first member's disk, copied before the others joined, says that it is a quorum by itself.
func TestDiskFromBeforeTheGroupGrewIsDiscarded(t *testing.T) {
	w := newWorld(1, 3, false)
	first := w.members[0]
	problem := w.play(func() {
		image := first.fs.CrashClone(vfs.CrashCloneCfg{})
		w.awaitWhole()
		w.tasks = []uint64{0}
		w.ask(request{kind: submit})
		first.replaceDisk(image)
		first.start()
		w.ask(request{kind: read})
	})
	if problem != "" {
		t.Error(problem)
	}
}

// With two voters, as while a third joins, the loss of one disk leaves nobody to admit its successor.
func TestEmptyDiskTakesItsSeatWhenHalfTheVotersRemain(t *testing.T) {
	w := newWorld(1, 2, false)
	problem := w.play(func() {
		w.awaitWhole()
		w.tasks = []uint64{0}
		w.ask(request{kind: submit})
		w.leader().replaceDisk(vfs.NewCrashableMem())
	})
	if problem != "" {
		t.Error(problem)
	}
}

func TestMemberWithMuchToApplyLetsAnotherLead(t *testing.T) {
	stale := &queue.Op{Report: &api.Report{Reason: strings.Repeat("x", 1<<20)}}
	data, err := queue.EncodeBatch([]*queue.Op{stale}, nil)
	must(err)
	for seed := range uint64(6) {
		w := newWorld(seed, 3, false)
		w.keepLog = 64 << 20
		problem := w.play(func() {
			w.awaitWhole()
			old := w.leader()
			slow := w.members[(old.number+1)%3]
			slow.backlog = 8 * time.Second
			for range 10 {
				old.life.do(func() {
					old.life.core.Propose(core.Proposal{Command: &core.Command{Tag: queue.Tag, Data: data}, Done: func(_ any, err error) { must(err) }})
				})
			}
			w.runFor(time.Second)
			slow.backlog = 0
			if seed%2 == 0 {
				old.handOver()
			} else {
				old.stop(true)
			}
			if !w.runUntil(2*time.Second, func() bool { return w.leader() != nil && w.leader() != old }) {
				violate("no new leader")
			}
		})
		if problem != "" {
			t.Errorf("seed %d: %s", seed, problem)
		}
	}
}

func TestOneWrongClockDoesNotMoveTheLogsTime(t *testing.T) {
	for _, skew := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		w := newWorld(1, 3, false)
		problem := w.play(func() {
			w.awaitWhole()
			w.runFor(time.Minute)
			leader := w.leader()
			leader.skew, w.tasks = skew, []uint64{0}
			w.ask(request{kind: submit})
			if off := leader.clock().Add(-skew).Sub(time.Unix(0, leader.life.lastNow)); off.Abs() > time.Second {
				violate("the command was stamped %v before the true time", off)
			}
			if off := leader.clock().Add(-skew).Sub(leader.life.core.Now()); off.Abs() > time.Second {
				violate("sessions would be dated %v before the true time", off)
			}
		})
		if problem != "" {
			t.Errorf("leader's clock off by %v: %s", skew, problem)
		}
	}
}

// However the leader is lost, commits resume within two and a half election timeouts.
func TestCommitsResumeAfterLosingTheLeader(t *testing.T) {
	others := func(m *member, cut func(other int)) {
		for other := range m.members {
			cut(other)
		}
	}
	for name, fault := range map[string]func(*member){
		"killed":      func(m *member) { m.stop(true) },
		"power cut":   func(m *member) { m.stop(false) },
		"cannot send": func(m *member) { others(m, func(o int) { m.sever(m.number, o, time.Hour) }) },
		"cannot hear": func(m *member) { others(m, func(o int) { m.sever(o, m.number, time.Hour) }) },
	} {
		for seed := range uint64(10) {
			w := newWorld(seed, 3+2*int(seed%2), false)
			problem := w.play(func() {
				w.awaitWhole()
				old := w.leader()
				fault(old)
				if !w.runUntil(2500*time.Millisecond, func() bool { return w.leader() != nil && w.leader() != old }) {
					violate("no new leader")
				}
			})
			if problem != "" {
				t.Errorf("%s, seed %d: %s", name, seed, problem)
			}
		}
	}
}
