package job

import (
	"context"
	"errors"

	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/inputs"
	"example.org/tess/internal/site/trace"
)

// views is how the ranges after the first see an input and its friends. See rootfile.View.
type views struct {
	from int              // the first of them in Binding.Paired
	all  []*rootfile.View // nil until they are made. One that has nothing to hide has nil.
	// traced is one that is given as a copy, if any is. Only the tracer would see that read, so the program is traced whatever its task says.
	traced *rootfile.View
}

// show gives the program the files that the steps from step up to end are to see.
func (v *views) show(ctx context.Context, a *Attempt, step, end int) error {
	from, _ := a.plan.Files(step)
	first, last := a.counted.Between(step, end)
	if from != v.from {
		*v = views{from: from}
	}
	if first > 0 && first < last && v.all == nil {
		if err := v.make(ctx, a, step); err != nil {
			return err
		}
	}
	v.traced = nil
	for k, view := range v.all {
		if first == 0 {
			view = nil
		}
		if err := a.inputs.Show(ctx, from+k, view); err != nil {
			return err
		}
		if asCopy := !a.setup.tenant.Fuse && !a.b.GetProgram().GetStream(); view != nil && asCopy {
			v.traced = view
		}
	}
	if v.traced != nil && !a.box.Traces() {
		a.resident.Stop() // it starts again, traced
	}
	return nil
}

// debugged is the function of that name, for a program that may be traced only for its view.
func (v *views) debugged(a *Attempt, failed bool) error {
	if a.box.SeenOfProgram()[trace.Untraceable] == trace.Debugger && v.traced != nil && a.b.GetProgram().RefusesTracing() {
		return inputs.Unwatched(v.traced, "this machine has no FUSE, and the program starts a debugger, strace or LeakSanitizer, which cannot be traced")
	}
	return debugged(a.box, failed)
}

func (v *views) make(ctx context.Context, a *Attempt, step int) (err error) {
	i, _ := a.plan.Inputs(step)
	all := make([]*rootfile.View, a.plan.Width())
	for k := range all {
		in, tree := a.b.GetInputs()[i], a.b.GetProgram().GetEntries()
		if k > 0 {
			friend := a.b.GetFriends()[k-1]
			if in, tree = friend.GetInputs()[i], a.friends.trees[friend.GetName()]; tree == "" { // it is of another format
				continue
			}
		}
		all[k], err = a.runner.counter.View(ctx, a.rootFile(ctx, in), tree, a.b.GetProgram().GetAlsoRead())
		if key, ok := errors.AsType[rootfile.MetadataError](err); ok {
			return inputs.HasTotal(in, string(key))
		} else if bad, ok := errors.AsType[rootfile.BadFileError](err); ok {
			return fault.Blame("cannot list the objects of %s (--entries): %v", in.GetFile().Shown(), bad)
		} else if err != nil {
			return err
		}
	}
	v.all = all
	return nil
}
