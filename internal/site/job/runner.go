// Package job runs one attempt of a job on this machine: it brings the inputs,
// runs the steps in a sandbox, saves progress and gathers the outputs.
//
// It knows nothing of leases or commits. A pilot runs its bindings with it, and
// `tess run-local` a rehearsal.
//
// The packages below it know nothing of an Attempt, which only joins them. record.go is the one gate on a run's work.
package job

import (
	"cmp"
	"path/filepath"
	"sync/atomic"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/site/gpu"
	"example.org/tess/internal/site/job/earlier"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/image"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/pace"
	"example.org/tess/internal/site/job/plan"
	"example.org/tess/internal/site/job/saves"
	"example.org/tess/internal/site/job/stayup"
	"example.org/tess/internal/site/job/workdir"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
)

// Checkpoints keeps progress away from this machine.
type Checkpoints = saves.Keeper

// A PartLoader unpacks a finished piece for a merge.
type PartLoader = saves.PartLoader

// Config is what all attempts on a machine share.
type Config struct {
	// Dir is emptied, and then holds what attempts keep outside their sandboxes.
	Dir       string
	Sandboxes *sandbox.Host
	Source    stream.Source
	// Checkpoints may be nil, and then progress is not kept.
	Checkpoints  Checkpoints
	LoadPart     PartLoader
	FetchEarlier earlier.Fetcher
	// Settings gives the grid's current limits.
	Settings func() *api.Settings
	// SoftwareBytes bounds the bundles and images kept for later jobs.
	SoftwareBytes int64
	// KeepInputs is how long an input that no job uses stays for a later one, as far as attempts leave room in DiskBytes.
	KeepInputs time.Duration
	KeepBytes  int64 // if set, the most that those and the inputs in use may take together
	DiskBytes  int64
	// MemoryBytes is what the machine lends to jobs.
	MemoryBytes int64
	// StartTime is how long a program may take to catch its signals; 0 is 30 s.
	// On an overloaded machine even a small one has been seen to need several seconds.
	StartTime time.Duration
	// MountTime is the least that the machine's folders may take to answer before a program starts; 0 is 30 s.
	MountTime time.Duration
	// StreamSlack and StopSlack lengthen the stalls of a read, and the stops of a program, that spoil a run. They are
	// for tests of other things, which a starved machine would otherwise fail.
	StreamSlack, StopSlack time.Duration
	// GPUs may be nil, if the machine lends none.
	GPUs *gpu.Pool
	// CVMFS says where each repository on offer is.
	CVMFS map[string]string
	// Apptainer is the full path of the program that runs images, if there is one.
	Apptainer string
}

// Runner starts attempts. It is safe for concurrent use.
type Runner struct {
	late      pace.Lateness
	disk      diskWatch
	debuggers debuggers
	silences  silences
	cfg       Config
	streams   stream.Server
	store     *local.Store
	counter   rootfile.Reader
	sizers    plan.Sizers
	boxes     *workdir.Boxes
	parking   stayup.Parking
	memory    atomic.Int64 // of the attempts that have a sandbox
	setup     atomic.Int64 // a time.Duration
}

// Setup is what the latest piece spent on setting up and packing, which each further cut of a job would cost again.
func (r *Runner) Setup() time.Duration { return time.Duration(r.setup.Load()) }

// NewRunner prepares cfg.Dir.
func NewRunner(cfg Config) (*Runner, error) {
	if err := sandbox.RemoveAll(cfg.Dir); err != nil {
		return nil, err
	}
	cfg.StartTime, cfg.MountTime = cmp.Or(cfg.StartTime, pace.AnswerTime), cmp.Or(cfg.MountTime, 30*time.Second)
	r := &Runner{cfg: cfg}
	r.streams.Slack, r.streams.Layouts = cfg.StreamSlack, &r.counter
	r.boxes = workdir.NewBoxes(cfg.Sandboxes, filepath.Join(cfg.Dir, "sent"), cfg.SoftwareBytes)
	var err error
	r.store, err = local.New(filepath.Join(cfg.Dir, "store"), cfg.SoftwareBytes, cfg.DiskBytes, cfg.KeepInputs)
	r.store.Spare(cfg.MemoryBytes)
	r.boxes.Spare = r.store.Spare
	r.store.KeepAtMost(cfg.KeepBytes)
	return r, err
}

// Lend changes the sizes of the Config, and keeps all that the machine holds. It must not be called while there is an attempt.
func (r *Runner) Lend(memory, disk, software int64) {
	r.store.Spare(memory - r.cfg.MemoryBytes)
	r.store.Grow(software-r.cfg.SoftwareBytes, disk-r.cfg.DiskBytes)
	r.boxes.KeepAtMost(software)
	r.cfg.MemoryBytes, r.cfg.DiskBytes, r.cfg.SoftwareBytes = memory, disk, software
}

// Parks reports whether a program waits for its next attempt.
func (r *Runner) Parks() bool { return r.parking.Count() > 0 }

// Backlog is how many bytes have yet to come of the inputs that are being fetched.
func (r *Runner) Backlog() int64 { return r.store.Pending() }

// Close is called once every attempt has been closed.
func (r *Runner) Close() {
	r.parking.Close()
	r.store.Close()
	r.streams.Close()
}

// Explain sets report's outcome, exit code and reason from the error that ended its attempt.
func Explain(report *api.Report, err error) { fault.Explain(report, err) }

// GridFault marks err as never the job's own, however often the job meets it.
func GridFault(err error) error { return fault.OfGrid(err) }

// OptionalMounts is all that jobs may have shown to them beyond the pilot's mounts, given its repositories' folders and its Apptainer, if any.
func OptionalMounts(cvmfs map[string]string, apptainer string) map[string]string {
	mounts := map[string]string{}
	for repo, dir := range cvmfs {
		mounts[CVMFSRoot+repo] = dir
	}
	if apptainer != "" {
		for _, path := range image.Files(apptainer, image.Homes()) {
			mounts[path] = path
		}
	}
	return mounts
}
