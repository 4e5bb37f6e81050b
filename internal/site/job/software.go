package job

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
)

// software keeps sent files, images and software, so that a machine fetches and unpacks each once.
// Those that no job uses are dropped, least recently used first, beyond a limit.
type software struct {
	dir   string
	limit int64

	mu     sync.Mutex
	items  map[string]*item
	unused []*item // oldest first
	serial int
}

type item struct {
	home *software
	key  string
	dir  string

	users int            // guarded by home.mu
	tree  *filetree.Tree // likewise, for those who do not hold the item; nil for what came as one file

	turn  chan struct{} // holds a token while someone fetches or prepares the item
	ready bool
	path  string // of the file or folder, in dir
	stamp stamp  // of a file as fetched
	size  int64
	guard *guard

	starved time.Time // when a job last gave up fetching it
}

// A use is what an item is for.
type use struct {
	name   string
	limits filetree.Limits
	// transform, if set, changes the item once it is fetched.
	transform func(*item) error
	// copied is set if programs get copies of a tree's files, which are checked as they are made.
	copied bool
	// yields is set if the job gives up its slot with one that it has waited behind, and that got nothing.
	yields bool
}

func newSoftware(dir string, limit int64) *software {
	return &software{dir: dir, limit: limit, items: map[string]*item{}}
}

// keyOf goes by content, so that what is sent again is here already. Whoever may read a file, and
// the packs that it names, has all that the item is made from.
func keyOf(in *api.Input, u use) string {
	key := fmt.Sprintf("%s %q %x", u.name, in.GetFile().GetPath(), in.GetFile().GetHash())
	if len(in.GetFile().GetHash()) == 0 {
		key += fmt.Sprint(" file ", in.GetFile().GetId(), " ", in.GetFile().GetRestore())
	}
	for _, pack := range in.GetPacks() {
		key += " " + pack.GetFile().GetObject()
	}
	return key
}

// get returns the item for in, which the caller must release. If the job that is fetching it goes away,
// the next one to want it starts again.
func (s *software) get(ctx context.Context, in *api.Input, source stream.Source, u use) (*item, error) {
	it, fetched, asked := s.hold(keyOf(in, u)), false, time.Now()
	err := it.exclusively(ctx, func() error {
		if it.ready {
			return nil
		}
		if u.yields && it.starved.After(asked) {
			return readFailure(in, errNoSoftware)
		}
		if err := errors.Join(sandbox.RemoveAll(it.dir), sandbox.MkdirAll(it.dir)); err != nil {
			return err
		}
		fetch := it.fetchFile
		if strings.HasSuffix(in.GetFile().GetPath(), filetree.Suffix) {
			fetch = it.fetchTree
		}
		err := fetch(ctx, in, source, u)
		if errors.Is(err, errNoSoftware) {
			it.starved = time.Now()
		}
		if err == nil && u.transform != nil {
			err = u.transform(it)
		}
		if err == nil {
			it.guard, err = guardTree(it.path)
		}
		it.ready, fetched = err == nil, true
		return err
	})
	if err != nil {
		release([]*item{it})
		return nil, err
	}
	if !fetched && (it.tree == nil || !u.copied) && it.guard.glance() != nil {
		it.spoil()
		release([]*item{it})
		return s.get(ctx, in, source, u)
	}
	return it, nil
}

func (it *item) fetchFile(ctx context.Context, in *api.Input, source stream.Source, _ use) (err error) {
	it.path, it.size = filepath.Join(it.dir, "file"), in.GetFile().GetSize()
	it.stamp, err = download(it.path, func(w io.Writer) error { return source.Copy(ctx, w, in, 0, it.size) })
	if err != nil {
		return readFailure(in, err)
	}
	return nil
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
		tree, err = filetree.Unpack(ctx, index, packs, filepath.Join(it.dir, "tree"), it.home.trees())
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
func (s *software) trees() (trees []*filetree.Tree) {
	const most = 32
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, it := range s.items {
		if it.tree != nil && it.users > 0 {
			trees = append(trees, it.tree)
		}
	}
	for _, it := range slices.Backward(s.unused) {
		if it.tree != nil && len(trees) < most {
			trees = append(trees, it.tree)
		}
	}
	return trees
}

func (it *item) exclusively(ctx context.Context, do func() error) error {
	select {
	case it.turn <- struct{}{}:
		defer func() { <-it.turn }()
		return do()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// newDir names a folder that nothing else has. It needs s.mu.
func (s *software) newDir() string {
	s.serial++
	return filepath.Join(s.dir, strconv.Itoa(s.serial))
}

func (s *software) hold(key string) *item {
	s.mu.Lock()
	defer s.mu.Unlock()
	it := s.items[key]
	if it == nil {
		it = &item{home: s, key: key, dir: s.newDir(), turn: make(chan struct{}, 1)}
		s.items[key] = it
	}
	it.users++
	if it.users == 1 {
		s.unused = slices.DeleteFunc(s.unused, func(other *item) bool { return other == it })
	}
	return it
}

// holdAgain returns items that the caller holds, to be released once more.
func holdAgain(items []*item) []*item {
	for _, it := range items {
		it.home.mu.Lock()
		it.users++
		it.home.mu.Unlock()
	}
	return slices.Clone(items)
}

// spoil has the next job fetch a damaged item anew.
func (it *item) spoil() {
	it.home.mu.Lock()
	defer it.home.mu.Unlock()
	if it.home.items[it.key] == it {
		delete(it.home.items, it.key)
	}
}

// release lets go of all that one job held.
func release(items []*item) {
	if len(items) == 0 {
		return
	}
	for _, old := range items[0].home.letGo(items) {
		_ = sandbox.RemoveAll(old.dir) // the pilot's exit removes what is left
	}
}

// letGo returns the items that no longer fit. Those of the last job always do, or a task
// with large software would fetch it for every job.
func (s *software) letGo(items []*item) (dropped []*item) {
	const mostItems = 1000
	s.mu.Lock()
	defer s.mu.Unlock()
	newest := 0
	for _, it := range items {
		it.users--
		switch {
		case it.users > 0:
		case s.items[it.key] != it:
			dropped = append(dropped, it)
		default:
			s.unused, newest = append(s.unused, it), newest+1
		}
	}
	var size int64
	for _, other := range s.unused {
		size += other.size
	}
	for newest > 0 && len(s.unused) > newest && (size > s.limit || len(s.unused) > mostItems) {
		old := s.unused[0]
		s.unused, size = s.unused[1:], size-old.size
		delete(s.items, old.key)
		dropped = append(dropped, old)
	}
	return dropped
}
