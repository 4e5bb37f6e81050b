package local

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
	"example.org/tess/internal/site/trace"
)

// Input returns the machine's copy of an input, to release, and whether fill was used for it. No other owner gets that of one who is not nil.
func (s *Store) Input(ctx context.Context, file *api.File, owner any, fill filler) (it *Item, fetched bool, err error) {
	return s.get(ctx, s.wishInput(file, owner, fill))
}

func (s *Store) wishInput(file *api.File, owner any, fill filler) wish {
	// The key has more than the id, which a restore of the catalogue may give to another file, or to other bytes of this one.
	content := fmt.Sprintf("%x %d %d %d %q", file.GetHash(), file.GetRestore(), file.GetId(), file.GetSize(), file.GetPath())
	return wish{
		key: key{content, owner}, shelf: &s.inputs, size: file.GetSize(),
		look:   func(it *Item) error { return Intact(it.Stamp) },
		shares: func(error) bool { return true },
		fetch: func(ctx context.Context, it *Item) error {
			var arrived atomic.Int64
			s.backlog.Add(it.Size)
			defer func() { s.backlog.Add(arrived.Load() - it.Size) }()
			it.Blocks = trace.NewBlockSums(it.Size)
			return it.fetchFile(ctx, it.top, func(ctx context.Context, w io.Writer, offset, length int64) error {
				return fill(ctx, io.MultiWriter(io.NewOffsetWriter(it.Blocks, offset), WriterFunc(func(p []byte) (int, error) {
					arrived.Add(int64(len(p)))
					s.backlog.Add(-int64(len(p)))
					return w.Write(p)
				})), offset, length)
			})
		},
	}
}

// fetchFile makes the item one file, guarded by the sums of the bytes as they came.
func (it *Item) fetchFile(ctx context.Context, path string, fill filler) (err error) {
	var mu sync.Mutex
	var sums Sums
	it.Path = path
	it.Stamp, err = downloadRanges(ctx, path, it.Size, func(ctx context.Context, w io.Writer, offset, length int64) error {
		sum := crc32.NewIEEE()
		err := fill(ctx, io.MultiWriter(sum, w), offset, length)
		mu.Lock()
		defer mu.Unlock()
		sums = append(sums, filetree.Sum{Offset: offset, Length: length, CRC: sum.Sum32()})
		return err
	})
	slices.SortFunc(sums, func(a, b filetree.Sum) int { return cmp.Compare(a.Offset, b.Offset) })
	it.Stamp.Sums = sums
	it.guard = it.home.guardFile(path, it.Size, sums)
	return err
}

// A Use is what software is for.
type Use struct {
	Name   string
	Limits filetree.Limits
	// Transform, if set, changes the item once it is fetched. It may keep files in dir.
	Transform func(ctx context.Context, it *Item, dir string) error
	// Copied is set if programs get copies of a tree's files, which are checked as they are made.
	Copied bool
	// Yields is set if the job gives up its slot with one that it has waited behind, and that got nothing.
	Yields bool
}

// keyOf goes by content, so that what is sent again is here already. Whoever may read a file, and
// the packs that it names, has all that the item is made from.
func keyOf(in *api.Input, u Use) key {
	content := fmt.Sprintf("%s: %q %x", u.Name, in.GetFile().GetPath(), in.GetFile().GetHash())
	if len(in.GetFile().GetHash()) == 0 {
		content += fmt.Sprint(" file ", in.GetFile().GetId(), " ", in.GetFile().GetRestore())
	}
	for _, pack := range in.GetPacks() {
		content += " " + pack.GetFile().GetObject()
	}
	return key{content: content}
}

// Bring returns the machine's copy of sent files, an image or software, to release.
func (s *Store) Bring(ctx context.Context, in *api.Input, source stream.Source, u Use) (*Item, error) {
	it, _, err := s.get(ctx, wish{
		key: keyOf(in, u), shelf: &s.software, size: in.GetFile().GetSize(),
		shares: func(err error) bool { return u.Yields && errors.Is(err, fault.ErrNoSoftware) },
		fetch:  func(ctx context.Context, it *Item) error { return it.fetchSoftware(ctx, in, source, u) },
		look: func(it *Item) error {
			if it.Tree != nil && (it.copied || u.Transform == nil) { // a run uses little of software, and checks that
				return nil
			}
			return it.guard.glance()
		},
	})
	return it, err
}

func (it *Item) fetchSoftware(ctx context.Context, in *api.Input, source stream.Source, u Use) error {
	it.copied = u.Copied
	err := sandbox.MkdirAll(it.top)
	switch {
	case err != nil:
	case strings.HasSuffix(in.GetFile().GetPath(), filetree.Suffix):
		err = it.fetchTree(ctx, in, source, u)
	default:
		err = it.fetchFile(ctx, filepath.Join(it.top, "file"), func(ctx context.Context, w io.Writer, offset, length int64) error {
			return source.Copy(ctx, w, in, offset, length)
		})
		if err != nil {
			err = fault.OfRead(in, err)
		}
	}
	if err == nil && u.Transform != nil {
		err = u.Transform(ctx, it, it.top)
	}
	if err == nil && it.Path != it.Stamp.Path { // or it is still the one file that was fetched
		it.guard, err = it.home.guardTree(it.Path, it.Tree)
	}
	return err
}

func (it *Item) fetchTree(ctx context.Context, in *api.Input, source stream.Source, u Use) error {
	if in.GetFile().GetSize() > filetree.MaxIndex {
		return fault.Blame("the list of the %s is too large", u.Name)
	}
	var stored bytes.Buffer
	if err := source.Copy(ctx, &stored, in, 0, in.GetFile().GetSize()); err != nil {
		return fault.OfRead(in, err)
	}
	var packs []filetree.Stored
	for _, pack := range in.GetPacks() {
		packs = append(packs, filetree.Stored{
			Object: pack.GetFile().GetObject(), Size: pack.GetFile().GetSize(),
			Copy: func(ctx context.Context, w io.Writer, offset, length int64) error {
				if err := source.Copy(ctx, w, pack, offset, length); err != nil {
					return fault.OfRead(in, err)
				}
				return nil
			},
		})
	}
	index, err := filetree.Decode(stored.Bytes(), len(packs), u.Limits)
	var tree *filetree.Tree
	if err == nil {
		tree, err = filetree.Unpack(ctx, index, packs, filepath.Join(it.top, "tree"), it.home.trees())
	}
	if errors.Is(err, filetree.ErrInvalid) {
		return fault.Blame("cannot unpack the %s: %v", u.Name, err)
	} else if err != nil {
		return err
	}
	it.home.mu.Lock()
	defer it.home.mu.Unlock()
	it.Tree, it.Path, it.Size = tree, tree.Dir, tree.Bytes
	return nil
}

// trees lists the newest trees, whose files a new one may share.
func (s *Store) trees() (trees []*filetree.Tree) {
	const most = 32
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, it := range s.items {
		if it.Tree != nil && it.users > 0 {
			trees = append(trees, it.Tree)
		}
	}
	for _, it := range slices.Backward(s.software.unused) {
		if it.Tree != nil && len(trees) < most {
			trees = append(trees, it.Tree)
		}
	}
	return trees
}
