package job

import (
	"bytes"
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
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
)

// input returns the machine's copy of an input, to release, and whether fill was used for it. No other owner gets that of one who is not nil.
func (s *store) input(ctx context.Context, file *api.File, owner any, fill filler) (it *item, fetched bool, err error) {
	return s.get(ctx, s.wishInput(file, owner, fill))
}

func (s *store) wishInput(file *api.File, owner any, fill filler) wish {
	// The key has more than the id, which a restore of the catalogue may give to another file, or to other bytes of this one.
	content := fmt.Sprintf("%x %d %d %d %q", file.GetHash(), file.GetRestore(), file.GetId(), file.GetSize(), file.GetPath())
	return wish{
		key: key{content, owner}, shelf: &s.inputs, size: file.GetSize(),
		look:   func(it *item) error { return intact(it.stamp) },
		shares: func(error) bool { return true },
		fetch: func(ctx context.Context, it *item) error {
			var arrived atomic.Int64
			s.backlog.Add(it.size)
			defer func() { s.backlog.Add(arrived.Load() - it.size) }()
			return it.fetchFile(ctx, it.top, func(ctx context.Context, w io.Writer, offset, length int64) error {
				return fill(ctx, writerFunc(func(p []byte) (int, error) {
					arrived.Add(int64(len(p)))
					s.backlog.Add(-int64(len(p)))
					return w.Write(p)
				}), offset, length)
			})
		},
	}
}

// fetchFile makes the item one file, guarded by the sums of the bytes as they came.
func (it *item) fetchFile(ctx context.Context, path string, fill filler) (err error) {
	var mu sync.Mutex
	var sums []rangeSum
	it.path = path
	it.stamp, err = downloadRanges(ctx, path, it.size, func(ctx context.Context, w io.Writer, offset, length int64) error {
		sum := crc32.NewIEEE()
		err := fill(ctx, io.MultiWriter(sum, w), offset, length)
		mu.Lock()
		defer mu.Unlock()
		sums = append(sums, rangeSum{offset, length, sum.Sum32()})
		return err
	})
	it.guard = &guard{files: []guarded{{path: path, mode: mode(false), size: it.size, sums: sums}}}
	return err
}

// A use is what software is for.
type use struct {
	name   string
	limits filetree.Limits
	// transform, if set, changes the item once it is fetched. It may keep files in dir.
	transform func(ctx context.Context, it *item, dir string) error
	// copied is set if programs get copies of a tree's files, which are checked as they are made.
	copied bool
	// yields is set if the job gives up its slot with one that it has waited behind, and that got nothing.
	yields bool
}

// keyOf goes by content, so that what is sent again is here already. Whoever may read a file, and
// the packs that it names, has all that the item is made from.
func keyOf(in *api.Input, u use) key {
	content := fmt.Sprintf("%s: %q %x", u.name, in.GetFile().GetPath(), in.GetFile().GetHash())
	if len(in.GetFile().GetHash()) == 0 {
		content += fmt.Sprint(" file ", in.GetFile().GetId(), " ", in.GetFile().GetRestore())
	}
	for _, pack := range in.GetPacks() {
		content += " " + pack.GetFile().GetObject()
	}
	return key{content: content}
}

// bring returns the machine's copy of sent files, an image or software, to release.
func (s *store) bring(ctx context.Context, in *api.Input, source stream.Source, u use) (*item, error) {
	it, _, err := s.get(ctx, wish{
		key: keyOf(in, u), shelf: &s.software, size: in.GetFile().GetSize(),
		shares: func(err error) bool { return u.yields && errors.Is(err, errNoSoftware) },
		fetch:  func(ctx context.Context, it *item) error { return it.fetchSoftware(ctx, in, source, u) },
		look: func(it *item) error {
			if it.tree != nil && it.copied {
				return nil
			}
			return it.guard.glance()
		},
	})
	return it, err
}

func (it *item) fetchSoftware(ctx context.Context, in *api.Input, source stream.Source, u use) error {
	it.copied = u.copied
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
			err = readFailure(in, err)
		}
	}
	if err == nil && u.transform != nil {
		err = u.transform(ctx, it, it.top)
	}
	if err == nil {
		it.guard, err = guardTree(it.path)
	}
	return err
}

func (it *item) fetchTree(ctx context.Context, in *api.Input, source stream.Source, u use) error {
	if in.GetFile().GetSize() > filetree.MaxIndex {
		return blame("the list of the %s is too large", u.name)
	}
	var stored bytes.Buffer
	if err := source.Copy(ctx, &stored, in, 0, in.GetFile().GetSize()); err != nil {
		return readFailure(in, err)
	}
	var packs []filetree.Stored
	for _, pack := range in.GetPacks() {
		packs = append(packs, filetree.Stored{
			Object: pack.GetFile().GetObject(), Size: pack.GetFile().GetSize(),
			Copy: func(ctx context.Context, w io.Writer, offset, length int64) error {
				if err := source.Copy(ctx, w, pack, offset, length); err != nil {
					return readFailure(in, err)
				}
				return nil
			},
		})
	}
	index, err := filetree.Decode(stored.Bytes(), len(packs), u.limits)
	var tree *filetree.Tree
	if err == nil {
		tree, err = filetree.Unpack(ctx, index, packs, filepath.Join(it.top, "tree"), it.home.trees())
	}
	if errors.Is(err, filetree.ErrInvalid) {
		return blame("cannot unpack the %s: %v", u.name, err)
	} else if err != nil {
		return err
	}
	it.home.mu.Lock()
	defer it.home.mu.Unlock()
	it.tree, it.path, it.size = tree, tree.Dir, tree.Bytes
	return nil
}

// trees lists the newest trees, whose files a new one may share.
func (s *store) trees() (trees []*filetree.Tree) {
	const most = 32
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, it := range s.items {
		if it.tree != nil && it.users > 0 {
			trees = append(trees, it.tree)
		}
	}
	for _, it := range slices.Backward(s.software.unused) {
		if it.tree != nil && len(trees) < most {
			trees = append(trees, it.tree)
		}
	}
	return trees
}
