package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"example.org/tess/api"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/durable"
	"example.org/tess/internal/platform/liveness"
	"example.org/tess/internal/platform/localpath"
	"example.org/tess/internal/results"
)

const (
	// PartialName is the file in which Partial lists what it fetched.
	PartialName = "partial.json"

	stepsFolder  = "steps"        // in a partial folder, as in a save
	keptFolder   = ".kept"        // holds the bytes, to which steps/ has links
	gleanedName  = "gleaned.json" // in keptFolder: the listing, with each committed job as one run
	piecesAtOnce = 32
)

// Partial is the outputs of some of a task's steps, each step at most once. It is never the task's result.
type Partial struct {
	Task      uint64         `json:"task"`
	State     string         `json:"state"`
	Globs     []string       `json:"globs,omitempty"`
	Merge     []string       `json:"merge,omitempty"` // the task's own
	Share     float64        `json:"share"`           // of all its entries, or else steps; below 1 until it is done
	Groups    []PartialGroup `json:"groups"`
	Jobs      []PartialJob   `json:"jobs"`                // those of which anything is known
	Unreached string         `json:"unreached,omitempty"` // why some finished steps could not be read
	Unchecked string         `json:"unchecked,omitempty"` // what its verdict says against it
}

// PartialGroup is the jobs of one dataset that have the same labels.
type PartialGroup struct {
	Dataset string            `json:"dataset,omitempty"`
	Labels  map[string]string `json:"labels,omitempty"`
	Share   float64           `json:"share"`
}

// PartialJob is what one job has finished.
type PartialJob struct {
	Job     uint32        `json:"job"`
	Group   int           `json:"group"`
	MadeBy  uint64        `json:"made_by"`           // the task or retry
	Runs    []PartialRun  `json:"runs"`              // in step order; no two share a step
	Entries map[int]int64 `json:"entries,omitempty"` // by input, of those that have been counted
	// Inputs is a digest of its inputs, which a restored backup can change.
	Inputs string `json:"inputs"`
}

// PartialRun is one run of the program, or a whole committed job that merged its steps.
// Of a committed job that kept them, First is the K of step-K, and the first run has the logs and the count of entries.
type PartialRun struct {
	First   int      `json:"first_step"`
	End     int      `json:"end_step"`
	Entries int64    `json:"entries,omitempty"`
	Of      *int64   `json:"of,omitempty"` // the entries of its one input, if that is known
	Folder  string   `json:"folder"`       // has its files
	Files   []Output `json:"files"`
	Object  string   `json:"object,omitempty"` // of a committed job

	stored map[string]string // the files' names in Object, if those differ
}

// PartialOptions adjusts Partial.
type PartialOptions struct {
	Globs []string // fetch only the files that fit one of these
	// Count, if set, reads how many entries a job's input has. That makes the share of a task with few files exact.
	Count func(ctx context.Context, job *api.RehearseResponse, input *api.Input) (int64, error)
}

// Partial fetches the outputs of a task's finished steps into dir/steps/, and lists them in dir/PartialName.
// A second call fetches only what is new, and keeps what the grid has lost meanwhile.
func (c *Client) Partial(ctx context.Context, task uint64, dir string, opts PartialOptions) (*Partial, error) {
	if err := localpath.Check(dir); err != nil {
		return nil, err
	}
	g := &gleaner{Client: c, dir: localpath.Clean(dir), turns: semaphore.NewWeighted(piecesAtOnce)}
	if err := checkPatterns(opts.Globs); err != nil {
		return nil, err
	}
	shown, err := c.Tasks.Show(ctx, &api.ShowRequest{Task: task})
	if err != nil {
		return nil, err
	}
	g.program = shown.GetSpec().GetProgram()
	if g.pick, err = c.newPicker(ctx, task, g.program, opts.Globs); err != nil {
		return nil, err
	}
	if names, _ := os.ReadDir(g.dir); len(names) > 0 && !slices.ContainsFunc(names, func(e fs.DirEntry) bool { return e.Name() == ownerName }) {
		return nil, fmt.Errorf("%s is not empty: choose another folder", dir)
	}
	owner, err := claim(g.dir, results.Mark(task, c.ca)+", in part")
	if err != nil {
		return nil, err
	}
	defer owner.Close()
	toCaches := c.dialer.Bulk(api.Role_ROLE_CACHE)
	defer toCaches.CloseIdleConnections()
	g.caches = liveness.NewClient(&http.Client{Transport: toCaches})

	p := &Partial{Task: task, State: shown.GetStatus().GetState(), Globs: opts.Globs, Merge: shown.GetSpec().GetProgram().GetMerge(), Jobs: []PartialJob{}}
	if v := shown.GetStatus().GetVerdict(); v.GetState() != api.VerdictPending && v.GetState() != api.VerdictDue {
		p.Unchecked = v.Describe()
	}
	earlier, shares := g.earlier(), newShares(g.program)
	err = inOrder(ctx, c.JobsAs(ctx, &api.JobsRequest{Task: task, WithPieces: true, WithoutInputs: true}), func(ctx context.Context, job Job) (func() error, error) {
		if job.GetIntermediate() {
			return nil, nil
		}
		steps := api.StepsOf(shares.program, job.GetArgs(), job.GetInputSizes())
		found, err := g.glean(ctx, job, steps.Count(), earlier[job.GetJob()])
		if errors.Is(err, parcel.ErrLocal) || ctx.Err() != nil {
			return nil, cmp.Or(ctx.Err(), err)
		}
		if found.noteCounts(steps); opts.Count != nil && shares.program.GetEntries() != "" {
			g.countRest(ctx, task, job, &found, opts)
		}
		return func() error {
			if found.Group = shares.add(job.Job, steps, found); len(found.Runs)+len(found.Entries) > 0 {
				p.Jobs = append(p.Jobs, found)
			}
			if err != nil {
				p.Unreached = fmt.Sprintf("job %d.%d: %v", task, job.GetJob(), err)
			}
			return nil
		}, nil
	})
	if err = cmp.Or(err, owner.Check()); err != nil {
		return nil, err
	}
	p.Groups, p.Share = shares.sum(p.State == Done)
	return p, g.layOut(p)
}

// A gleaner is one call of Partial.
type gleaner struct {
	*Client
	dir     string
	program *api.Program
	pick    picker
	caches  *liveness.Client
	turns   *semaphore.Weighted
}

// earlier returns what the last call left, by job.
func (g *gleaner) earlier() map[uint32]PartialJob {
	var last Partial
	jobs := map[uint32]PartialJob{}
	if text, err := os.ReadFile(filepath.Join(g.dir, keptFolder, gleanedName)); err == nil && json.Unmarshal(text, &last) == nil && slices.Equal(last.Globs, g.pick.patterns) {
		for _, job := range last.Jobs {
			jobs[job.Job] = job
		}
	}
	return jobs
}

// glean adds to what is known of a job. With an error it still returns all that it has.
func (g *gleaner) glean(ctx context.Context, job Job, steps int, known PartialJob) (PartialJob, error) {
	found := PartialJob{Job: job.GetJob(), MadeBy: job.GetCountsIn(), Inputs: digestOf(job.GetInputSizes()), Runs: []PartialRun{}, Entries: map[int]int64{}}
	if known.MadeBy == found.MadeBy && known.Inputs == found.Inputs && !job.GetRemoved() {
		found.Runs = known.Runs
		maps.Copy(found.Entries, known.Entries)
	}
	if result := job.Result(); result.GetStored() != nil {
		whole := PartialRun{End: steps, Entries: int64(result.GetUsage().GetEntries()), Object: result.GetStored().GetObject()}
		if len(found.Runs) == 1 && found.Runs[0].Object == whole.Object {
			return found, nil
		}
		var err error
		if whole.Files, err = g.extract(ctx, job, result, filepath.Join(g.dir, keptFolder, whole.Object), g.pick); err == nil {
			found.Runs = []PartialRun{whole}
		}
		return found, err
	}
	wanted := checkpoint.Wanted{Patterns: g.pick.inSaves()}
	for _, run := range found.Runs {
		for _, f := range run.Files {
			var hash parcel.Hash
			if hash.UnmarshalText([]byte(f.BLAKE3)) == nil {
				wanted.Has = append(wanted.Has, hash)
			}
		}
	}
	var reading errgroup.Group
	runs, failures := make([][]PartialRun, len(job.GetPieces())), make([]error, len(job.GetPieces()))
	for i, piece := range job.GetPieces() {
		if !found.covers(int(piece.GetId().GetPiece()), int(piece.GetEndStep())) && g.turns.Acquire(ctx, 1) == nil {
			reading.Go(func() error {
				defer g.turns.Release(1)
				runs[i], failures[i] = g.readPiece(ctx, job, piece, wanted)
				return nil
			})
		}
	}
	_ = reading.Wait()
	for _, run := range slices.Concat(runs...) {
		found.add(run)
	}
	return found, errors.Join(failures...)
}

// add takes a run unless it shares a step with one that is there. Attempts may cut the same steps differently, and either's run is right.
func (j *PartialJob) add(run PartialRun) {
	at, _ := slices.BinarySearchFunc(j.Runs, run.First, func(r PartialRun, first int) int { return cmp.Compare(r.First, first) })
	if run.First < run.End && (at == 0 || j.Runs[at-1].End <= run.First) && (at == len(j.Runs) || run.End <= j.Runs[at].First) {
		j.Runs = slices.Insert(j.Runs, at, run)
	}
}

func (j *PartialJob) covers(first, end int) bool {
	for _, run := range j.Runs {
		if run.First <= first {
			first = max(first, run.End)
		}
	}
	return first >= end
}

// readPiece returns the runs in a piece's part or its latest save, and has their files kept.
func (g *gleaner) readPiece(ctx context.Context, job Job, piece *api.BegunPiece, wanted checkpoint.Wanted) ([]PartialRun, error) {
	task, stores := piece.GetId().GetTask(), g.storesAt(job.page.GetStores())
	var m *parcel.Manifest
	var err error
	if part := piece.GetPart(); part != nil && part.GetRegion() == "" {
		m, err = g.readStored(ctx, stores, job.page.GetCapabilities()[task], &api.Stored{Object: api.AttemptObject(piece.GetId()), ManifestHash: part.GetHash()}, wanted)
	} else {
		const leaseS = 60 // which only sets how long a silent server is waited for
		d := &api.Directory{Nodes: slices.Concat(job.page.GetCaches(), job.page.GetStores()), Layout: &api.Layout{Settings: &api.Settings{LeaseS: leaseS}}}
		m, err = checkpoint.NewClient(g.caches, stores.HTTP(), "", func() *api.Directory { return d }).Watch(ctx, job.page.GetSaveCapabilities()[task], piece, wanted,
			func(f parcel.File, r io.Reader) error {
				return g.keep(f, func(w io.Writer) error { return f.Copy(w, r) })
			})
	}
	if errors.Is(err, checkpoint.ErrNone) || errors.Is(err, storeclient.ErrGone) { // it has yet to save, or its job has just committed
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return g.savedRuns(m, wanted)
}

func (g *gleaner) readStored(ctx context.Context, stores *storeclient.Client, capability string, part *api.Stored, wanted checkpoint.Wanted) (*parcel.Manifest, error) {
	m, err := stores.Manifest(ctx, capability, part)
	if err != nil {
		return nil, err
	}
	for _, f := range wanted.Of(m) {
		if err := g.keep(f, func(w io.Writer) error { return stores.Read(ctx, capability, part, f.Name, w) }); err != nil {
			return nil, err
		}
	}
	return m, nil
}

// keep files some bytes under their hash, once fetch has verified them.
func (g *gleaner) keep(f parcel.File, fetch func(io.Writer) error) error {
	dir := filepath.Join(g.dir, keptFolder)
	_ = os.MkdirAll(dir, 0o777) // or the next call fails
	part, err := os.Create(filepath.Join(dir, "part-"+NewKey()))
	if err == nil {
		defer os.Remove(part.Name())
		if err = errors.Join(fetch(part), part.Close()); err == nil {
			err = os.Rename(part.Name(), filepath.Join(dir, f.Hash.String()))
		}
	}
	if _, ours := errors.AsType[*fs.PathError](err); ours {
		return fmt.Errorf("%w: %w", parcel.ErrLocal, err)
	}
	return err
}

// savedRuns reads the note of a save or a part, as package saves writes it. Runs that failed and were left out are not returned.
func (g *gleaner) savedRuns(m *parcel.Manifest, wanted checkpoint.Wanted) (runs []PartialRun, _ error) {
	var note struct {
		First int `json:"first"`
		Runs  []struct {
			End     int    `json:"end"`
			Skipped any    `json:"skipped"`
			Entries int64  `json:"entries"`
			Of      *int64 `json:"of"`
		} `json:"runs"`
	}
	if err := json.Unmarshal(m.Note, &note); err != nil {
		return nil, fmt.Errorf("read a save's note: %w", err)
	}
	files := map[string][]Output{}
	for _, f := range m.Files {
		if rest, ok := strings.CutPrefix(f.Name, stepsFolder+"/"); ok && wanted.Picks(f.Name) {
			run, name, _ := strings.Cut(rest, "/")
			files[run] = append(files[run], Output{Name: name, Size: f.Size, BLAKE3: f.Hash.String()})
		}
	}
	for i, run := range note.Runs {
		if run.Skipped == nil {
			picked := slices.DeleteFunc(append([]Output{}, files[strconv.Itoa(i)]...), func(f Output) bool {
				if g.pick.inSteps {
					f.Name = fmt.Sprintf("step-%d/%s", note.First, f.Name)
				}
				return !g.pick.takes(f.Name)
			})
			runs = append(runs, PartialRun{First: note.First, End: run.End, Entries: run.Entries, Of: run.Of, Files: picked})
		}
		note.First = run.End
	}
	return runs, nil
}

// bySteps divides a committed job into a run for each folder step-K, so that its files lie as they did while it ran.
func (whole PartialRun) bySteps() []PartialRun {
	var runs []PartialRun
	var logs []Output
	for _, f := range slices.SortedFunc(slices.Values(whole.Files), func(a, b Output) int { return api.CompareOutputs(a.Name, b.Name) }) {
		step, name, inStep := api.CutStep(f.Name)
		if !inStep {
			logs = append(logs, f)
			continue
		}
		if len(runs) == 0 || runs[len(runs)-1].First != int(step) {
			runs = append(runs, PartialRun{First: int(step), End: int(step) + 1, Object: whole.Object, stored: map[string]string{}})
		}
		run := &runs[len(runs)-1]
		run.stored[name], f.Name = f.Name, name
		run.Files = append(run.Files, f)
	}
	if runs == nil {
		return []PartialRun{whole}
	}
	logs = slices.DeleteFunc(logs, func(f Output) bool { return runs[0].stored[f.Name] != "" })
	runs[0].Entries, runs[0].Files = whole.Entries, append(runs[0].Files, logs...)
	return runs
}

// layOut makes steps/ anew and gives it its name when it is whole, so that it never has a step twice.
func (g *gleaner) layOut(p *Partial) error {
	listing, steps, next := filepath.Join(g.dir, PartialName), filepath.Join(g.dir, stepsFolder), filepath.Join(g.dir, ".next")
	if err := errors.Join(os.RemoveAll(next), os.Mkdir(next, 0o777), os.MkdirAll(filepath.Join(g.dir, keptFolder), 0o777)); err != nil {
		return err
	}
	gleaned, err := json.Marshal(p)
	if err != nil {
		return err
	}
	for j := range p.Jobs {
		job := &p.Jobs[j]
		if job.committed() && api.KeepsSteps(g.program, job.Runs[0].End) {
			job.Runs = job.Runs[0].bySteps()
		}
		for i, run := range job.Runs {
			name := fmt.Sprintf("%d.%d-%d", job.Job, run.First, run.End)
			job.Runs[i].Folder = stepsFolder + "/" + name
			for _, f := range run.Files {
				link, kept := filepath.Join(next, name, f.Name), f.BLAKE3
				if run.Object != "" {
					kept = filepath.Join(run.Object, cmp.Or(run.stored[f.Name], f.Name))
				}
				up := strings.Repeat("../", 2+strings.Count(f.Name, "/"))
				if err := errors.Join(os.MkdirAll(filepath.Dir(link), 0o777), os.Symlink(filepath.Join(up, keptFolder, kept), link)); err != nil {
					return err
				}
			}
		}
	}
	text, err := json.Marshal(p)
	if err = errors.Join(err, os.RemoveAll(listing), os.RemoveAll(steps), os.Rename(next, steps)); err != nil {
		return err
	}
	return errors.Join(durable.WriteFile(filepath.Join(g.dir, keptFolder, gleanedName), gleaned, 0o666),
		durable.WriteFile(filepath.Join(g.dir, keptFolder, PartialName), text, 0o666), os.Symlink(filepath.Join(keptFolder, PartialName), listing))
}
