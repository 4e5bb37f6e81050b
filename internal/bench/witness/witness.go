// Package witness is the other end of the job program's socket. It tells each
// job what to do, and records what the jobs on this machine really did.
package witness

import (
	"bufio"
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.org/tess/internal/bench/history"
	"example.org/tess/internal/bench/job"
	"example.org/tess/internal/bench/proc"
	"example.org/tess/internal/bench/scenario"
)

// shortS is the length below which a stall or a gap in computing is left out of the plot. Totals are exact.
const shortS = 0.03

// A Witness listens to one machine's jobs.
type Witness struct {
	Register Register // of the replay, unless ClaimAt names another
	claim    func(crash string) bool

	scenario *scenario.Scenario
	jobs     map[scenario.Label]*scenario.Job
	archive  *scenario.Archive
	log      *history.Writer
	listener net.Listener
	running  atomic.Int64
	serving  sync.WaitGroup

	mu       sync.Mutex
	attempts map[string]*history.Execution
	unlogged map[string]bool
	paces    map[int]float64 // by the process id of a pilot
}

// Listen serves the socket until Close. Time 0 must be set before a job calls.
func Listen(ctx context.Context, socket string, s *scenario.Scenario, log *history.Writer) (*Witness, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "unix", socket)
	if err != nil {
		return nil, err
	}
	w := &Witness{
		scenario: s, jobs: map[scenario.Label]*scenario.Job{}, archive: s.Archive(), log: log, listener: listener,
		attempts: map[string]*history.Execution{}, unlogged: map[string]bool{}, paces: map[int]float64{},
	}
	w.claim = w.Register.claim
	for i := range s.Jobs {
		w.jobs[s.Jobs[i].Name] = &s.Jobs[i]
	}
	w.serving.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			w.serving.Go(func() { w.serve(conn) })
		}
	})
	return w, nil
}

// Running is the number of job programs that are alive.
func (w *Witness) Running() int { return int(w.running.Load()) }

// Close waits for the programs to have ended, and records the attempts that were cut short.
// It fails if some program is still alive after wait.
func (w *Witness) Close(wait time.Duration) (err error) {
	_ = w.listener.Close()
	ended := make(chan struct{})
	go func() { w.serving.Wait(); close(ended) }()
	select {
	case <-ended:
	case <-time.After(wait):
		err = fmt.Errorf("%d job processes outlived their pilots", w.Running())
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, attempt := range slices.Sorted(maps.Keys(w.unlogged)) {
		w.record(w.attempts[attempt])
	}
	return err
}

func (w *Witness) brief(j *scenario.Job) job.Brief {
	b := job.Brief{Compute: scenario.Seconds(j.ComputeS), Fails: j.Tag == scenario.TagFails, OutputBytes: int(w.scenario.Output(j)), Inputs: len(j.Inputs)}
	if j.Checkpoints {
		b.CheckpointBytes = max(1, int(w.scenario.CheckpointBytes))
	}
	for i, name := range j.Inputs {
		w.addReads(&b, j, i, w.archive.File(name), w.archive.Reads(j, w.archive.File(name)))
	}
	return b
}

// addReads has a job read some of the content of a file, which is one of its program's inputs.
func (w *Witness) addReads(b *job.Brief, j *scenario.Job, input int, f *scenario.File, ranges []scenario.Range) {
	b.Spans = append(b.Spans, spans(input, w.archive.Placed(f, ranges))...)
	b.Openings = append(b.Openings, spans(input, w.archive.Opening(j, f))...)
}

func spans(input int, ranges []scenario.Range) (spans []job.Span) {
	for _, r := range ranges {
		spans = append(spans, job.Span{Input: input, Offset: r.Offset, Length: r.Length})
	}
	return spans
}

// SetPace says that the programs below a pilot's process compute at that pace.
func (w *Witness) SetPace(pid int, pace float64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.paces[pid] = pace
}

// paceOf returns that of the machine whose program has called, or 0 if none has been set.
func (w *Witness) paceOf(conn *net.UnixConn) float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	raw, err := conn.SyscallConn()
	if err != nil || len(w.paces) == 0 {
		return 0
	}
	var pid int
	_ = raw.Control(func(fd uintptr) {
		if peer, err := syscall.GetsockoptUcred(int(fd), syscall.SOL_SOCKET, syscall.SO_PEERCRED); err == nil {
			pid = int(peer.Pid)
		}
	})
	for pid > 1 && w.paces[pid] == 0 {
		pid = proc.Parent(pid)
	}
	return w.paces[pid]
}

type message struct {
	what, detail string
	atS, sleptS  float64
}

func nanoseconds(text string) float64 {
	ns, _ := strconv.ParseInt(text, 10, 64)
	return time.Duration(ns).Seconds()
}

// serve follows one run of the program, from its start to its exit or death.
func (w *Witness) serve(conn net.Conn) {
	defer conn.Close()
	w.running.Add(1)
	defer w.running.Add(-1)
	gauge, err := job.ReceiveGauge(conn.(*net.UnixConn))
	if err != nil { // it was killed as it started
		return
	}
	defer gauge.Close()
	lines := bufio.NewScanner(conn)
	next := func() (m message, ok bool) {
		if ok = lines.Scan(); ok {
			var slept string
			m.what, slept, _ = strings.Cut(lines.Text(), " ")
			slept, m.detail, _ = strings.Cut(slept, " ")
			m.sleptS = nanoseconds(slept)
		}
		m.atS = w.log.Seconds(time.Now())
		return m, ok
	}
	last, _ := next()
	run, brief, crashes := w.greet(last)
	if run == nil {
		return
	}
	run.Pace = w.paceOf(conn.(*net.UnixConn))
	brief.Pace = run.Pace
	_, _ = fmt.Fprintln(conn, brief)
	for alive := true; alive; {
		var m message
		m, alive = next()
		if !alive {
			m.sleptS = last.sleptS
			if last.what == job.Work { // it was killed in its sleep
				m.sleptS = max(last.sleptS, min(last.sleptS+run.Computes(m.atS)-run.Computes(last.atS), nanoseconds(last.detail)-run.Computes(gauge.Left().Seconds())))
			}
		}
		if m.what == job.Part {
			run.Parts = append(run.Parts, w.part(w.jobs[run.Job], m.detail))
		}
		if m.what == job.Due && len(crashes) > 0 {
			answer := firstOf(crashes[1:])
			if run.Crashed = w.claim(crashes[0].name); run.Crashed {
				answer = job.CrashNow
			}
			crashes = crashes[1:]
			_, _ = fmt.Fprintln(conn, int64(answer))
		}
		account(run, last, m)
		last = m
	}
	if run.Step != nil {
		w.log.Add(history.Entry{Execution: run})
	} else {
		w.merge(run)
	}
}

// account adds the time between two messages to the run.
func account(run *history.Execution, last, m message) {
	run.ToS, run.ReachedS = m.atS, m.sleptS
	if slept := m.sleptS - last.sleptS; slept > 0 {
		run.SleptS += slept
		run.Busy = append(run.Busy, scenario.Span{From: last.atS, To: last.atS + slept/run.Computes(1)})
	}
	if took := m.atS - last.atS; last.what == job.Read {
		run.ReadingS += took
		if took > shortS {
			run.Stalls = append(run.Stalls, scenario.Span{From: last.atS, To: m.atS})
		}
	}
	switch {
	case m.what == job.Saved, m.what == job.Done && m.detail == "":
		run.Saves++
	case m.what == job.Done:
		run.Results = append(run.Results, m.detail)
	case m.what == job.Fail:
		run.Failure = m.detail
	}
}

func (w *Witness) merge(run *history.Execution) {
	w.mu.Lock()
	defer w.mu.Unlock()
	e := w.attempts[run.Attempt]
	if e == nil {
		e, w.attempts[run.Attempt] = run, run
	} else {
		e.FromS, e.ToS = min(e.FromS, run.FromS), max(e.ToS, run.ToS)
		e.ResumedS, e.ReachedS = min(e.ResumedS, run.ResumedS), max(e.ReachedS, run.ReachedS)
		e.SleptS, e.ReadingS, e.Saves = e.SleptS+run.SleptS, e.ReadingS+run.ReadingS, e.Saves+run.Saves
		e.Busy, e.Stalls, e.Results = append(e.Busy, run.Busy...), append(e.Stalls, run.Stalls...), append(e.Results, run.Results...)
		e.Failure, e.Crashed = run.Failure, e.Crashed || run.Crashed
	}
	w.unlogged[e.Attempt] = true
	if len(run.Results) > 0 { // written now, in case this machine does not live to Close
		w.record(e)
	}
}

func (w *Witness) record(e *history.Execution) {
	var busy []scenario.Span
	for _, s := range scenario.Union(e.Busy) {
		if k := len(busy) - 1; k >= 0 && s.From-busy[k].To < shortS {
			busy[k].To = s.To
		} else {
			busy = append(busy, s)
		}
	}
	e.Busy = busy
	delete(w.unlogged, e.Attempt)
	w.log.Add(history.Entry{Execution: e})
}
