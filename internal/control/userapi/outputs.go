package userapi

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
	"example.org/tess/internal/control/datasets"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/split"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/crash"
	"example.org/tess/internal/syntax/glob"
)

const (
	storePatience = 10 * time.Second
	storeCalls    = 32
	maxVariants   = 10_000
)

// An output is what a committed job stored. The log has only its manifest's hash, so the files come from a store.
type output struct {
	name    string // of its job, as the user knows it
	job     uint32
	variant uint32
	inSteps bool // its files lie in a folder for each step
	ofSkim  bool // its file may be a stand-in
	stored  *api.Stored
	files   []*api.File

	oneAttempt bool // its job had no other attempt, and so no pieces
	idle       bool // its job may have nothing to merge, as when a sample has none of its entries
	resumed    bool // its logs may repeat or lack lines
}

func readOutput(chain queue.Chain, number uint32) (*output, error) {
	job, err := chain.Job(number)
	if err != nil {
		return nil, err
	}
	o := &output{name: fmt.Sprintf("%d.%d", chain[0].ID, number), job: number, stored: job.Output(), oneAttempt: len(job.Earlier) == 1}
	o.resumed = slices.ContainsFunc(job.Earlier, func(run *queue.Run) bool {
		return run.GetAttempt().GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED && run.GetAttempt().GetUsage().GetResumedLog()
	})
	o.idle = job.Task.Info.GetMerges() != "" && len(job.Files) == 0 || job.Task.Info.GetSampled() && slices.ContainsFunc(job.Earlier, func(run *queue.Run) bool {
		return run.GetAttempt().GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED && run.GetAttempt().GetUsage().GetEntries() == 0
	})
	o.ofSkim = isSkim(job.Task.Info)
	o.inSteps = api.KeepsSteps(job.Task.Info.GetSpec().GetProgram(), job.Steps.Count())
	if o.stored == nil {
		return nil, record.Refuse(record.ErrTooEarly, "the outputs of job %s have been removed", o.name)
	}
	return o, nil
}

// fetchFiles fills in each output's files that pick accepts. If wanted is set, it refuses an output that has none.
func (svc *Service) fetchFiles(ctx context.Context, outputs []*output, wanted string, pick func(o *output, name string) bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(storeCalls)
	budget := frontend.NewMatchBudget()
	for _, o := range outputs {
		group.Go(crash.Caught(ctx, func() error {
			manifest, err := svc.stores.Manifest(ctx, svc.front.ReadCapability(o.stored.GetObject()), o.stored)
			if errors.Is(err, storeclient.ErrGone) {
				return record.Refuse(record.ErrTooEarly, "the outputs of job %s are gone", o.name)
			} else if err != nil {
				return err
			}
			var names []string
			for _, f := range manifest.Shown() {
				names = append(names, f.Name)
				if picked, err := budget.Match(ctx, func() bool { return pick(o, f.Name) }); err != nil {
					return err
				} else if !picked {
					continue
				}
				if err := svc.checkUncut(ctx, o, f); err != nil {
					return err
				}
				file := queue.MemberFile(o.stored, &api.Member{Name: f.Name, Size: f.Size, Hash: f.Hash[:]})
				file.Regions, o.files = o.stored.GetRegions(), append(o.files, file)
			}
			if len(o.files) == 0 && wanted != "" && !o.idle {
				return invalid("job %s has no output %q: it has %s", o.name, wanted, strings.Join(names[:min(len(names), 10)], ", "))
			}
			return nil
		}))
	}
	return group.Wait()
}

// readOriginal returns the status of a task that the caller may see and build on.
func readOriginal(ctx context.Context, r pebble.Reader, task uint64) (*api.TaskStatus, error) {
	p, err := readProgress(ctx, r, task)
	if err != nil {
		return nil, err
	}
	s, err := queue.OwnStatus(r, task, p) // callers ask only whether it is done, and may do so for a thousand that await each other
	if s.GetRetryOf() != 0 {
		return nil, record.Refuse(record.ErrTooEarly, "task %d is a retry, and so only a part of task %d: name that one", task, s.GetRetryOf())
	}
	if err != nil {
		return nil, err
	}
	chain, err := queue.ReadChain(r, task)
	if err != nil {
		return nil, err
	}
	return s, checkMergeReader(ctx, r, chain[0])
}

// results is the outputs of a task's committed jobs. Each keeps its job's dataset and labels, so that later tasks never mix them.
type results struct {
	wildcardsPickLogs bool

	task     uint64
	outputs  []*output
	variants split.Variants
	failed   []uint32
}

func readResults(chain queue.Chain) (*results, error) {
	all := &results{task: chain[0].ID}
	return all, chain.Each(0, "", func(v *queue.View, job uint32) (bool, error) {
		plan, err := v.Plan(job)
		if err != nil || plan.GetIntermediate() {
			return true, err
		}
		if state, err := v.State(job); state != queue.Committed {
			all.failed = append(all.failed, job)
			return true, err
		}
		o, err := readOutput(chain, job)
		if err != nil {
			return false, err
		}
		o.variant, all.outputs = uint32(all.variants.Of(plan)), append(all.outputs, o)
		if len(all.outputs) > datasets.MaxListed || len(all.variants.List) > maxVariants {
			return false, invalid("inputs may come from at most %d jobs, with %d combinations of dataset and labels", datasets.MaxListed, maxVariants)
		}
		return true, nil
	})
}

// fetchMatches finds the files that a pattern picks. A job may rightly have none, as when a skim keeps nothing.
func (svc *Service) fetchMatches(ctx context.Context, all *results, pattern string) error {
	someInSteps := slices.ContainsFunc(all.outputs, func(o *output) bool { return o.inSteps })
	err := svc.fetchFiles(ctx, all.outputs, "", func(o *output, name string) bool {
		if stream := api.LogStream(name); stream != "" { // a log is data only for who spells it out
			return pattern != "" && (all.wildcardsPickLogs || !strings.ContainsAny(pattern, "*?[")) && glob.Picks(pattern, stream)
		}
		if name == api.RecordName {
			return pattern == name
		}
		name, _ = o.standsFor(name)
		return pattern == "" || glob.Steps{InJob: o.inSteps, InTask: someInSteps}.Picks(pattern, name)
	})
	if err == nil && !slices.ContainsFunc(all.outputs, func(o *output) bool { return len(o.files) > 0 }) {
		return invalid("no output of task %d matches %q", all.task, cmp.Or(pattern, "*"))
	}
	return err
}

// Merge implements api.TasksHandler.
func (svc *Service) Merge(ctx context.Context, req *api.MergeRequest) (*api.SubmitResponse, error) {
	laidOver, intent := req.LaidOver, req.GetIntent()
	req.LaidOver, req.Intent = nil, nil // a repeat may be laid over later files
	digest, err := svc.identify(ctx, req.GetKey(), req, req.GetBundle(), req.GetImage())
	if err != nil {
		return nil, err
	}
	ctx, _, unlock, err := svc.lockRetries(ctx, req.GetTask()) // so that its id says which of the task's files it has
	if err != nil {
		return nil, err
	}
	defer unlock()
	var warnings []string
	result, err := svc.submit(ctx, req.GetKey(), digest, svc.Queue.Room, func(r pebble.Reader, t *draft) error {
		status, err := readOriginal(ctx, r, req.GetTask())
		if err != nil {
			return err
		}
		source, err := queue.ReadChain(r, req.GetTask())
		if err != nil {
			return err
		}
		if err := cmp.Or(checkLaidOver(source, laidOver), svc.noteIntent(t, intent)); err != nil {
			return err
		}
		if t.info.Spec, err = split.MergeSpec(req, source[len(source)-1].Info.GetSpec()); err != nil {
			return err
		}
		for _, name := range split.UninheritedEnv(req, source[len(source)-1].Info.GetSpec()) {
			t.info.Warnings = append(t.info.Warnings, fmt.Sprintf("the merge does not get the task's %s, which an image cannot take: if it needs it, start its command with env %[1]s=VALUE", name))
		}
		t.info.Merges, t.info.FanIn = path.Clean(req.GetOutput()), req.GetFanIn()
		if err := t.readFrom(req.GetTask()); err != nil {
			return err
		}
		if status.GetState() != queue.Done {
			t.planLater()
			t.info.Awaits = t.info.GetSources()
			t.info.BorrowsFiles = req.GetBundle() == nil
			t.info.Warnings = append(t.info.Warnings, doubtOutput(source[0], t.info.GetMerges())...)
			warnings = t.info.GetWarnings()
			_, err := split.Tree(source, req.GetFanIn()) // to refuse now what would fail the merge when it starts
			return cmp.Or(err, split.CheckBracesEarly(t.info.GetSpec(), possibleLabels(r, t.info.GetSources())), t.add(&queue.Plan{}))
		}
		if t.inherited, err = readLineage(r, req.GetTask()); err != nil {
			return err
		}
		t.info.Warnings = append(t.info.Warnings, leftOutWarnings(ctx, r, t.inherited)...)
		warnings = t.info.GetWarnings()
		return svc.planTree(ctx, t)
	})
	if err == nil && result.Repeat {
		warnings, err = svc.firstWarnings(result.ID)
	}
	return svc.delivery.Announce(&api.SubmitResponse{Task: result.ID, Jobs: result.Count, Warnings: warnings, Repeated: result.Repeat}), err
}

func (svc *Service) planTree(ctx context.Context, t *draft) error {
	source, err := queue.ReadChain(t.r, t.info.GetSources()[0])
	if err != nil {
		return err
	}
	// A misspelt name is told now. The other jobs' outputs are looked at as the merge reaches them.
	err = source.Each(0, queue.Committed, func(_ *queue.View, job uint32) (bool, error) {
		first, err := readOutput(source, job)
		if err == nil {
			_, err = svc.fetchParts(ctx, []*output{first}, t.info.GetMerges())
		}
		return false, err
	})
	if err != nil {
		return err
	}
	plans, err := split.Tree(source, t.info.GetFanIn())
	var variants split.Variants
	for i := 0; i < len(plans) && err == nil; i++ {
		variants.Of(plans[i])
		err = t.add(plans[i])
	}
	if err != nil || t.lenient() {
		return err
	}
	t.keepText(variants.List)
	return split.CheckBraces(t.info.GetSpec(), variants.List)
}

// fetchParts returns each output's file of that name, or those of its kept steps in step order.
func (svc *Service) fetchParts(ctx context.Context, outputs []*output, name string) (parts []*api.File, err error) {
	err = svc.fetchFiles(ctx, outputs, name, func(o *output, member string) bool {
		if absent, standsIn := o.standsFor(member); standsIn {
			o.idle = o.idle || absent == name
			return false
		}
		_, rest, _ := api.CutStep(member)
		return member == name || o.inSteps && rest == name
	})
	for _, o := range outputs {
		// Kept steps are all in folders, so beside a file of that very name step-K/ is the program's own.
		if i := slices.IndexFunc(o.files, func(f *api.File) bool { return f.GetPath() == name }); i >= 0 {
			o.files = o.files[i : i+1]
		}
		slices.SortFunc(o.files, func(a, b *api.File) int { return api.CompareOutputs(a.GetPath(), b.GetPath()) })
		parts = append(parts, o.files...)
	}
	return parts, err
}
