package userapi

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/datasets"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/split"
	"example.org/tess/internal/syntax/glob"
	"example.org/tess/internal/syntax/units"
)

// await has the draft wait for some tasks, which the caller must be able to see. It reports whether they are done already.
func (t *draft) await(ctx context.Context, tasks []uint64) (done bool, err error) {
	t.info.Awaits, done = tasks, true
	for _, task := range tasks {
		s, err := readOriginal(ctx, t.r, task)
		if err != nil {
			return false, err
		}
		done = done && s.GetState() == queue.Done
	}
	return done, nil
}

// deferSplit drafts a task over other tasks' outputs, with one job to stand for its own until it starts.
// If those outputs are there, it refuses now what would fail the task then.
func (svc *Service) deferSplit(ctx context.Context, t *draft, risk *risk) (warnings []string, err error) {
	spec := t.info.GetSpec()
	further, err := svc.nameSeconds(ctx, t)
	if err != nil {
		return nil, err
	}
	done, err := t.await(ctx, spec.GetInputTasks())
	if err = cmp.Or(err, split.CheckBracesEarly(spec, possibleLabels(t.r, spec.GetInputTasks()))); err != nil {
		return nil, err
	}
	if done {
		trial := &draft{info: &queue.Info{Spec: proto.CloneOf(spec)}, r: t.r, enter: t.enter, seconds: t.seconds}
		if t.leave != nil { // its turn does for both
			trial.leave = func() {}
		}
		defer trial.close()
		if _, err := svc.rehearseSplit(ctx, trial, func(plan *queue.Plan) error { risk.add(plan); return nil }); err != nil {
			return nil, err
		}
		warnings = leftOutWarnings(ctx, t.r, trial.inherited)
	}
	for _, task := range spec.GetInputTasks() {
		v, err := queue.Read(t.r, task)
		if err != nil {
			return nil, err
		}
		if name := spec.GetGlob(); !done && name != "" && glob.Escape(name) == name {
			warnings = append(warnings, doubtOutput(v, name)...)
		}
	}
	t.planLater()
	t.info.Sources = spec.GetInputTasks()
	if _, err := t.await(ctx, split.Awaited(spec)); err != nil {
		return nil, err
	}
	if len(spec.SecondInputs()) > 0 {
		if err := t.readDatasets(further); err != nil {
			return nil, err
		}
	}
	return warnings, t.add(&queue.Plan{})
}

// doubtOutput warns of a name that is like none of an unfinished task's outputs. Only the jobs will tell for sure.
func doubtOutput(source *queue.View, name string) []string {
	outputs := source.Info.GetSpec().GetProgram().GetOutputs()
	like := func(pattern string) bool {
		pattern = path.Clean(pattern)
		return strings.Contains(pattern, "{") || strings.Contains(name, "/") || glob.Match(path.Base(pattern), name)
	}
	if len(outputs) == 0 || name == "stdout" || name == "stderr" || slices.ContainsFunc(outputs, like) {
		return nil
	}
	return []string{fmt.Sprintf("task %d keeps %s, and this task will fail unless %s is among them", source.ID, strings.Join(outputs, ", "), name)}
}

// rehearseSplit splits a task over other tasks' outputs, and logs nothing. Its plans' files are places among those returned.
func (svc *Service) rehearseSplit(ctx context.Context, t *draft, emit func(*queue.Plan) error) ([]*api.File, error) {
	spec := t.info.GetSpec()
	if done, err := t.await(ctx, spec.GetInputTasks()); err != nil {
		return nil, err
	} else if !done {
		return nil, record.Refuse(record.ErrTooEarly, "its jobs cannot be known until its --input-task is done")
	}
	sources, err := t.readSources(spec.GetInputTasks())
	if err != nil {
		return nil, err
	}
	if t.inherited, err = readLineage(t.r, spec.GetInputTasks()...); err != nil {
		return nil, err
	}
	files, err := svc.fetchSources(ctx, sources, spec.GetGlob(), inputsMeet(spec))
	if err != nil {
		return nil, err
	}
	for i, f := range files {
		f.Id = uint64(i)
	}
	t.seconds.among(files)
	return files, t.splitSources(sources, untilDone(ctx, emit))
}

// lenient reports whether the draft is of a task that was accepted when a wildcard picked logs, and unfilled braces were text.
// It means what it meant then.
func (t *draft) lenient() bool { return t.info.GetUnplanned() && !t.info.GetStrictPlan() }

// manySources is how many jobs or files may be read without a turn to be large.
const manySources = 10_000

// readSources reads the results of some tasks for the draft.
func (t *draft) readSources(tasks []uint64) (sources []*results, _ error) {
	jobs := uint32(0)
	for _, task := range tasks {
		chain, err := queue.ReadChain(t.r, task)
		if err != nil {
			return nil, err
		}
		jobs += chain[len(chain)-1].Info.GetSpan() + chain[0].Info.GetSpan()
		if jobs > manySources {
			if err := t.awaitLargeTurn(); err != nil {
				return nil, err
			}
		}
		all, err := readResults(chain)
		if err != nil {
			return nil, err
		}
		all.wildcardsPickLogs = t.lenient()
		sources = append(sources, all)
	}
	return sources, nil
}

// fetchSources finds the sources' files that a pattern picks, and returns them all.
func (svc *Service) fetchSources(ctx context.Context, sources []*results, pattern string, how meeting) (files []*api.File, _ error) {
	count := 0
	for _, source := range sources {
		if err := svc.fetchMatches(ctx, source, pattern); err != nil {
			return nil, err
		}
		for _, o := range source.outputs {
			count += len(o.files)
		}
		if count > datasets.MaxListed {
			return nil, invalid("a task may run over at most %d outputs of others", datasets.MaxListed)
		}
	}
	leaveOutStandIns(sources, how)
	for _, source := range sources {
		for _, o := range source.outputs {
			slices.SortStableFunc(o.files, func(a, b *api.File) int { return api.CompareOutputs(a.GetPath(), b.GetPath()) })
			files = append(files, o.files...)
		}
	}
	return files, nil
}

// splitSources divides the sources' files into the draft's jobs.
func (t *draft) splitSources(sources []*results, emit func(*queue.Plan) error) error {
	spec := t.info.GetSpec()
	if !spec.GetGather() {
		return t.split(spec, outputSets(sources), emit)
	}
	set, err := gatherSet(sources)
	if err = cmp.Or(err, checkInputList(spec, set.Env[api.InputsVariable])); err != nil {
		return err
	}
	return t.split(spec, split.Inputs{Sets: []split.Set{set}}, emit)
}

var readsVariable = regexp.MustCompile(`\$\{?` + api.InputsVariable + `\b`)

// checkInputList refuses a list of inputs that is too long for the way in which the job reads it.
func checkInputList(spec *api.TaskSpec, list string) error {
	const longestList = 4 << 20
	command := strings.Join(spec.GetProgram().GetCommand(), " ")
	long, readsFile := len(list) > api.LongestVariable, strings.Contains(command, api.InputsFileVariable)
	switch {
	case len(list) > longestList:
		return invalid("the names and labels of the inputs take %s, and the limit for --gather is %s: use `tess merge` first",
			units.Size(len(list)).Human(), units.Size(longestList).Human())
	case long && !readsFile && readsVariable.MatchString(command):
		return invalid("the list of the inputs is too long for $%s: read it from the file $%s", api.InputsVariable, api.InputsFileVariable)
	}
	return nil
}

// sourceLabel tells apart the jobs over two tasks' outputs whose dataset and labels are the same, so that no merge adds them up.
const sourceLabel = "input_task"

// outputSets gives each source's files as a set. Jobs keep the dataset and labels of their inputs.
func outputSets(sources []*results) (in split.Inputs) {
	var seen split.Variants
	clash := false
	for _, source := range sources {
		for _, v := range source.variants.List {
			known := len(seen.List)
			clash = seen.Of(&queue.Plan{Dataset: v.GetDataset(), Labels: v.GetLabels()}) < known || clash
		}
	}
	for _, source := range sources {
		set := setOf(source.outputs, func(o *output) uint32 { return o.variant })
		for _, v := range source.variants.List {
			if clash { // the label may already tell apart the sources of this source
				v = proto.CloneOf(v)
				value := path.Join(v.GetLabels()[sourceLabel], strconv.FormatUint(source.task, 10))
				proto.Merge(v, &catalog.Variant{Labels: map[string]string{sourceLabel: value}})
			}
			set.Variants = append(set.Variants, v)
		}
		in.Sets = append(in.Sets, set)
	}
	return in
}

func setOf(outputs []*output, variant func(*output) uint32) (set split.Set) {
	for _, o := range outputs {
		set.Files += uint64(len(o.files))
	}
	set.Members = func(fn func(catalog.Member) (bool, error)) error {
		for _, o := range outputs {
			for _, f := range o.files {
				if more, err := fn(catalog.Member{File: f.GetId(), Size: f.GetSize(), Variant: variant(o)}); !more || err != nil {
					return err
				}
			}
		}
		return nil
	}
	return set
}

// gatherSet keeps the dataset and labels that all the outputs share. Those of each are in TESS_INPUTS, since
// a fit must tell its inputs apart, and they may all have one name.
func gatherSet(sources []*results) (split.Set, error) {
	type described struct {
		Task    uint64            `json:"task"`
		Job     uint32            `json:"job"`
		Name    string            `json:"name"`
		Dataset string            `json:"dataset"`
		Labels  map[string]string `json:"labels"`
		Meta    map[string]string `json:"meta,omitempty"`
	}
	var outputs []*output
	var inputs []described
	common := proto.CloneOf(sources[0].variants.List[0])
	for _, source := range sources {
		outputs = append(outputs, source.outputs...)
		for _, o := range source.outputs {
			v := source.variants.List[o.variant]
			if v.GetDataset() != common.GetDataset() {
				common.Dataset = ""
			}
			maps.DeleteFunc(common.GetLabels(), func(name, value string) bool { return v.GetLabels()[name] != value })
			common.Meta = split.Agreed(common.GetMeta(), v.GetMeta())
			labels := map[string]string{}
			maps.Copy(labels, v.GetLabels())
			for _, f := range o.files[:min(len(o.files), max(split.MaxJobInputs-len(inputs), 0))] {
				inputs = append(inputs, described{source.task, o.job, f.GetPath(), v.GetDataset(), labels, v.GetMeta()})
			}
		}
	}
	set := setOf(outputs, func(*output) uint32 { return 0 })
	set.Variants = []*catalog.Variant{common}
	text, err := json.Marshal(inputs)
	set.Env = map[string]string{api.InputsVariable: string(text)}
	return set, err
}
