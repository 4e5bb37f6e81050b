package job

import (
	"context"
	"errors"
	"io"

	"example.org/tess/api"
	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/site/job/fault"
)

// friendships is what an attempt has found of the friends of the inputs that it last checked.
type friendships struct {
	from, to int
	trees    map[string]string // by friend's name: its tree that goes with the input's
}

// check fails unless each friend of a step's inputs has their entries. ROOT itself would only warn, and go on with stale values.
func (f *friendships) check(ctx context.Context, a *Attempt, step int) error {
	from, to := a.plan.Inputs(step)
	if len(a.b.GetFriends()) == 0 || from == f.from && to == f.to {
		return nil
	}
	open := func(in *api.Input) rootfile.File {
		return rootfile.File{Size: in.GetFile().GetSize(), Fetch: func(w io.Writer, offset, length int64) error {
			return a.meter.Copy(ctx, w, in, offset, length)
		}}
	}
	trees, wanted := map[string]string{}, a.b.GetProgram().GetEntries()
	for i := from; i < to; i++ {
		for _, named := range a.b.GetFriends() {
			friend := named.GetInputs()[i]
			tree, err := a.runner.counter.Befriend(ctx, open(a.b.GetInputs()[i]), open(friend), wanted)
			if bad, ok := errors.AsType[rootfile.BadFileError](err); ok {
				return fault.Blame("%s cannot be the friend of %s (--friend %s): %v", friend.GetFile().Shown(), a.b.GetInputs()[i].GetFile().Shown(), named.GetName(), bad)
			} else if err != nil {
				return err
			}
			if tree != "" {
				trees[named.GetName()] = tree
			}
		}
	}
	*f = friendships{from, to, trees}
	return nil
}
