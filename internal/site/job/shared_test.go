package job

import (
	"os"
	"sync"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/waittest"
	"example.org/tess/internal/site/job/inputs"
	"example.org/tess/internal/site/sandbox"
)

func (m *machine) fetches(in *api.Input) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.reads[in.GetFile().GetId()]
}

func reading(job uint32, inputs ...*api.Input) *api.Binding {
	b := shell("cat $1", "{input}")
	b.Id.Job, b.Inputs = job, inputs
	return b
}

func needsIsolation(m *machine) {
	if why := m.runner.cfg.Sandboxes.Isolation(); why != nil {
		m.t.Skip(why)
	}
}

func TestJobsShareAFileThatArrivesWhileTheyWaitForCores(t *testing.T) {
	m := newMachine(t)
	needsIsolation(m)
	in, free := m.input("a", "data"), make(chan struct{})
	var running sync.WaitGroup
	for job := range uint32(4) {
		running.Go(func() {
			o := m.runWith(reading(job, in), Options{Admit: func() { <-free }})
			o.gives(map[string]string{"stdout": "data"})
			if o.GetUsage().GetReadBytes() != 4 {
				t.Errorf("it used %v", o.GetUsage())
			}
		})
	}
	waittest.Until(t, "all hold the file", func() bool { return m.runner.store.Holds() == 4 })
	close(free)
	running.Wait()
	if left, _ := os.ReadDir(m.runner.cfg.Dir + "/store"); m.fetches(in) != 1 || len(left) > 0 {
		t.Errorf("it was fetched %d times, and %d files are left", m.fetches(in), len(left))
	}
}

func TestAnUnusedFileStaysUntilItsRoomIsWantedOrItIsDamaged(t *testing.T) {
	r := newRotting(t)
	needsIsolation(r.machine)
	r.keepInputs(100, time.Hour)
	in := r.input("a", "seventeen letters")
	read := func(wantFetches int) {
		t.Helper()
		r.run(reading(0, in)).gives(map[string]string{"stdout": "seventeen letters"})
		if r.fetches(in) != wantFetches {
			t.Fatalf("%d fetches, want %d", r.fetches(in), wantFetches)
		}
	}
	read(1)
	read(1)
	r.damage(17)
	read(2)
	large := shell("true")
	large.Needs.Resources.DiskBytes = 90
	r.run(large)
	read(3)
}

func TestJobsThatAreNotIsolatedShareNoFile(t *testing.T) {
	m := newMachine(t, func(box *sandbox.Config, cfg *Config) {
		box.NoNamespaces, cfg.KeepInputs, cfg.DiskBytes = true, time.Hour, 1<<20
	})
	in := m.input("a", "data")
	for range 2 {
		m.run(reading(0, in)).gives(map[string]string{"stdout": "data"})
	}
	if m.fetches(in) != 2 {
		t.Errorf("it was fetched %d times", m.fetches(in))
	}
}

func TestTheNextInputsArriveWhileAStepRunsButNotAll(t *testing.T) {
	m, b := newMachine(t), shell("sleep 600", "{input}")
	for range inputs.AheadFiles + 2 {
		b.Inputs = append(b.Inputs, m.input("a", "data"))
	}
	m.start(b)
	waittest.Until(t, "those ahead are fetched", func() bool { return m.fetches(b.GetInputs()[inputs.AheadFiles]) == 1 })
	if m.fetches(b.GetInputs()[inputs.AheadFiles+1]) > 0 {
		t.Error("it fetched them all")
	}
}

// Bug 6104.
func TestAMachineThatLendsMoreKeepsItsInputs(t *testing.T) {
	m := newMachine(t, func(_ *sandbox.Config, cfg *Config) { cfg.KeepInputs, cfg.DiskBytes = time.Hour, 100 })
	needsIsolation(m)
	in := m.input("a", "seventeen letters")
	m.run(reading(0, in))
	m.runner.Lend(m.runner.cfg.MemoryBytes, 1000, 100)
	large := shell("true")
	large.Needs.Resources.DiskBytes = 900
	m.run(large)
	m.run(reading(0, in)).gives(map[string]string{"stdout": "seventeen letters"})
	if m.fetches(in) != 1 {
		t.Errorf("it was fetched %d times", m.fetches(in))
	}
}
