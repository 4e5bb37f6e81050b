package job

import (
	"context"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"example.org/tess/api"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
)

// software keeps bundles and images, so that a machine fetches each once. Those
// that no job uses are dropped, least recently used first, beyond a limit.
type software struct {
	dir   string
	limit int64

	mu     sync.Mutex
	items  map[uint64]*item // by file id
	unused []*item          // oldest first
	serial int
}

type item struct {
	home *software
	id   uint64
	dir  string
	path string // of the file, in dir

	users int // guarded by home.mu

	turn  chan struct{} // holds a token while someone fetches or prepares the item
	ready bool
	stamp stamp // of the file as fetched
	size  int64
}

func newSoftware(dir string, limit int64) *software {
	return &software{dir: dir, limit: limit, items: map[uint64]*item{}}
}

// get returns the item for in, which the caller must release, and its file's stamp. unpack, if set,
// transforms it once it is fetched. If the job that is doing either goes away,
// the next one to want it starts again.
func (s *software) get(ctx context.Context, in *api.Input, source stream.Source, unpack func(*item) error) (*item, stamp, error) {
	var good stamp
	it := s.hold(in.GetFile().GetId())
	err := it.exclusively(ctx, func() (err error) {
		if good = it.stamp; it.ready && (unpack != nil || intact(good) == nil) {
			return nil
		}
		it.ready = false
		if err := sandbox.RemoveAll(it.dir); err != nil {
			return err
		}
		if err := sandbox.MkdirAll(it.dir); err != nil {
			return err
		}
		good, err = download(it.path, func(w io.Writer) error { return source.Copy(ctx, w, in, 0, in.GetFile().GetSize()) })
		if it.stamp = good; err != nil {
			return readFailure(in, err)
		}
		if it.size = in.GetFile().GetSize(); unpack != nil {
			err = unpack(it)
		}
		it.ready = err == nil
		return err
	})
	if err != nil {
		it.release()
		return nil, good, err
	}
	return it, good, nil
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

func (s *software) hold(id uint64) *item {
	s.mu.Lock()
	defer s.mu.Unlock()
	it := s.items[id]
	if it == nil {
		s.serial++
		it = &item{home: s, id: id, dir: filepath.Join(s.dir, strconv.Itoa(s.serial)), turn: make(chan struct{}, 1)}
		it.path = filepath.Join(it.dir, "file")
		s.items[id] = it
	}
	if it.users++; it.users == 1 {
		s.unused = slices.DeleteFunc(s.unused, func(other *item) bool { return other == it })
	}
	return it
}

func (it *item) release() {
	for _, old := range it.home.letGo(it) {
		_ = sandbox.RemoveAll(old.dir) // the pilot's exit removes what is left
	}
}

// letGo returns the items that no longer fit. The newest always does, or a task
// with a large image would fetch it for every job.
func (s *software) letGo(it *item) (dropped []*item) {
	const mostItems = 1000
	s.mu.Lock()
	defer s.mu.Unlock()
	if it.users--; it.users > 0 {
		return nil
	}
	s.unused = append(s.unused, it)
	var size int64
	for _, other := range s.unused {
		size += other.size
	}
	for len(s.unused) > 1 && (size > s.limit || len(s.unused) > mostItems) {
		old := s.unused[0]
		s.unused, size = s.unused[1:], size-old.size
		delete(s.items, old.id)
		dropped = append(dropped, old)
	}
	return dropped
}
