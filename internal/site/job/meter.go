package job

import (
	"context"
	"io"
	"strings"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
)

// meter measures an attempt. It is safe for concurrent use.
type meter struct {
	source stream.Source
	start  time.Time
	// yieldAfter is the least time for which a read waits; 0 is for ever.
	yieldAfter time.Duration

	mu         sync.Mutex
	waiters    int
	waitingAt  time.Time
	waited     time.Duration
	changed    time.Time     // when a wait last began or ended
	cpu        time.Duration // of the runs that have ended
	running    time.Duration // and of the one under way
	peakMemory int64
	read       int64
	missed     int64
	saves      uint32
	serial     uint64
	saveBytes  int64
	saved      time.Duration
	advanced   bool // a save holds progress of this attempt's own
	unsaved    string
	newFormat  bool // it has made a save that a pilot of 0.5 cannot read
	// workedAtSave is how long the attempt had run, less its stalls, at its last save.
	workedAtSave time.Duration

	abandoned abandoned
}

// newMeter begins to measure. A read gives up after yieldAfter at the soonest, or with 0 never.
func newMeter(source stream.Source, yieldAfter time.Duration) *meter {
	return &meter{source: source, start: time.Now(), yieldAfter: yieldAfter}
}

func (m *meter) usage() *api.Usage {
	stalled := m.stalled()
	m.mu.Lock()
	defer m.mu.Unlock()
	return &api.Usage{
		WallS: time.Since(m.start).Seconds(), CpuS: (m.cpu + m.running).Seconds(), StalledS: stalled.Seconds(), PeakMemoryBytes: m.peakMemory,
		ReadBytes: m.read, MissedBytes: m.missed, Saves: m.saves, SavedS: m.saved.Seconds(), SaveBytes: m.saveBytes,
		Unsaved: m.unsaved, SaveSerial: m.serial, NewSaveFormat: m.newFormat,
	}
}

// stall counts the time until the returned function is called as spent waiting
// for data. Waits that overlap count once.
func (m *meter) stall() (end func()) {
	m.wait(+1)
	return func() { m.wait(-1) }
}

func (m *meter) wait(change int) {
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

// starved is how long the job has waited without getting a byte.
func (m *meter) starved() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.waiters == 0 {
		return 0
	}
	return time.Since(m.changed)
}

func (m *meter) stalled() time.Duration {
	m.wait(0)
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.waited
}

// runs takes what the program that is running has used so far.
func (m *meter) runs(cpu time.Duration, memory int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.running, m.peakMemory = cpu, max(m.peakMemory, memory)
}

func (m *meter) ran(result sandbox.Result) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.cpu, m.running = m.cpu+result.CPU, 0
	m.peakMemory = max(m.peakMemory, result.PeakMemory)
}

// noteSave records that so much run time, with a state of so many bytes, is safe: in a save that this attempt has stored or else in the one that it loaded.
func (m *meter) noteSave(ran time.Duration, bytes int64, stored, advanced bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if stored {
		m.saves++
		m.workedAtSave = time.Since(m.start) - m.waited
		m.advanced = m.advanced || advanced
	}
	m.saved, m.saveBytes = ran, bytes
}

func (m *meter) noteNewFormat() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.newFormat = true
}

// noteSerial records the number of a stored save of the attempt's own, which the next will look for.
func (m *meter) noteSerial(serial uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.serial = serial
}

// noteUnsaved records why the job goes on without saves, or with nil that it no longer does.
func (m *meter) noteUnsaved(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unsaved = ""
	if err != nil {
		m.unsaved = brief(strings.ReplaceAll(err.Error(), "\n", "; "))
	}
}

// saving reports whether the attempt has stored progress of its own, and still does.
func (m *meter) saving() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.advanced && m.unsaved == ""
}

// Copy is the source's, for a program that waits on it.
func (m *meter) Copy(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	left, change := length, +1
	m.wait(change)
	defer func() { m.wait(-change) }()
	counted := &tally{m: m}
	counted.misses, _ = w.(missCounter)
	counted.w = writerFunc(func(p []byte) (int, error) {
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
		m.abandoned.note(in, offset, length-left, left)
	}
	return err
}

// fetch is the source's, counting the bytes.
func (m *meter) fetch(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	return m.copyOrYield(ctx, &tally{m: m, w: w}, in, offset, length)
}

// noteRead counts an input that was on the machine for another job.
func (m *meter) noteRead(size int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.read += size
}

// admit runs a wait for the machine's cores, which is not part of the attempt's time.
func (m *meter) admit(wait func()) {
	began := time.Now()
	wait()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.start = m.start.Add(time.Since(began))
}

// tally counts one read as it passes.
type tally struct {
	m      *meter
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
