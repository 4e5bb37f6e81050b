package origin

import (
	"container/list"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/platform/diskturns"
)

const (
	// DefaultSpool as Config.SpoolSize means a quarter of the free disk, up to largestDefaultSpool.
	DefaultSpool        = -1
	largestDefaultSpool = 200e9
	// leastCharge bounds the number of copies.
	leastCharge = 1 << 20
	// A copy that has yet to be sent whole is kept for unsentFor after its last use. Replacing it would only move the second reading to another file.
	unsentFor = 10 * time.Minute
)

// spool keeps copies of the files that were lately read whole, so that sending them needs no second reading of the archive.
// Nothing in it is trusted, since every block is proved as it leaves, and nothing outlasts a restart.
type spool struct {
	dir      string
	capacity int64
	reads    diskturns.Turns // of the origin's own disk, which has the trees too

	mu     sync.Mutex
	used   int64
	copies map[string]*list.Element // by key
	order  list.List                // of *spooled, least recently used first
}

// spooled is a copy. Until it is kept or discarded, it is written to.
type spooled struct {
	spool        *spool
	key          string
	file         *os.File
	size, unsent int64
	used         time.Time
	err          error // of a write
}

func openSpool(dir string, capacity int64) (*spool, error) {
	if err := clearTemporary(dir); err != nil {
		return nil, err
	}
	if capacity == DefaultSpool {
		var disk unix.Statfs_t
		if err := unix.Statfs(dir, &disk); err != nil {
			return nil, err
		}
		capacity = min(int64(disk.Bavail)*disk.Bsize/4, largestDefaultSpool)
	}
	return &spool{dir: dir, capacity: capacity, reads: diskturns.New(), copies: map[string]*list.Element{}}, nil
}

// create returns nil if there is no room.
func (s *spool) create(key string, size int64) *spooled {
	c := &spooled{spool: s, key: key, size: size, unsent: size}
	if !s.reserve(c.charge()) {
		return nil
	}
	c.file, c.err = os.CreateTemp(s.dir, "")
	return c
}

func (c *spooled) charge() int64 { return max(c.size, leastCharge) }

func (s *spool) reserve(bytes int64) bool {
	s.mu.Lock()
	var victims []*spooled
	lack := s.used + bytes - s.capacity
	for e := s.order.Front(); e != nil && lack > 0 && bytes <= s.capacity; e = e.Next() {
		if c := e.Value.(*spooled); c.unsent <= 0 || time.Since(c.used) > unsentFor {
			victims, lack = append(victims, c), lack-c.charge()
		}
	}
	if lack > 0 {
		s.mu.Unlock()
		return false
	}
	s.used += bytes
	for _, c := range victims {
		s.unlist(c)
	}
	s.mu.Unlock()
	for _, c := range victims {
		_ = os.Remove(c.file.Name()) // at worst it stays until the next start
	}
	return true
}

func (s *spool) unlist(c *spooled) {
	s.order.Remove(s.copies[c.key])
	delete(s.copies, c.key)
	s.used -= c.charge()
}

// Write never fails: a full disk costs the copy, and not the reading.
func (c *spooled) Write(p []byte) (int, error) {
	if c.err == nil {
		_, c.err = c.file.Write(p)
	}
	return len(p), nil
}

// finish makes the copy available, or discards it. c may be nil.
func (c *spooled) finish(keep bool) {
	if c == nil {
		return
	}
	s := c.spool
	if errors.Join(c.err, c.file.Close()) == nil && keep {
		s.drop(c.key)
		s.mu.Lock()
		defer s.mu.Unlock()
		c.used, s.copies[c.key] = time.Now(), s.order.PushBack(c)
		return
	}
	if c.file != nil {
		_ = os.Remove(c.file.Name())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used -= c.charge()
}

// open returns a range of a copy, or nil if there is none.
func (s *spool) open(key string, offset, length int64) io.ReadCloser {
	s.mu.Lock()
	e := s.copies[key]
	if e == nil {
		s.mu.Unlock()
		return nil
	}
	c := e.Value.(*spooled)
	c.used, c.unsent = time.Now(), c.unsent-length
	s.order.MoveToBack(e)
	s.mu.Unlock()
	defer s.reads.Hold()()
	f, err := os.Open(c.file.Name())
	if err != nil {
		s.drop(key)
		return nil
	}
	return readCloser{io.NewSectionReader(s.reads.ReaderAt(f), offset, length), f}
}

func (s *spool) drop(key string) {
	s.mu.Lock()
	e := s.copies[key]
	if e != nil {
		s.unlist(e.Value.(*spooled))
	}
	s.mu.Unlock()
	if e != nil {
		_ = os.Remove(e.Value.(*spooled).file.Name())
	}
}

type readCloser struct {
	io.Reader
	io.Closer
}
