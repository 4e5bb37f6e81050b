package earlier

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/job/outputs"
	"example.org/tess/internal/site/job/saves"
)

// offersAtOnce is how many earlier jobs an attempt reads at a time.
const offersAtOnce = 8

// A Fetcher unpacks the named members of an offer's object into dir, or with no names only reads its manifest.
// Its errors that are this machine's wrap parcel.ErrLocal.
type Fetcher func(ctx context.Context, o *api.Offer, dir string, names ...string) (*parcel.Manifest, error)

// errUnusable marks an offer whose steps are to be run after all.
var errUnusable = errors.New("an earlier job's steps cannot be had")

// A Loader reads offers for one attempt.
type Loader struct {
	Fetch Fetcher
	Spool *outputs.Spool
	// SameSite is the function of that name, but gives up on folders that hang.
	SameSite func([]saves.SiteFiles) bool
}

// A Run is one that an earlier job has made, with its steps numbered as in the job that takes it.
type Run struct {
	saves.Finished
	First   int
	Printed [2][]byte // on stdout and stderr
	Resumed bool      // as in saves.Progress
}

// Runs are in step order.
type Runs []Run

// From returns the first run that begins at a step or later, or nil.
func (runs Runs) From(step int) *Run {
	if i := sort.Search(len(runs), func(i int) bool { return runs[i].First >= step }); i < len(runs) {
		return &runs[i]
	}
	return nil
}

// Runs loads the offered runs that lie wholly within the steps from first up to end. Any two pieces of a job can so
// decide by themselves, and each entry is still covered once. What cannot be had is left out.
func (l Loader) Runs(ctx context.Context, offers []*api.Offer, first, end int) (Runs, error) {
	loaded := make([]Runs, len(offers))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(offersAtOnce)
	for i, o := range offers {
		group.Go(func() (err error) {
			loaded[i], err = l.runsOf(ctx, o, first, end)
			return passOver(o, err)
		})
	}
	err := group.Wait()
	all := slices.Concat(loaded...)
	slices.SortFunc(all, func(a, b Run) int { return cmp.Compare(a.First, b.First) })
	return all, err
}

func passOver(o *api.Offer, err error) error {
	if !errors.Is(err, errUnusable) {
		return err
	}
	slog.Info("running steps that were to be reused", "object", o.GetStored().GetObject(), "error", err)
	return nil
}

func (l Loader) runsOf(ctx context.Context, o *api.Offer, first, end int) (runs Runs, _ error) {
	files, err := l.files(ctx, o, "stdout", "stderr", indexName)
	if err != nil {
		return nil, err
	}
	texts, err := l.consume(files["stdout"], files["stderr"], files[indexName])
	if err != nil {
		return nil, err
	}
	kept, err := l.readIndex(texts[2])
	if err != nil {
		return nil, err
	}
	site := kept.site()
	for i := range 2 { // past a cut, nobody knows which run printed what
		texts[i], _, _ = bytes.Cut(texts[i], []byte(api.LogCut))
	}
	var names []string
	var taken []keptRun
	for _, same := range o.GetWork().GetSteps() {
		from, shift := int(same.GetFrom()), int(same.GetFirst())-int(same.GetFrom())
		for i := sort.Search(len(kept.Runs), func(i int) bool { return kept.Runs[i].End > from }); i < len(kept.Runs); i++ {
			var before saves.Finished
			if i > 0 {
				before = kept.Runs[i-1].Finished
			}
			run := Run{Finished: kept.Runs[i].Finished, First: before.End + shift, Resumed: o.GetResumedLog()}
			if run.End += shift; run.End > min(end, int(same.GetEnd())) {
				break
			}
			if run.First < max(first, int(same.GetFirst())) || run.End <= run.First || run.Skipped != nil || !run.cutFrom(texts, before.Printed) {
				continue
			}
			run.Site = site
			run.Reused = &saves.Origin{Task: o.GetWork().GetTask(), Job: o.GetWork().GetJob(), Step: before.End}
			runs, taken = append(runs, run), append(taken, kept.Runs[i])
			for _, f := range kept.Runs[i].Files {
				names = append(names, f.Member)
			}
		}
	}
	if files, err = l.files(ctx, o, names...); err != nil {
		return nil, err
	}
	for i, run := range taken {
		for _, kept := range run.Files {
			f := files[kept.Member]
			f.Name = kept.Name
			runs[i].Outputs = append(runs[i].Outputs, f)
		}
	}
	return runs, nil
}

// readIndex fails unless the job's steps are of use on this machine.
func (l Loader) readIndex(text []byte) (kept index, _ error) {
	if err := json.Unmarshal(text, &kept); err != nil || kept.Version != indexVersion {
		return kept, fmt.Errorf("%w: its index is not of version %d", errUnusable, indexVersion)
	}
	if site := kept.site(); len(site) > 0 && !l.SameSite(site) {
		return kept, fmt.Errorf("%w: it read files of its machine's that differ here", errUnusable)
	}
	return kept, nil
}

// cutFrom takes what the run printed out of its job's logs, and reports whether they have all of that.
func (r *Run) cutFrom(logs [][]byte, from [2]int64) bool {
	for i, to := range r.Finished.Printed {
		if from[i] < 0 || to < from[i] || to > int64(len(logs[i])) {
			return false
		}
		r.Printed[i] = bytes.Clone(logs[i][from[i]:to])
	}
	return true
}

// A Job is all that an earlier one has stored.
type Job struct {
	Outputs, Hidden []outputs.File
	Printed         [][]byte // on stdout and stderr
}

// Job loads the whole of an offer. It returns nil if that cannot be had, or if one of its logs was cut.
func (l Loader) Job(ctx context.Context, o *api.Offer) (*Job, error) {
	job, err := l.job(ctx, o)
	return job, passOver(o, err)
}

func (l Loader) job(ctx context.Context, o *api.Offer) (*Job, error) {
	m, err := l.fetch(ctx, o, "")
	if err != nil {
		return nil, err
	}
	var names []string
	for _, f := range m.Files {
		names = append(names, f.Name)
	}
	files, err := l.files(ctx, o, names...)
	if err != nil {
		return nil, err
	}
	job := &Job{}
	if job.Printed, err = l.consume(files["stdout"], files["stderr"]); err != nil {
		return nil, err
	} else if slices.ContainsFunc(job.Printed, func(log []byte) bool { return bytes.Contains(log, []byte(api.LogCut)) }) {
		return nil, fmt.Errorf("%w: one of its logs was cut", errUnusable)
	}
	for _, f := range m.Shown() {
		if f.Name != "stdout" && f.Name != "stderr" {
			job.Outputs = append(job.Outputs, files[f.Name])
		}
		delete(files, f.Name)
	}
	if f, kept := files[indexName]; kept {
		text, err := readAll(f)
		if err != nil {
			return nil, err
		}
		if _, err := l.readIndex(text); err != nil {
			return nil, err
		}
	}
	for _, f := range files {
		job.Hidden = append(job.Hidden, f)
	}
	return job, nil
}

func (l Loader) fetch(ctx context.Context, o *api.Offer, dir string, names ...string) (*parcel.Manifest, error) {
	m, err := l.Fetch(ctx, o, dir, names...)
	if err != nil && ctx.Err() == nil && !errors.Is(err, parcel.ErrLocal) {
		return nil, fmt.Errorf("%w: %w", errUnusable, err)
	}
	return m, err
}

// files brings some members to the spool.
func (l Loader) files(ctx context.Context, o *api.Offer, names ...string) (map[string]outputs.File, error) {
	byName := map[string]outputs.File{}
	if len(names) == 0 {
		return byName, nil
	}
	dir, err := l.Spool.NewPath()
	if err != nil {
		return nil, err
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	m, err := l.fetch(ctx, o, dir, names...)
	if err != nil {
		return nil, err
	}
	members := make([]parcel.File, len(names))
	for i, name := range names {
		members[i], _ = m.File(name)
	}
	files, err := outputs.Adopt(dir, members)
	for _, f := range files {
		byName[f.Name] = f
	}
	return byName, err
}

// consume reads some files, and frees their room.
func (l Loader) consume(files ...outputs.File) (texts [][]byte, _ error) {
	defer l.Spool.Drop(files)
	for _, f := range files {
		text, err := readAll(f)
		if err != nil {
			return nil, err
		}
		texts = append(texts, text)
	}
	return texts, nil
}

func readAll(f outputs.File) ([]byte, error) {
	r, err := f.Open()
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(r)
	return text, errors.Join(err, r.Close())
}
