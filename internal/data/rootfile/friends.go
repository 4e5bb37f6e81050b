package rootfile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

// Befriend finds the tree of a friend that goes with one of a file, and fails with a BadFileError unless they have as many entries,
// and the same numbers for their first events. Without a name the file's tree is Events, or else the one that the friend's suggests.
// It returns "" if there is nothing to compare: one is not a ROOT file, or the file has no tree with entries.
func (rd *Reader) Befriend(ctx context.Context, file, friend File, name string) (string, error) {
	for _, f := range []File{friend, file} {
		if isROOT, err := f.isROOT(); !isROOT {
			return "", err
		}
	}
	own, found, err := rd.mainTree(ctx, file, cmp.Or(name, "Events"))
	if !found && err == nil {
		own, found, err = rd.suggestedTree(ctx, file, friend)
	}
	if !found || err != nil {
		return "", err
	}
	other, found, err := rd.mainTree(ctx, friend, own.Path)
	switch {
	case err != nil:
		return "", err
	case !found && own.Entries > 0:
		return "", BadFileError(fmt.Sprintf("it has neither a tree %s nor just one other with entries", own.Path))
	case other.Entries != own.Entries:
		return "", BadFileError(fmt.Sprintf("its %s has %d entries, and the input's %s has %d", other.Path, other.Entries, own.Path, own.Entries))
	}
	return other.Path, rd.compareEvents(ctx, file, friend, own, other)
}

// suggestedTree is the longest of a file's trees whose name the friend has too, or else whose count it has, or else the longest.
func (rd *Reader) suggestedTree(ctx context.Context, file, friend File) (_ tree, found bool, _ error) {
	own, err := rd.treesOf(ctx, file)
	others, otherErr := rd.treesOf(ctx, friend)
	if err = cmp.Or(err, otherErr); len(own) == 0 || err != nil {
		return tree{}, false, err
	}
	slices.SortStableFunc(own, func(a, b tree) int { return cmp.Compare(b.Entries, a.Entries) })
	for _, t := range own {
		_, err := rd.Count(ctx, friend.Size, t.Path, friend.Fetch) // which finds an empty one too
		if _, bad := errors.AsType[BadFileError](err); !bad {
			return t, err == nil, err
		}
	}
	return own[max(slices.IndexFunc(own, func(t tree) bool { return slices.ContainsFunc(others, t.like) }), 0)], true, nil
}

// compareEvents fails if two trees number their first events differently, as CMS or ATLAS name those numbers.
func (rd *Reader) compareEvents(ctx context.Context, file, friend File, own, other tree) error {
	names := []string{"run", "luminosityBlock", "event", "runNumber", "mcChannelNumber", "eventNumber"}
	numbers := func(f File, t tree) (sample, error) {
		t.Columns = names
		r, err := rd.ask(ctx, question{Size: f.Size, List: true, Like: []tree{t}}, f.Fetch)
		if _, bad := errors.AsType[BadFileError](err); bad || err == nil && len(r.Trees) == 0 {
			return sample{}, nil
		} else if err != nil {
			return nil, err
		}
		return r.Trees[0].Sample, nil
	}
	theirs, err := numbers(friend, other)
	if names = slices.DeleteFunc(names, func(name string) bool { return len(theirs[name]) == 0 }); len(names) == 0 {
		return err
	}
	ours, err := numbers(file, own)
	for _, name := range names {
		if a, b := ours[name], theirs[name]; !sameNumbers(a, b) && !sameNumbers(rounded(a), b) && !sameNumbers(a, rounded(b)) { // one may have only 32 bits
			return BadFileError(fmt.Sprintf("its column %s differs from the input's, so it has other events, or another order", name))
		}
	}
	return err
}

// treesOf lists those that have entries.
func (rd *Reader) treesOf(ctx context.Context, f File) ([]tree, error) {
	r, err := rd.ask(ctx, question{Size: f.Size, List: true}, f.Fetch)
	return slices.DeleteFunc(r.Trees, func(t tree) bool { return t.Summed }), err
}

func (f File) isROOT() (bool, error) {
	var start bytes.Buffer
	err := f.Fetch(&start, 0, min(f.Size, int64(len(magic))))
	return err == nil && start.String() == magic, err
}

// mainTree is the one of that name, or else the only one that has entries.
func (rd *Reader) mainTree(ctx context.Context, f File, name string) (_ tree, found bool, _ error) {
	entries, err := rd.Count(ctx, f.Size, name, f.Fetch)
	if _, bad := errors.AsType[BadFileError](err); !bad {
		return tree{Path: name, Entries: entries}, err == nil, err
	}
	all, err := rd.treesOf(ctx, f)
	if len(all) != 1 || err != nil {
		return tree{}, false, err
	}
	return all[0], true, nil
}
