package job

import (
	"context"
	"fmt"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strconv"

	"example.org/tess/api"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/outputs"
	"example.org/tess/internal/site/job/saves"
	"example.org/tess/internal/syntax/glob"
)

// merge runs the merge command once for each output name, on that name's parts in step order.
func (a *Attempt) merge(ctx context.Context) ([]outputs.File, error) {
	if err := a.setAside(); err != nil {
		return nil, err
	}
	parts, stamps := map[string][]string{}, map[string][]local.Stamp{}
	short := tooManyToName(a.progress.Done, a.box.Inside(a.box.Inputs()))
	for step, done := range a.progress.Done {
		for _, f := range done.Outputs {
			at := filepath.Join(a.box.Inputs(), "step-"+strconv.Itoa(step), f.Name)
			if i, found := slices.BinarySearch(short, f.Name); found {
				at = filepath.Join(a.box.Inputs(), "m"+strconv.Itoa(i), strconv.Itoa(step)+path.Ext(f.Name))
			}
			placed, err := f.Place(at)
			if err != nil {
				return nil, err
			}
			stamps[f.Name] = append(stamps[f.Name], placed)
			parts[f.Name] = append(parts[f.Name], a.box.Inside(at))
		}
	}
	var merged []outputs.File
	for _, name := range slices.Sorted(maps.Keys(parts)) {
		a.shown = stamps[name]
		result, err := a.runUnstopped(ctx, func() ([]outputs.File, error) { return a.mergeOne(ctx, name, parts[name]) })
		if err != nil {
			return nil, fmt.Errorf("merge of %s: %w", name, err)
		}
		merged = append(merged, result...)
	}
	return merged, nil
}

// tooManyToName lists, in order, the outputs whose parts would not fit on a command line under their own names.
func tooManyToName(runs []saves.Finished, inputs string) (names []string) {
	// Linux usually allows 2 MiB, for the environment too, and counts a pointer and a zero for each argument.
	const most, perArgument = 2<<20 - 128<<10, 9
	sizes := map[string]int{}
	for step, done := range runs {
		folder := len(inputs + "/step-" + strconv.Itoa(step) + "/")
		for _, f := range done.Outputs {
			sizes[f.Name] += folder + len(f.Name) + perArgument
		}
	}
	maps.DeleteFunc(sizes, func(_ string, size int) bool { return size <= most })
	return slices.Sorted(maps.Keys(sizes))
}

func (a *Attempt) mergeOne(ctx context.Context, name string, parts []string) ([]outputs.File, error) {
	args, err := a.plan.Merge(name, parts)
	if err != nil {
		return nil, err
	}
	if err := a.runOnce(ctx, args, name); err != nil {
		return nil, a.opts.Probe.afterMerge(ctx, a, args, err)
	}
	a.spool.Final = true
	result, err := a.spool.Collect(a.box, []string{glob.Escape(name)})
	if isSkim := slices.Contains(a.b.GetProgram().GetOutputs(), api.RecordName); isSkim && err != nil {
		if empty, absent := a.spool.Collect(a.box, []string{glob.Escape(name + api.EmptySuffix)}); absent == nil {
			return empty, nil
		}
	}
	return result, err
}
