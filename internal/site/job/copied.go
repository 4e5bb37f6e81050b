package job

import (
	"context"
	"io"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/outputs"
	"example.org/tess/internal/site/job/saves"
)

// A skim that copies its file's Runs tree does so once for each range, and the sum of weights is then too large.
// Only the attempt that runs a range can read its input, so it notes the copies. They are compared wherever two ranges meet.

// copiedTrees returns the trees and histograms of a step's input and its friends that its outputs hold whole, or nil if there are none.
func (a *Attempt) copiedTrees(ctx context.Context, step int, files []outputs.File) (*saves.Copied, error) {
	i, _ := a.plan.Inputs(step)
	in := a.b.GetInputs()[i]
	originals := map[string]*api.Input{"": in} // by what comes before their trees' names
	for _, friend := range a.b.GetFriends() {
		originals["friend "+friend.GetName()+"'s "] = friend.GetInputs()[i]
	}
	var all []string
	for whose, in := range originals {
		original := rootfile.File{Size: in.GetFile().GetSize(), Fetch: func(w io.Writer, offset, length int64) error {
			return a.meter.Copy(ctx, w, in, offset, length)
		}}
		for _, f := range files {
			trees, err := a.runner.counter.Copies(ctx, original, rootfile.File{Size: f.Size, Fetch: f.Copy})
			if err != nil {
				return nil, err
			}
			for _, tree := range trees {
				all = append(all, whose+tree)
			}
		}
	}
	if all == nil {
		return nil, nil
	}
	slices.Sort(all)
	return &saves.Copied{Input: in.GetFile().GetPath(), Trees: slices.Compact(all)}, nil
}

// repeatedTree fails the job if a run has copied a tree that one of those before it has, from the same file.
func repeatedTree(before []saves.Finished, run saves.Finished) error {
	file := func(f saves.Finished) int { return (f.End - 1) / api.EntrySteps }
	for _, earlier := range slices.Backward(before) {
		if run.Copied == nil || file(earlier) != file(run) {
			break
		} else if earlier.Copied == nil {
			continue
		}
		again := slices.DeleteFunc(slices.Clone(run.Copied.Trees), func(tree string) bool { return !slices.Contains(earlier.Copied.Trees, tree) })
		if len(again) > 0 {
			return fault.Blame("%s: two ranges each returned a whole copy of its %s, which would be counted twice: copy it only when {first} is 0, or leave out --entries",
				run.Copied.Input, strings.Join(again, " and "))
		}
	}
	return nil
}
