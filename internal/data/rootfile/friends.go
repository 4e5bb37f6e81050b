package rootfile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

// A friend is read entry by entry beside its input. The invariant: two files with entries, be they ROOT's or Parquet, are friends only if
// those are equally many, and something shows them to be in one order. That is a column which both have, or else the user's word.
// A comparison that could not be made has not passed.

const (
	// ErrUnproven means that nothing in two files shows them to have the same events.
	ErrUnproven = BadFileError("only their names pair them, since they do not both have a column event or eventNumber that tells their events apart")
	// ErrUnordered means that a friend was made from its input, and nothing shows that it has kept the order.
	ErrUnordered = BadFileError("nothing shows that it has kept the input's order, since they share no column that tells their events apart")
)

// A Ground is why two files are taken for friends.
type Ground int

// Each says more than the one before.
const (
	ByName   Ground = iota // only their names are alike, so their event numbers must agree
	ByOrigin               // a job made one from the other, or both together, so any column may show the order
	ByList                 // the user says so
)

// A side is one of two files that are compared.
type side struct {
	File
	rd      *Reader
	isInput bool
	trees   trees
}

func (s *side) ask(ctx context.Context, q question) (reply, error) {
	q.Size = s.Size
	r, err := s.rd.ask(ctx, q, s.Fetch)
	if bad, ok := errors.AsType[BadFileError](err); ok && s.isInput {
		err = "the input cannot be compared with it: " + bad
	}
	return r, err
}

// A pairing is an input and its friend.
type pairing struct {
	input, friend side
	ground        Ground
}

// Befriend finds the tree of a friend that goes with the named one of a file, and fails with a BadFileError unless they are friends.
// Without a name the file's tree is Events, or its only one, or else each that the friend may go with.
// It returns "" for a pair that has a better ground than its names, if the input has no entries to count, or the friend is of another format.
func (rd *Reader) Befriend(ctx context.Context, file, friend File, name string, ground Ground) (string, error) {
	p := pairing{side{File: file, rd: rd, isInput: true}, side{File: friend, rd: rd}, ground}
	known, err := p.list(ctx, cmp.Or(name, "Events"))
	switch own := p.input.trees.main(cmp.Or(name, "Events"), nil); {
	case err != nil:
		return "", err
	case known && own.Path != "":
		other := p.friend.trees.main(own.Path, p.input.trees)
		return other.Path, p.compare(ctx, own, other)
	case known && len(p.input.trees.filled()) > 0:
		return p.compareEach(ctx)
	case len(p.friend.trees.filled()) > 0 && len(p.input.trees) > 0:
		return "", BadFileError("it has entries, and the input has none")
	case ground == ByName:
		return "", ErrUnproven
	}
	return "", nil
}

// list finds both files' trees, if both are of a known format. A Parquet file has one, of the given name.
func (p *pairing) list(ctx context.Context, name string) (known bool, _ error) {
	for _, s := range []*side{&p.friend, &p.input} {
		var start bytes.Buffer
		if err := s.Fetch(&start, 0, min(s.Size, int64(len(magic)))); err != nil || start.String() != magic && start.String() != parquetMagic {
			return false, err
		}
	}
	for _, s := range []*side{&p.input, &p.friend} {
		r, err := s.ask(ctx, question{List: true, Tree: plainPath(name)})
		if err != nil {
			return false, err
		}
		s.trees = r.Trees
	}
	return true, nil
}

// compareEach is for an input of which any of several trees may be meant. Each of the friend's must go with one that has events,
// unless it is named like one that has none, such as a sum of weights. It returns the longest of them.
func (p *pairing) compareEach(ctx context.Context) (longest string, _ error) {
	const unclear = ". The input has several trees: if the job reads another, name that with --entries"
	ours := p.input.trees.longestFirst()
	for _, other := range p.friend.trees.longestFirst() {
		_, isNamesake := ours.named(other.Path)
		var err error
		if !isNamesake {
			err = differInEntries(ours[0], other) + unclear
		}
		for _, own := range ours {
			if isNamesake && own.Path != other.Path || !isNamesake && own.Entries != other.Entries {
				continue
			}
			numbers, askErr := p.input.ask(ctx, question{Tree: own.Path, Number: true})
			if askErr != nil {
				return "", askErr
			}
			if hasEvents := own.Entries == ours[0].Entries || eventColumn(numbers.Numbering.Names) != ""; !hasEvents {
				continue
			}
			if err = p.compare(ctx, own, other); err == nil {
				longest = cmp.Or(longest, other.Path)
				break
			} else if _, bad := errors.AsType[BadFileError](err); !bad {
				return "", err
			}
		}
		if err != nil {
			return "", err
		}
	}
	if longest == "" {
		return "", BadFileError("it has no tree that goes with the input's "+ours[0].Path) + unclear
	}
	return longest, nil
}

func differInEntries(own, other tree) BadFileError {
	return BadFileError(fmt.Sprintf("its %s has %d entries, and the input's %s has %d", other.Path, other.Entries, own.Path, own.Entries))
}

// compare fails unless two trees are friends. The friend's has no path if there is none.
func (p *pairing) compare(ctx context.Context, own, other tree) error {
	counted, err := p.input.ask(ctx, question{Tree: own.Path})
	if own.Entries = counted.Entries; err == nil && other.Path != "" {
		counted, err = p.friend.ask(ctx, question{Tree: other.Path})
		other.Entries = counted.Entries
	}
	switch {
	case err != nil:
		return err
	case other.Path == "" && own.Entries > 0:
		return BadFileError(fmt.Sprintf("it has neither a tree %s nor just one other with entries", own.Path))
	case other.Entries != own.Entries:
		return differInEntries(own, other)
	case own.Entries == 0:
		return nil
	}
	return p.compareOrder(ctx, own, other)
}

func (p *pairing) compareOrder(ctx context.Context, own, other tree) error {
	listed, err := p.friend.ask(ctx, question{Tree: other.Path, Number: true})
	if err != nil {
		return err
	}
	theirs := listed.Numbering
	var ours numbering
	if p.ground == ByOrigin || slices.ContainsFunc(theirs.Names, func(name string) bool { return roleOf(name) != "" }) {
		if listed, err = p.input.ask(ctx, question{Tree: own.Path, Number: true}); err != nil {
			return err
		}
		ours = listed.Numbering
	}
	digests := func(names [2]string) (a, b *digest, _ error) {
		mine, err := p.input.ask(ctx, question{Tree: own.Path, Number: true, Column: names[0]})
		if err != nil {
			return nil, nil, err
		}
		its, err := p.friend.ask(ctx, question{Tree: other.Path, Number: true, Column: names[1]})
		return mine.Numbering.Digest, its.Numbering.Digest, err
	}
	proven := p.ground == ByOrigin && own.Entries == 1
	for _, names := range sharedNumbers(ours.Names, theirs.Names) {
		a, b, err := digests(names)
		if err != nil {
			return err
		} else if !a.agrees(b) {
			return BadFileError(fmt.Sprintf("its column %s differs from the input's, so it has other events, or another order", names[1]))
		}
		proven = proven || numbersEvents(roleOf(names[0])) && (a.Changes > 0 && b.Changes > 0 || own.Entries == 1)
	}
	// Any other column of the input's may have been corrected, so one that differs says nothing.
	for _, name := range theirs.Names {
		if !proven && p.ground == ByOrigin && slices.Contains(ours.Names, name) {
			a, b, err := digests([2]string{name, name})
			if err != nil {
				return err
			}
			proven = a.agrees(b) && a.showsOrder(own.Entries) && b.showsOrder(own.Entries)
		}
	}
	switch {
	case proven:
		return nil
	case theirs.Reshuffled:
		return BadFileError("it was written by several threads, which change the order of the entries: write it with one, or copy the input's column event or eventNumber into it")
	case p.ground == ByName:
		return ErrUnproven
	case p.ground == ByOrigin:
		return ErrUnordered
	}
	return nil
}

func (all trees) named(name string) (tree, bool) {
	i := slices.IndexFunc(all, func(t tree) bool { return t.Path == plainPath(name) })
	if i < 0 {
		return tree{}, false
	}
	return tree{name, all[i].Entries}, true
}

// main is the tree of that name, or else the only one that has entries. Those that are named like one of an input's go with that one.
func (all trees) main(name string, input trees) tree {
	if t, found := all.named(name); found {
		return t
	}
	filled := all.filled()
	if len(filled) > 1 {
		filled = slices.DeleteFunc(filled, func(t tree) bool { _, taken := input.named(t.Path); return taken })
	}
	if len(filled) == 1 {
		return filled[0]
	}
	return tree{}
}

func (all trees) filled() trees {
	return slices.DeleteFunc(slices.Clone(all), func(t tree) bool { return t.Entries == 0 })
}

func (all trees) longestFirst() trees {
	return slices.SortedStableFunc(slices.Values(all), func(a, b tree) int { return cmp.Compare(b.Entries, a.Entries) })
}
