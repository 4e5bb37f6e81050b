package job

import (
	"context"
	"io"
	"os"
	"sync"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/platform/waittest"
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
	waittest.Until(t, "all hold the file", func() bool {
		files := m.runner.files
		files.mu.Lock()
		defer files.mu.Unlock()
		f := files.files[fileKey{id: in.GetFile().GetId(), path: "a", size: 4}]
		return f != nil && f.users == 4 && f.arrived()
	})
	close(free)
	running.Wait()
	if left, _ := os.ReadDir(m.runner.files.dir); m.fetches(in) != 1 || len(left) > 0 {
		t.Errorf("it was fetched %d times, and %d files are left", m.fetches(in), len(left))
	}
}

func TestAnUnusedFileStaysUntilItsRoomIsWantedOrItIsDamaged(t *testing.T) {
	r := newRotting(t)
	needsIsolation(r.machine)
	r.runner.files = newSharedFiles(r.runner.files.dir, 100, time.Hour)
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

func TestAFetchOutlivesTheJobThatBeganIt(t *testing.T) {
	s, entry, rest := newSharedFiles(t.TempDir(), 0, 0), &api.File{Id: 1, Size: 4}, make(chan struct{})
	first, _ := s.hold(entry, nil, func(ctx context.Context, w io.Writer, _, _ int64) error {
		<-rest
		_, _ = io.WriteString(w, "data")
		return ctx.Err()
	})
	second, _ := s.hold(entry, nil, nil)
	s.release(first)
	waiting := s.backlog.Load()
	close(rest)
	<-second.done
	if data, _ := os.ReadFile(second.path); second.err != nil || string(data) != "data" || waiting != 4 || s.backlog.Load() != 0 {
		t.Errorf("got %q, %v, with a backlog of %d and then %d", data, second.err, waiting, s.backlog.Load())
	}
}

func TestTheNextInputsArriveWhileAStepRunsButNotAll(t *testing.T) {
	m, b := newMachine(t), shell("sleep 600", "{input}")
	for range aheadFiles + 2 {
		b.Inputs = append(b.Inputs, m.input("a", "data"))
	}
	m.start(b)
	waittest.Until(t, "those ahead are fetched", func() bool { return m.fetches(b.GetInputs()[aheadFiles]) == 1 })
	if m.fetches(b.GetInputs()[aheadFiles+1]) > 0 {
		t.Error("it fetched them all")
	}
}

func TestACopyFromALostHistoryIsNotTakenForTheRestoredFile(t *testing.T) {
	for _, restored := range []*api.File{{Id: 1, Size: 3, Restore: 7}, {Id: 1, Size: 3, Hash: []byte{1}}} {
		lost, files := &api.File{Id: 1, Size: 3}, newSharedFiles(t.TempDir(), 100, 0)
		for i, entry := range []*api.File{lost, restored, restored} {
			f, fetches := files.hold(entry, nil, func(_ context.Context, w io.Writer, _, _ int64) error {
				_, err := io.WriteString(w, "abc")
				return err
			})
			t.Cleanup(func() { files.release(f) })
			if fetches != (i < 2) {
				t.Errorf("job %d, with %v, fetches: %v", i, entry, fetches)
			}
		}
		if keyOf(&api.Input{File: lost}, use{}) == keyOf(&api.Input{File: restored}, use{}) {
			t.Errorf("as software, %v is taken for %v", lost, restored)
		}
	}
}
