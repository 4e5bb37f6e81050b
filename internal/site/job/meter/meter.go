// Package meter measures an attempt, and is the way by which it reads from the grid: it counts bytes and waits, and ends a read that starves.
package meter

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
)

// Meter measures an attempt. It is safe for concurrent use.
type Meter struct {
	source stream.Source
	start  time.Time
	// yieldAfter is the least time for which a read waits; 0 is for ever.
	yieldAfter time.Duration

	mu                sync.Mutex
	waiters           int
	waitingAt         time.Time
	waited            time.Duration
	changed           time.Time     // when a wait last began or ended
	cpu               time.Duration // of the runs that have ended
	running           time.Duration // and of the one under way
	peakMemory        int64
	read, kept        int64
	missed            int64
	saves             uint32
	serial            uint64
	saveBytes         int64
	saved             time.Duration
	advanced          bool // a save holds progress of this attempt's own
	unsaved           string
	tooLarge          bool   // is the cause of that
	needs             string // see api.Usage, as for the next three
	resumed           time.Duration
	refused, declined string
	// workedAtSave is how long the attempt had run, less its stalls, at its last save.
	workedAtSave time.Duration
	// The same when its first program began, and when its last ended.
	workedAtFirst, workedAtLast time.Duration

	Abandoned abandoned
}

// New begins to measure. A read gives up after yieldAfter at the soonest, or with 0 never.
func New(source stream.Source, yieldAfter time.Duration) *Meter {
	return &Meter{source: source, start: time.Now(), yieldAfter: yieldAfter}
}

// Usage is what the attempt has used so far.
func (m *Meter) Usage() *api.Usage {
	stalled := m.Stalled()
	m.mu.Lock()
	defer m.mu.Unlock()
	return &api.Usage{
		WallS: time.Since(m.start).Seconds(), CpuS: (m.cpu + m.running).Seconds(), StalledS: stalled.Seconds(), PeakMemoryBytes: m.peakMemory,
		ReadBytes: m.read, KeptBytes: m.kept, MissedBytes: m.missed, Saves: m.saves, SavedS: m.saved.Seconds(), SaveBytes: m.saveBytes,
		Unsaved: m.unsaved, SaveSerial: m.serial, SaveTooLarge: m.tooLarge,
		SaveNeeds: m.needs, ResumedS: m.resumed.Seconds(), Refused: m.refused, Declined: m.declined,
	}
}

// Stall counts the time until the returned function is called as spent waiting
// for data. Waits that overlap count once.
func (m *Meter) Stall() (end func()) {
	m.wait(+1)
	return func() { m.wait(-1) }
}

func (m *Meter) wait(change int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if m.waiters > 0 {
		m.waited += now.Sub(m.waitingAt)
	}
	m.waiters, m.waitingAt = m.waiters+change, now
	if change != 0 {
		m.changed = now
	}
}

// Starved is how long the job has waited without getting a byte.
func (m *Meter) Starved() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.waiters == 0 {
		return 0
	}
	return time.Since(m.changed)
}

// Stalled is how long it has waited for data in all.
func (m *Meter) Stalled() time.Duration {
	m.wait(0)
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.waited
}

func (m *Meter) worked() time.Duration {
	stalled := m.Stalled()
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(m.start) - stalled
}

// Begins says that a program is about to run.
func (m *Meter) Begins() {
	worked := m.worked()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.workedAtFirst = cmp.Or(m.workedAtFirst, worked)
}

// Setup is the time that the attempt has spent before its first program and since its last, without waits for data.
func (m *Meter) Setup() time.Duration {
	worked := m.worked()
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.workedAtFirst + worked - m.workedAtLast
}

// Runs takes what the program that is running has used so far.
func (m *Meter) Runs(cpu time.Duration, memory int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.running, m.peakMemory = cpu, max(m.peakMemory, memory)
}

// Ran takes what a program that has ended used.
func (m *Meter) Ran(result sandbox.Result) {
	worked := m.worked()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.cpu, m.running, m.workedAtLast = m.cpu+result.CPU, 0, worked
	m.peakMemory = max(m.peakMemory, result.PeakMemory)
}

// NoteSave records that so much run time, with a state of so many bytes, is safe: in a save that this attempt has stored or else in the one that it loaded.
func (m *Meter) NoteSave(ran time.Duration, bytes int64, stored, advanced bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if stored {
		m.saves++
		m.workedAtSave = time.Since(m.start) - m.waited
		m.advanced = m.advanced || advanced
	}
	m.saved, m.saveBytes = ran, bytes
}

// NoteNeeds records the tag that a machine needs to go on from the newest save, if any.
func (m *Meter) NoteNeeds(tag string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.needs = tag
}

// NoteResumed records that the attempt has loaded a save of so much run time.
func (m *Meter) NoteResumed(ran time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.resumed = ran
}

// NoteRefused records why the image in that save could not be resumed. Only the run time of its finished steps is then kept.
func (m *Meter) NoteRefused(cause string, kept time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.refused, m.resumed = fault.Brief(cause), kept
}

// NoteDeclined records why no image could be taken just now, or with "" that one has been.
func (m *Meter) NoteDeclined(cause string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.declined = fault.Brief(cause)
}

// NoteSerial records the number of a stored save of the attempt's own, which the next will look for.
func (m *Meter) NoteSerial(serial uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.serial = serial
}

// NoteUnsaved records why the job goes on without saves, or with nil that it no longer does.
func (m *Meter) NoteUnsaved(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unsaved, m.tooLarge = "", errors.Is(err, checkpoint.ErrTooLarge)
	if err != nil {
		m.unsaved = fault.Brief(strings.ReplaceAll(err.Error(), "\n", "; "))
	}
}

// NoteForked records that a racer has stored a save, which becomes the job's own if it is asked to leave.
func (m *Meter) NoteForked() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.advanced = true
}

// Saving reports whether the attempt has stored progress of its own, and still does.
func (m *Meter) Saving() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.advanced && m.unsaved == "" && m.declined == ""
}

// Copy is the source's, for a program that waits on it.
func (m *Meter) Copy(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	left, change := length, +1
	m.wait(change)
	defer func() { m.wait(-change) }()
	counted := &tally{m: m}
	counted.misses, _ = w.(missCounter)
	counted.w = local.WriterFunc(func(p []byte) (int, error) {
		m.wait(-change) // a slow reader is not stalled, nor one that has it all
		left -= int64(len(p))
		if left <= 0 {
			change = 0
		}
		defer m.wait(change)
		return w.Write(p)
	})
	err := m.copyOrYield(ctx, counted, in, offset, length)
	if err != nil && left > 0 {
		m.Abandoned.note(in, offset, length-left, left)
	}
	return err
}

// Fetch is the source's, counting the bytes.
func (m *Meter) Fetch(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	return m.copyOrYield(ctx, &tally{m: m, w: w}, in, offset, length)
}

// NoteRead counts bytes of inputs that were on the machine for another job.
func (m *Meter) NoteRead(size int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.read, m.kept = m.read+size, m.kept+size
}

// Admit runs a wait for the machine's cores, which is not part of the attempt's time.
func (m *Meter) Admit(wait func()) {
	began := time.Now()
	wait()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.start = m.start.Add(time.Since(began))
}

// tally counts one read as it passes.
type tally struct {
	m      *Meter
	w      io.Writer
	misses missCounter // may be nil
}

type missCounter interface{ Missed(bytes int64) }

func (t *tally) Write(p []byte) (int, error) {
	n, err := t.w.Write(p)
	t.m.mu.Lock()
	defer t.m.mu.Unlock()
	t.m.read += int64(n)
	return n, err
}

// Missed is how the cache's client says that the read made the region fetch bytes.
func (t *tally) Missed(bytes int64) {
	if t.misses != nil {
		t.misses.Missed(bytes)
	}
	t.m.mu.Lock()
	defer t.m.mu.Unlock()
	t.m.missed += bytes
}
