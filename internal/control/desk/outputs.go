package desk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/split"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/glob"
)

const (
	storePatience = 10 * time.Second
	storeCalls    = 32
	maxVariants   = 10_000
)

// An output is what a committed job stored. The log has only its manifest's hash, so the files come from a store.
type output struct {
	name   string // of its job, as the user knows it
	job    uint32
	stored *api.Stored
	files  []*api.File
}

func readOutput(chain queue.Chain, number uint32) (*output, error) {
	job, err := chain.Job(number)
	if err != nil {
		return nil, err
	}
	o := &output{name: fmt.Sprintf("%d.%d", chain[0].ID, number), job: number, stored: job.Output()}
	if o.stored == nil {
		return nil, record.Refuse(record.ErrTooEarly, "the outputs of job %s have been removed", o.name)
	}
	return o, nil
}

// fetchFiles fills in each output's files that pick accepts. If wanted is set, it refuses an output that has none.
func (d *Desk) fetchFiles(ctx context.Context, outputs []*output, wanted string, pick func(name string) bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(storeCalls)
	for _, o := range outputs {
		group.Go(func() error {
			manifest, err := d.stores.Manifest(ctx, d.readCapability(o.stored.GetObject()), o.stored)
			if errors.Is(err, storeclient.ErrGone) {
				return record.Refuse(record.ErrTooEarly, "the outputs of job %s are gone", o.name)
			} else if err != nil {
				return err
			}
			var names []string
			for _, f := range manifest.Files {
				if names = append(names, f.Name); pick(f.Name) {
					o.files = append(o.files, queue.MemberFile(o.stored, &api.Member{Name: f.Name, Size: f.Size, Hash: f.Hash[:]}))
				}
			}
			if len(o.files) == 0 && wanted != "" {
				return invalid("job %s has no output %q: it has %s", o.name, wanted, strings.Join(names[:min(len(names), 10)], ", "))
			}
			return nil
		})
	}
	return group.Wait()
}

// readComplete opens a task that the caller may see, and whose jobs have all committed.
func readComplete(ctx context.Context, r pebble.Reader, task uint64) (queue.Chain, error) {
	chain, err := readChain(ctx, r, task)
	if err != nil {
		return nil, err
	}
	s, err := queue.Status(r, task, chain[0].Progress)
	switch {
	case err != nil:
		return nil, err
	case s.GetRetryOf() != 0:
		return nil, record.Refuse(record.ErrTooEarly, "task %d is a retry, and so only a part of task %d: name that one", task, s.GetRetryOf())
	case s.GetState() != queue.Done:
		return nil, record.Refuse(record.ErrTooEarly, "task %d is incomplete: %d of %d jobs have committed; see `tess why %d`", task, s.GetCommitted(), s.GetTotal(), task)
	}
	return chain, nil
}

// listOutputs makes a listing of a task's outputs. Each keeps its job's dataset and labels, so that later tasks never mix them.
func (d *Desk) listOutputs(ctx context.Context, req *api.AddDatasetRequest, l *listing) error {
	pattern := req.GetGlob()
	if err := glob.Check(pattern); err != nil {
		return invalid("--glob %q: %v", pattern, err)
	}
	var outputs []*output
	var variantOf []uint32
	var variants split.Variants
	_, err := read(ctx, d, func(r pebble.Reader) (queue.Chain, error) {
		chain, err := readComplete(ctx, r, req.GetFromTask())
		if err != nil {
			return nil, err
		}
		l.seal.Restricted, l.seal.SourceTask = true, req.GetFromTask()
		if !req.GetPrivate() {
			l.seal.Groups = chain[0].Progress.GetReaders()
		}
		return chain, chain.Each(0, "", func(v *queue.View, job uint32) (bool, error) {
			plan, err := v.Plan(job)
			if err != nil || plan.GetIntermediate() {
				return true, err
			}
			o, err := readOutput(chain, job)
			outputs, variantOf = append(outputs, o), append(variantOf, uint32(variants.Of(plan)))
			if len(outputs) > maxListed || len(variants.List) > maxVariants {
				return false, invalid("a dataset may come from at most %d jobs, with %d combinations of dataset and labels", maxListed, maxVariants)
			}
			return true, err
		})
	})
	if err != nil {
		return err
	}
	// A job may rightly have no such output, as when a skim keeps nothing.
	err = d.fetchFiles(ctx, outputs, "", func(name string) bool {
		if pattern == "" {
			return name != "stdout" && name != "stderr"
		}
		return glob.Match(pattern, name) || glob.Match(pattern, path.Base(name))
	})
	l.seal.Variants = variants.List
	for i, o := range outputs {
		for _, f := range o.files {
			l.files, l.names, l.variants = append(l.files, f), append(l.names, fmt.Sprintf("%d/%s", o.job, f.GetPath())), append(l.variants, variantOf[i])
		}
	}
	if err == nil && len(l.files) == 0 {
		return invalid("no output of task %d matches %q", req.GetFromTask(), cmp.Or(pattern, "*"))
	}
	return err
}

// Merge implements api.TasksHandler.
func (d *Desk) Merge(ctx context.Context, req *api.MergeRequest) (*api.SubmitResponse, error) {
	digest, err := d.identify(req, req.GetBundle(), req.GetImage())
	if err != nil {
		return nil, err
	}
	var warnings []string
	result, err := d.submit(ctx, req.GetKey(), digest, func(r pebble.Reader, t *draft) error {
		source, err := readComplete(ctx, r, req.GetTask())
		if err != nil {
			return err
		}
		if t.info.Spec, err = split.MergeSpec(req, source[len(source)-1].Info.GetSpec()); err != nil {
			return err
		}
		t.info.Merges = path.Clean(req.GetOutput())
		if err := t.readFrom(req.GetTask()); err != nil {
			return err
		}
		if t.inherited, err = readLineage(r, req.GetTask()); err != nil {
			return err
		}
		t.info.Warnings = leftOutWarnings(t.inherited)
		warnings = t.info.GetWarnings()
		// A misspelt name is told now. The other jobs' outputs are looked at as the merge reaches them.
		first, err := readOutput(source, 0)
		if err != nil {
			return err
		}
		if _, err := d.fetchParts(ctx, []*output{first}, t.info.GetMerges()); err != nil {
			return err
		}
		plans, err := split.Tree(source, req.GetFanIn())
		for i := 0; i < len(plans) && err == nil; i++ {
			err = t.add(plans[i])
		}
		return err
	})
	return &api.SubmitResponse{Task: result.ID, Jobs: result.Count, Warnings: warnings, Repeated: result.Repeat}, err
}

// fetchParts returns each output's file of that name, or those of its kept steps in step order.
func (d *Desk) fetchParts(ctx context.Context, outputs []*output, name string) (parts []*api.File, err error) {
	err = d.fetchFiles(ctx, outputs, name, func(member string) bool {
		step, rest, _ := strings.Cut(member, "/")
		return member == name || rest == name && strings.HasPrefix(step, "step-")
	})
	for _, o := range outputs {
		// Kept steps are all in folders, so beside a file of that very name step-K/ is the program's own.
		if i := slices.IndexFunc(o.files, func(f *api.File) bool { return f.GetPath() == name }); i >= 0 {
			o.files = o.files[i : i+1]
		}
		slices.SortFunc(o.files, func(a, b *api.File) int { return catalog.CompareNames(a.GetPath(), b.GetPath(), true) })
		parts = append(parts, o.files...)
	}
	return parts, err
}
