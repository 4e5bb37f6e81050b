package rootfile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
)

// Befriend finds the tree of a friend that goes with one of a file, and fails with a BadFileError unless they have as many entries.
// Without a name the file's tree is Events. Either file may instead have only one tree, of any name.
// It returns "" if there is nothing to compare: one is not a ROOT file, or no name is given and the file has no such tree.
func (rd *Reader) Befriend(ctx context.Context, file, friend File, name string) (string, error) {
	for _, f := range []File{friend, file} {
		if isROOT, err := f.isROOT(); !isROOT {
			return "", err
		}
	}
	own, found, err := rd.mainTree(ctx, file, cmp.Or(name, "Events"))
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
	return other.Path, nil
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
	r, err := rd.ask(ctx, question{Size: f.Size, List: true}, f.Fetch)
	if len(r.Trees) != 1 || err != nil {
		return tree{}, false, err
	}
	return r.Trees[0], true, nil
}
