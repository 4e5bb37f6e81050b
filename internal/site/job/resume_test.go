package job

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/waittest"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/sandbox"
)

func TestAProgramWaitsForCachesThatAreRestarting(t *testing.T) {
	for name, b := range tickers() {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, longStopsCount)
			var ticks, first, ahead atomic.Int64
			var since time.Time
			m.settings.LeaseS = 2
			m.onSave = func(context.Context) error {
				if since.IsZero() {
					since = time.Now()
					first.Store(ticks.Load())
				}
				if time.Since(since) > 2*time.Second {
					return nil
				}
				ahead.Store(ticks.Load() - first.Load())
				return errors.New("connection refused")
			}
			m.runWith(b, Options{Stderr: local.WriterFunc(func(p []byte) (int, error) {
				ticks.Add(int64(strings.Count(string(p), ".")))
				return len(p), nil
			})}).gives(map[string]string{"out": "150\n"})
			if ahead.Load() > 15 {
				t.Errorf("it ran %d ticks past a save that no cache had", ahead.Load())
			}
		})
	}
}

// start runs an attempt in the background until the test ends.
func (m *machine) start(b *api.Binding) *Attempt {
	a, ended := m.runner.NewAttempt(b, Options{}), make(chan struct{})
	go func() {
		defer close(ended)
		defer a.Close()
		a.Run(m.t.Context())
	}()
	m.t.Cleanup(func() { <-ended })
	return a
}

func TestAJobWhoseStateOutgrowsTheCachesSaysSoAndIsNotMoved(t *testing.T) {
	m := newMachine(t)
	var outgrown atomic.Bool
	m.onSave = func(context.Context) error {
		if outgrown.Load() {
			return checkpoint.ErrTooLarge
		}
		return nil
	}
	a := m.start(savingLive(`trap 'date +%N > new; mv new ckpt/n' USR1; while :; do sleep 0.01; done`))
	waittest.Until(t, "a save", a.Movable)
	outgrown.Store(true)
	waittest.Until(t, "word of it", func() bool { return strings.Contains(a.Usage().GetUnsaved(), "too large") })
	if a.Movable() {
		t.Error("it offers to move, which would cost all since its last save")
	}
}

func TestAResumedAttemptStoresWhatItLoaded(t *testing.T) {
	m, b := newMachine(t), saving(counter, 600)
	m.reclaim(b, "cue", time.Minute).ends(reclaimedOutcome, "reclaimed")
	loaded := m.version
	a := m.start(b)
	waittest.Until(t, "a save before the program's first", func() bool { return a.Usage().GetSaves() > 0 })
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.version != loaded || a.Movable() {
		t.Errorf("it stored %v for %v, and may be moved again: %v", m.version, loaded, a.Movable())
	}
}

// fullDisk cannot unpack a checkpoint.
type fullDisk struct{ Checkpoints }

func (fullDisk) Load(context.Context, string, *api.AttemptID, []*api.Resume, string) (*checkpoint.Loaded, error) {
	return nil, fmt.Errorf("%w: no space left on device", parcel.ErrLocal)
}

func TestAMachineThatCannotUnpackASaveDoesNotStartAfresh(t *testing.T) {
	m := newMachine(t, func(_ *sandbox.Config, c *Config) { c.Checkpoints = fullDisk{c.Checkpoints} })
	b := saving("echo afresh > out", 600)
	b.Id.Attempt, b.Resume = 2, []*api.Resume{{Attempt: 1}}
	m.run(b).ends(api.Outcome_OUTCOME_SYSTEM_FAULT, "no space left")
}
