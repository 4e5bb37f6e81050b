// Package packs keeps one store's objects on its disk.
//
// Objects are appended to pack files, and the packs are the only truth. Small
// objects that arrive together share one write and one fsync; a large one is a
// pack of its own. The Pebble index has no log: what a crash takes from it is
// read back from the newest packs, and an index that is damaged or missing is
// rebuilt from all of them. So a flipped bit costs one object, never the store.
package packs

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/diskturns"
	"example.org/tess/internal/platform/durable"
	"example.org/tess/internal/platform/folder"
	"example.org/tess/internal/platform/pebbleio"
	"example.org/tess/internal/platform/turn"
)

// MaxKey is the longest key, in bytes.
const MaxKey = 255

// The errors that callers act on.
var (
	ErrNotFound   = errors.New("no such object here")
	ErrExists     = errors.New("the key holds another object, and objects are written once")
	ErrDeleted    = errors.New("the object was deleted")
	ErrFull       = errors.New("the store is full")
	ErrUnreadable = errors.New("the copy here cannot be read for now")
	ErrClosed     = errors.New("the store is stopping")
)

// ID names an object.
type ID = storeclient.ID

// Object is an object on this store.
type Object struct {
	ID
	Size int64 // of its parcel

	pack   uint64
	offset int64 // of the parcel in the pack
}

// Config says where a store is and how large it may grow.
type Config struct {
	Dir      string
	Capacity int64 // bytes of objects; 0 leaves the disk as the only limit
	Log      *slog.Logger
	Spare    func() int64 // if set, bytes of the disk that must stay free for others

	// Sync makes a file or directory durable; nil means (*os.File).Sync. It
	// lets a test see exactly what a power cut would keep.
	Sync func(*os.File) error

	// Fatal is called when the index has failed so that only a new process can open it again. It must not return.
	Fatal func(error)
}

// Store is safe for concurrent use.
type Store struct {
	cfg Config
	dir *folder.Folder // all its files are reached through this, since cfg.Dir may come to be another disk's

	remove func(name string) error // dir's, unless a test wants a disk that is slow to free

	// life is held for reading around every use of index, and for writing to
	// close or rebuild it. It is taken before mu.
	life    sync.RWMutex
	index   *pebble.DB // nil once closed
	damaged atomic.Bool
	sealed  string

	losses, rebuilds atomic.Uint64
	dropping         sync.Mutex // taken before life, so that Dropped lists all that Losses has counted
	freeing          turn.Lock  // taken before life, while bytes are freed or none may be
	health           health
	reads, writes    diskturns.Turns // writes are those of large objects: small ones queue for one commit
	rotten           sync.Map        // by ID, the dropped copies whose bytes are known to be wrong or gone

	// mu orders all changes to the packs and the index.
	mu       sync.Mutex
	open     *os.File // the pack that small objects go to; nil before the first and after a failed write
	openSize int64
	state    state
	lifted   bool // a tombstone may be gone from the index only in memory
	buf      []byte
	freed    chan struct{} // closed when no garbage is left; nil if none is being freed

	objects, bytes, arriving, removed atomic.Int64

	queueMu sync.Mutex
	queue   []*write // the first one's goroutine is committing, or about to
}

// Open opens the store in cfg.Dir, creating it if need be. The caller keeps other processes out.
func Open(cfg Config) (*Store, error) {
	if cfg.Sync == nil {
		cfg.Sync = (*os.File).Sync
	}
	s := &Store{cfg: cfg, reads: diskturns.New(), writes: diskturns.New()}
	err := durable.MkdirAll(cfg.Dir, 0o700)
	if err == nil {
		s.dir, err = folder.Open(cfg.Dir)
	}
	if err != nil {
		return nil, err
	}
	s.freeing.Lock()
	defer s.freeing.Unlock()
	s.remove = s.dir.Remove
	err = errors.Join(s.dir.MkdirAll("packs", 0o700), s.dir.RemoveAll("incoming"), s.dir.Mkdir("incoming", 0o700), s.syncFolder("."))
	if err == nil {
		if err = s.load(); err == nil {
			s.breakSeal()
		} else if !pebbleio.Shortage(err) { // a rebuild reads every object, and would fail alike
			err = s.rebuild(err)
		}
	}
	if err != nil {
		return nil, errors.Join(err, s.dir.Close())
	}
	return s, nil
}

// Close waits for the writes under way.
func (s *Store) Close() error {
	defer s.dir.Close()
	return s.Leave()
}

// Config returns what the store was opened with.
func (s *Store) Config() Config { return s.cfg }

// Leave is Close, but that MoveTo may follow.
func (s *Store) Leave() error {
	s.life.Lock()
	defer s.life.Unlock()
	s.closePack()
	if s.index == nil {
		return nil
	}
	if flushed, err := s.index.AsyncFlush(); err == nil {
		select {
		case <-flushed:
		case <-time.After(5 * time.Second): // a full disk, say; this only lengthens the next start
		}
	}
	err := s.index.Close()
	s.index = nil
	return err
}

// enter keeps the index open until s.life.RUnlock.
func (s *Store) enter() error {
	if s.damaged.Load() {
		s.life.Lock()
		if s.index != nil && s.damaged.Load() {
			if err := s.rebuild(errors.New("it is corrupt")); err != nil {
				s.cfg.Fatal(fmt.Errorf("rebuild the index: %w", err))
			}
		}
		s.life.Unlock()
	}
	s.life.RLock()
	if s.index == nil {
		s.life.RUnlock()
		return ErrClosed
	}
	return nil
}

// Reader reads one object's parcel. It does not verify it.
type Reader struct {
	*io.SectionReader
	io.Closer
}

// Open opens an object. One whose pack cannot be opened is dropped.
func (s *Store) Open(id ID) (*Reader, error) {
	o, err := s.Find(id)
	if errors.Is(err, ErrNotFound) {
		return nil, s.Absence(id.Key)
	} else if err != nil {
		return nil, err
	}
	pack, err := s.openPack(o.pack)
	if err != nil {
		return nil, s.judge(o, err)
	}
	return &Reader{s.section(pack, o), pack}, nil
}

func (s *Store) openPack(id uint64) (*os.File, error) {
	defer s.reads.Hold()()
	defer s.health.begin()()
	return s.dir.Open(packName(id))
}

func (s *Store) section(pack *os.File, o Object) *io.SectionReader {
	return io.NewSectionReader(s.reads.ReaderAt(watchedFile{pack, &s.health}), o.offset, o.Size)
}

// Check verifies every byte of an object, which it reads through wrap so that the caller can pace or stop it.
// A bad object is dropped, and is then ErrNotFound. So is one that cannot be read, which is ErrUnreadable.
func (s *Store) Check(id ID, wrap func(io.Reader) io.Reader) error {
	o, err := s.Find(id)
	if errors.Is(err, ErrNotFound) {
		return s.Absence(id.Key)
	} else if err != nil {
		return err
	}
	if err := s.verify(o, wrap); err != nil {
		return s.judge(o, err)
	}
	return nil
}

func (s *Store) verify(o Object, wrap func(io.Reader) io.Reader) error {
	pack, err := s.openPack(o.pack)
	if err != nil {
		return err
	}
	defer pack.Close()
	pebbleio.Uncache(pack, o.offset, o.Size)
	return parcel.Verify(wrap(s.section(pack, o)), o.Hash)
}

// Losses counts the times since Open that the store may have lost objects
// other than by a tombstone.
func (s *Store) Losses() uint64 { return s.losses.Load() }

// Rebuilds counts those of the Losses in which it cannot tell what it lost.
func (s *Store) Rebuilds() uint64 { return s.rebuilds.Load() }

// Usage is what a store holds, what it can still take, and the bytes that it has removed since Open.
type Usage struct {
	Objects, Bytes, Arriving, Free, Removed int64
	LargestDisk                             int64 // as in api.NodeStatus
}

// BelowReserve is what the store can take before it is nearly full.
func (u Usage) BelowReserve() int64 {
	return placement.Space{Used: u.Bytes, Free: u.Free}.BelowReserve()
}

// Usage leaves a reserve of the disk out of Free, for the index.
func (s *Store) Usage() (Usage, error) {
	disk, err := pebbleio.Through(s.dir).GetDiskUsage(s.cfg.Dir)
	if err != nil {
		return Usage{}, err
	}
	reserve := min(max(disk.TotalBytes/200, 16<<20), 4<<30)
	if s.cfg.Spare != nil {
		reserve += uint64(s.cfg.Spare())
	}
	u := Usage{Objects: s.objects.Load(), Bytes: s.bytes.Load(), Arriving: s.arriving.Load(), Removed: s.removed.Load(), Free: int64(disk.AvailBytes) - int64(reserve)}
	if s.cfg.Capacity > 0 {
		u.Free = min(u.Free, s.cfg.Capacity-u.Bytes)
	}
	u.Free = max(u.Free, 0)
	return u, nil
}

func (s *Store) path(name string) string { return filepath.Join(s.cfg.Dir, name) }

const packsPerFolder = 4096

func (s *Store) packPath(id uint64) string { return s.path(packName(id)) }

func packName(id uint64) string {
	return filepath.Join("packs", fmt.Sprintf("%08x", id/packsPerFolder), fmt.Sprintf("%011x", id))
}

func (s *Store) syncFolder(name string) error {
	f, err := s.dir.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	return s.cfg.Sync(f)
}
