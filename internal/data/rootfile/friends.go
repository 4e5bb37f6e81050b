package rootfile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// ErrUnproven means that nothing in two files shows them to have the same events.
const ErrUnproven = BadFileError("only their names pair them, since they do not both have a column event or eventNumber that tells their events apart")

// A Ground is why two files are taken for friends.
type Ground int

// Each says more than the one before.
const (
	ByName   Ground = iota // only their names are alike
	ByOrigin               // a job made one from the other, or both together
	ByList                 // the user says so
)

// ErrUnordered means that a friend's origin does not show that it has its input's order.
const ErrUnordered = BadFileError("it has no event numbers, and ROOT wrote it as an RNTuple of several clusters, which threads leave in any order")

// Befriend finds the tree of a friend that goes with one of a file. It fails with a BadFileError unless they have as many entries, and
// agree in all the event numbers that both have. They must have some, unless there is a better ground than their names.
// Without a name the file's tree is Events, or else the one that the friend's suggests.
// It returns "" for a pair that has such a ground and no trees.
func (rd *Reader) Befriend(ctx context.Context, file, friend File, name string, ground Ground) (string, error) {
	own, other, err := rd.pairedTrees(ctx, file, friend, cmp.Or(name, "Events"))
	switch {
	case err != nil:
		return "", err
	case own.Path == "" && ground == ByName:
		return "", ErrUnproven
	case other.Path == "" && own.Entries > 0:
		return "", BadFileError(fmt.Sprintf("it has neither a tree %s nor just one other with entries", own.Path))
	case other.Entries != own.Entries:
		return "", BadFileError(fmt.Sprintf("its %s has %d entries, and the input's %s has %d", other.Path, other.Entries, own.Path, own.Entries))
	case own.Entries == 0:
		return other.Path, nil
	}
	return other.Path, rd.compareEvents(ctx, file, friend, own, other, ground)
}

// pairedTrees returns a tree with no path for a file that has none to compare.
func (rd *Reader) pairedTrees(ctx context.Context, file, friend File, name string) (own, other tree, _ error) {
	for _, f := range []File{friend, file} {
		if isROOT, err := f.isROOT(); !isROOT {
			return own, other, err
		}
	}
	ours, err := rd.ask(ctx, question{Size: file.Size, List: true}, file.Fetch)
	if err != nil {
		return own, other, ofInput(err)
	}
	theirs, err := rd.ask(ctx, question{Size: friend.Size, List: true}, friend.Fetch)
	if err != nil {
		return own, other, err
	}
	if own = ours.Trees.main(name); own.Path == "" {
		own = ours.Trees.suggestedBy(theirs.Trees)
	}
	if own.Path == "" {
		return own, other, nil
	}
	if own.Entries, err = rd.Count(ctx, file.Size, own.Path, file.Fetch); err != nil {
		return own, other, ofInput(err)
	}
	if other = theirs.Trees.main(own.Path); other.Path != "" {
		other.Entries, err = rd.Count(ctx, friend.Size, other.Path, friend.Fetch)
	}
	return own, other, err
}

// ofInput says which of the two files an error is about.
func ofInput(err error) error {
	if bad, ok := errors.AsType[BadFileError](err); ok {
		return "the input cannot be compared with it: " + bad
	}
	return err
}

func (rd *Reader) compareEvents(ctx context.Context, file, friend File, own, other tree, ground Ground) error {
	theirs, err := rd.ask(ctx, question{Size: friend.Size, Tree: other.Path, Number: true}, friend.Fetch)
	if err != nil {
		return err
	}
	var ours reply
	if len(theirs.Numbering.Columns) > 0 {
		if ours, err = rd.ask(ctx, question{Size: file.Size, Tree: own.Path, Number: true}, file.Fetch); err != nil {
			return ofInput(err)
		}
	}
	proven := false
	for _, name := range slices.Sorted(maps.Keys(ours.Numbering.Columns)) {
		a, b := ours.Numbering.Columns[name], theirs.Numbering.Columns[name]
		if b == nil {
			continue
		}
		if !a.agrees(b) {
			return BadFileError(fmt.Sprintf("its column %s differs from the input's, so it has other events, or another order", b.Name))
		}
		proven = proven || numbersEvents(name) && (a.Varies && b.Varies || own.Entries == 1)
	}
	switch {
	case proven:
		return nil
	case theirs.Numbering.Reshuffled:
		return BadFileError("it was written by several threads, which change the order of the entries: write it with one, or copy the input's column event or eventNumber into it")
	case ground == ByName:
		return ErrUnproven
	case ground == ByOrigin && theirs.Numbering.Unordered:
		return ErrUnordered
	}
	return nil
}

func (f File) isROOT() (bool, error) {
	var start bytes.Buffer
	err := f.Fetch(&start, 0, min(f.Size, int64(len(magic))))
	return err == nil && start.String() == magic, err
}

// main is the tree of that name, or else the only one that has entries.
func (all trees) main(name string) tree {
	if i := slices.IndexFunc(all, func(t tree) bool { return t.Path == plainPath(name) }); i >= 0 {
		return tree{name, all[i].Entries}
	}
	if filled := all.filled(); len(filled) == 1 {
		return filled[0]
	}
	return tree{}
}

func (all trees) filled() trees {
	return slices.DeleteFunc(slices.Clone(all), func(t tree) bool { return t.Entries == 0 })
}

// suggestedBy is the longest tree whose name a friend has too, or else whose count it has, or else the longest.
func (all trees) suggestedBy(friend trees) tree {
	filled := all.filled()
	slices.SortStableFunc(filled, func(a, b tree) int { return cmp.Compare(b.Entries, a.Entries) })
	for _, alike := range []func(a, b tree) bool{
		func(a, b tree) bool { return a.Path == b.Path },
		func(a, b tree) bool { return a.Entries == b.Entries },
	} {
		for _, t := range filled {
			if slices.ContainsFunc(friend, func(other tree) bool { return alike(t, other) }) {
				return t
			}
		}
	}
	return append(filled, tree{})[0]
}
