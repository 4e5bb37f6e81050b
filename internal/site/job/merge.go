package job

import (
	"context"
	"fmt"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strconv"

	"example.org/tess/internal/syntax/glob"
)

// merge runs the merge command once for each output name, on that name's parts in step order.
func (a *Attempt) merge(ctx context.Context) ([]file, error) {
	if err := a.setAside(); err != nil {
		return nil, err
	}
	parts, stamps := map[string][]string{}, map[string][]stamp{}
	short := a.tooManyToName()
	for step, done := range a.done {
		for _, f := range done.outputs {
			at := filepath.Join(a.box.Inputs(), "step-"+strconv.Itoa(step), f.name)
			if i, found := slices.BinarySearch(short, f.name); found {
				at = filepath.Join(a.box.Inputs(), "m"+strconv.Itoa(i), strconv.Itoa(step)+path.Ext(f.name))
			}
			placed, err := f.place(at)
			if err != nil {
				return nil, err
			}
			stamps[f.name] = append(stamps[f.name], placed)
			parts[f.name] = append(parts[f.name], a.box.Inside(at))
		}
	}
	var merged []file
	for _, name := range slices.Sorted(maps.Keys(parts)) {
		a.shown = stamps[name]
		result, err := a.runUnstopped(ctx, func() ([]file, error) { return a.mergeOne(ctx, name, parts[name]) })
		if err != nil {
			return nil, fmt.Errorf("merge of %s: %w", name, err)
		}
		merged = append(merged, result...)
	}
	return merged, nil
}

// tooManyToName lists, in order, the outputs whose parts would not fit on a command line under their own names.
func (a *Attempt) tooManyToName() (names []string) {
	// Linux usually allows 2 MiB, for the environment too, and counts a pointer and a zero for each argument.
	const most, perArgument = 2<<20 - 128<<10, 9
	sizes, inputs := map[string]int{}, len(a.box.Inside(a.box.Inputs()))
	for step, done := range a.done {
		folder := inputs + len("/step-"+strconv.Itoa(step)+"/")
		for _, f := range done.outputs {
			sizes[f.name] += folder + len(f.name) + perArgument
		}
	}
	maps.DeleteFunc(sizes, func(_ string, size int) bool { return size <= most })
	return slices.Sorted(maps.Keys(sizes))
}

func (a *Attempt) mergeOne(ctx context.Context, name string, parts []string) ([]file, error) {
	args, err := a.plan.merge(name, parts)
	if err != nil {
		return nil, err
	}
	if err := a.runOnce(ctx, args, name); err != nil {
		return nil, err
	}
	return a.spool.collect(a.box, []string{glob.Escape(name)})
}
