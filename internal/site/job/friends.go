package job

import (
	"context"
	"errors"

	"example.org/tess/api"
	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/site/job/fault"
)

// friendships is what an attempt has found of the friends of the inputs that it last checked.
type friendships struct {
	from, to int
	trees    map[string]string // by friend's name: its tree that goes with the input's
}

// check fails unless each friend of a step's inputs is known to have their events. ROOT itself would only warn, and go on with stale values.
func (f *friendships) check(ctx context.Context, a *Attempt, step int) error {
	from, to := a.plan.Inputs(step)
	if len(a.b.GetFriends()) == 0 || from == f.from && to == f.to {
		return nil
	}
	trees, wanted := map[string]string{}, a.b.GetProgram().GetEntries()
	for i := from; i < to; i++ {
		for _, named := range a.b.GetFriends() {
			input, friend := a.b.GetInputs()[i], named.GetInputs()[i]
			tree, err := a.runner.counter.Befriend(ctx, a.rootFile(ctx, input), a.rootFile(ctx, friend), wanted, groundOf(named, input.GetFile(), friend.GetFile()))
			if bad, ok := errors.AsType[rootfile.BadFileError](err); ok {
				if copied, mends := map[rootfile.BadFileError]string{
					rootfile.ErrUnproven: "the input's event numbers", rootfile.ErrUnordered: "the input's event numbers, or another column that has one number for each event,",
				}[bad]; mends {
					bad += rootfile.BadFileError(". Copy " + copied + " into the friend, or say which files pair with --friend-list " + named.GetName() + "=FILE")
				}
				return fault.Blame("%s cannot be the friend of %s (--friend %s): %v", friend.GetFile().Shown(), input.GetFile().Shown(), named.GetName(), bad)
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

// groundOf says why a friend goes with an input. The leader pairs an output only with what it was made from, or beside.
func groundOf(named *api.NamedInputs, input, friend *api.File) rootfile.Ground {
	switch maker, _ := friend.Maker(); {
	case named.GetListed() || friend.GetId() == input.GetId():
		return rootfile.ByList
	case maker != 0:
		return rootfile.ByOrigin
	}
	return rootfile.ByName
}
