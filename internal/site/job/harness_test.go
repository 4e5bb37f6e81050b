package job

import (
	"archive/tar"
	"bytes"
	"context"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/sandbox"
)

// machine is a runner whose caches and checkpoints are in memory.
type machine struct {
	t        testing.TB
	runner   *Runner
	settings *api.Settings

	mu      sync.Mutex
	files   map[uint64]string
	reads   map[uint64]int
	saved   []byte
	version checkpoint.Version
	// onSave, if set before a run, comes first in each save and may fail it.
	onSave     func(context.Context) error
	savedPiece uint32 // of the last save
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newMachine(t testing.TB, change ...func(*sandbox.Config, *Config)) *machine {
	if test, ok := t.(*testing.T); ok {
		test.Parallel()
	}
	m := &machine{t: t, files: map[uint64]string{}, reads: map[uint64]int{}, settings: &api.Settings{LeaseS: 60}}
	box := sandbox.Config{Dir: t.TempDir(), MaxIdle: 4}
	cfg := Config{Dir: t.TempDir(), Source: m, Checkpoints: m, Settings: func() *api.Settings { return m.settings }, SoftwareBytes: 1 << 20, MemoryBytes: 1 << 30, StartTime: 2 * time.Second}
	cfg.StopSlack = time.Hour // or a starved machine would start programs again; see longStopsCount
	for _, f := range change {
		f(&box, &cfg)
	}
	var err error
	cfg.Sandboxes, err = sandbox.New(box)
	must(t, err)
	t.Cleanup(cfg.Sandboxes.Close)
	m.runner, err = NewRunner(cfg)
	must(t, err)
	t.Cleanup(m.runner.Close)
	return m
}

func (m *machine) input(path, data string) *api.Input {
	m.mu.Lock()
	defer m.mu.Unlock()
	id := uint64(len(m.files) + 1)
	m.files[id] = data
	return &api.Input{File: &api.File{Id: id, Path: path, Size: int64(len(data))}}
}

func (m *machine) bundle(files map[string]string) *api.Input {
	var buf bytes.Buffer
	w := tar.NewWriter(&buf)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		must(m.t, w.WriteHeader(&tar.Header{Name: name, Mode: 0o755, Size: int64(len(files[name]))}))
		_, err := io.WriteString(w, files[name])
		must(m.t, err)
	}
	must(m.t, w.Close())
	return m.input("bundle.tar", buf.String())
}

func (m *machine) Copy(_ context.Context, w io.Writer, in *api.Input, offset, length int64) error {
	m.mu.Lock()
	data, ok := m.files[in.GetFile().GetId()]
	m.reads[in.GetFile().GetId()]++
	m.mu.Unlock()
	if !ok {
		return content.ErrUnavailable
	}
	// In blocks, like a cache. To copy a large file whole first can take so long that it counts as a stall.
	_, err := io.Copy(w, io.LimitReader(strings.NewReader(data[offset:offset+length]), length))
	return err
}

func (*machine) Warm(context.Context, *api.AttemptID) {}

func (m *machine) Save(ctx context.Context, _ string, id *api.AttemptID, serial uint64, p *parcel.Parcel) (err error) {
	if m.onSave != nil {
		if err := m.onSave(ctx); err != nil {
			return err
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.savedPiece = id.GetPiece()
	m.version = checkpoint.Version{Attempt: id.GetAttempt(), Serial: serial, Hash: p.Hash}
	m.saved, err = io.ReadAll(p.Open())
	return err
}

func (m *machine) Load(_ context.Context, _ string, _ *api.AttemptID, _ []*api.Resume, dir string) (*checkpoint.Loaded, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	manifest, err := parcel.ReadManifest(bytes.NewReader(m.saved), m.version.Hash)
	if err != nil {
		return nil, checkpoint.ErrNone
	}
	must(m.t, os.MkdirAll(dir, 0o700))
	root, err := os.OpenRoot(dir)
	must(m.t, err)
	defer root.Close()
	return &checkpoint.Loaded{Version: m.version, Manifest: manifest}, manifest.Unpack(root, manifest.Files, func(offset int64) io.Reader {
		return bytes.NewReader(m.saved[offset:])
	})
}

// shell is a job that runs a script, which gets args as $1 and so on.
func shell(script string, args ...string) *api.Binding {
	return &api.Binding{
		Id: &api.AttemptID{Task: 17, Job: 3, Attempt: 1}, User: "ada", Needs: &api.Needs{Resources: &api.Resources{Cores: 2}},
		Program: &api.Program{Command: append([]string{"sh", "-c", script, "sh"}, args...)},
	}
}

type outcome struct {
	*api.Report
	t     testing.TB
	files map[string]string
}

func (m *machine) run(b *api.Binding) outcome { return m.runWith(b, Options{}) }

func (m *machine) runWith(b *api.Binding, opts Options) outcome {
	return m.finish(m.runner.NewAttempt(b, opts))
}

// runHeard calls hear whenever the program writes to stderr, which is before it is started again.
func (m *machine) runHeard(b *api.Binding, hear func(*sandbox.Sandbox) error) outcome {
	var a *Attempt
	a = m.runner.NewAttempt(b, Options{Stderr: local.WriterFunc(func(p []byte) (int, error) {
		if err := hear(a.box.Sandbox); err != nil {
			m.t.Error(err)
		}
		return len(p), nil
	})})
	return m.finish(a)
}

func (m *machine) finish(a *Attempt) outcome {
	defer a.Close()
	ctx, cancel := context.WithTimeout(m.t.Context(), time.Minute)
	defer cancel()
	report, result := a.Run(ctx)
	o := outcome{report, m.t, map[string]string{}}
	if result != nil {
		data, err := io.ReadAll(result.Open())
		must(m.t, err)
		for _, f := range result.Files {
			o.files[f.Name] = string(data[f.Offset:][:f.Size])
		}
	}
	return o
}

// reclaim gives notice once the program has printed the cue, and makes b the next attempt.
func (m *machine) reclaim(b *api.Binding, cue string, notice time.Duration) outcome {
	return m.evict(b, cue, notice, false)
}

// evict is reclaim, or with move set the leader's wish for the slot.
func (m *machine) evict(b *api.Binding, cue string, notice time.Duration, move bool) outcome {
	given := make(chan struct{})
	var deadline time.Time
	o := m.runWith(b, Options{
		Notice: Notice{Given: given, Deadline: func() time.Time { return deadline }, Move: func() bool { return move }},
		Stderr: local.WriterFunc(func(p []byte) (int, error) {
			if deadline.IsZero() && strings.Contains(string(p), cue) {
				deadline = time.Now().Add(notice)
				close(given)
			}
			return len(p), nil
		}),
	})
	b.Resume = append(b.Resume, &api.Resume{Attempt: b.GetId().GetAttempt()})
	b.Id.Attempt++
	return o
}

// gives checks for success with exactly these files, leaving aside logs that are not named.
func (o outcome) gives(want map[string]string) {
	o.t.Helper()
	got := maps.Clone(o.files)
	wanted := map[string]bool{"": true} // every output, and all files of a log of which one is named
	for name := range want {
		wanted[api.LogStream(name)] = true
	}
	maps.DeleteFunc(got, func(name, _ string) bool { return !wanted[api.LogStream(name)] })
	if o.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED || !maps.Equal(got, want) {
		o.t.Errorf("%v %s\n got %.300q\nwant %.300q", o.GetOutcome(), o.GetReason(), o.files, want)
	}
}

// ends checks for a failure that keeps nothing but logs.
func (o outcome) ends(want api.Outcome, reason string) {
	o.t.Helper()
	if o.GetOutcome() != want || !strings.Contains(o.GetReason(), reason) || len(o.files) > 2 {
		o.t.Errorf("got %v %q with %.200q, want %v with %q", o.GetOutcome(), o.GetReason(), o.files, want, reason)
	}
}

// longStopsCount has a program start again after a long stop, as on a real pilot.
func longStopsCount(_ *sandbox.Config, cfg *Config) { cfg.StopSlack = 0 }

// noStallCounts keeps a starved machine's own stalls from spoiling a test's reads. A stop of the program still does.
func noStallCounts(_ *sandbox.Config, cfg *Config) { cfg.StreamSlack = time.Hour }
