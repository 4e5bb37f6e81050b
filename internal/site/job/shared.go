package job

import (
	"context"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"example.org/tess/api"
)

// sharedFiles holds one copy of each input for all the attempts on a machine, which get links to it.
// One that nobody uses stays for a while, in disk space that no attempt has been promised. It is safe for concurrent use.
type sharedFiles struct {
	dir     string
	keep    time.Duration
	backlog atomic.Int64 // bytes of the fetches under way that have yet to come

	mu     sync.Mutex
	files  map[fileKey]*sharedFile
	unused []*sharedFile // oldest first
	spare  int64         // the disk that is lent, less the files and what attempts were promised besides
	serial int
}

// A fileKey has more than the id, which a restore of the catalogue may give to another file, or to other bytes of this one.
type fileKey struct {
	hash    string
	restore uint32
	id      uint64
	path    string
	size    int64
	owner   any // set if no other attempt may see the copy
}

type sharedFile struct {
	key    fileKey
	path   string
	cancel context.CancelFunc
	users  int         // guarded by sharedFiles.mu
	expiry *time.Timer // likewise

	done  chan struct{} // closed when the rest is set
	stamp stamp
	err   error
	guard *guard

	damaged atomic.Bool // as its guard has found
}

func newSharedFiles(dir string, disk int64, keep time.Duration) *sharedFiles {
	return &sharedFiles{dir: dir, keep: keep, spare: disk, files: map[fileKey]*sharedFile{}}
}

// hold returns the machine's copy of a file, which the caller must release. If there is none it reports
// that it has started fill, which goes on for as long as anyone holds the file.
func (s *sharedFiles) hold(file *api.File, owner any, fill filler) (f *sharedFile, fetches bool) {
	key := fileKey{string(file.GetHash()), file.GetRestore(), file.GetId(), file.GetPath(), file.GetSize(), owner}
	var ctx context.Context
	s.change(func() []*sharedFile {
		f = s.files[key]
		fetches = f == nil || f.spoilt()
		if fetches {
			s.serial++
			f = &sharedFile{key: key, path: filepath.Join(s.dir, strconv.Itoa(s.serial)), done: make(chan struct{})}
			ctx, f.cancel = context.WithCancel(context.Background())
			s.files[key], s.spare = f, s.spare-key.size
		} else if f.users == 0 {
			s.takeUnused(f)
		}
		f.users++
		return nil
	})
	if fetches {
		s.backlog.Add(key.size)
		go s.fetch(ctx, f, fill)
	}
	return f, fetches
}

func (s *sharedFiles) fetch(ctx context.Context, f *sharedFile, fill filler) {
	defer close(f.done)
	var arrived atomic.Int64
	var mu sync.Mutex
	var sums []rangeSum
	f.stamp, f.err = downloadRanges(ctx, f.path, f.key.size, func(ctx context.Context, w io.Writer, offset, length int64) error {
		r := rangeSum{offset: offset, length: length}
		defer func() {
			mu.Lock()
			defer mu.Unlock()
			sums = append(sums, r)
		}()
		return fill(ctx, writerFunc(func(p []byte) (int, error) {
			r.sum = crc32.Update(r.sum, crc32.IEEETable, p)
			arrived.Add(int64(len(p)))
			s.backlog.Add(-int64(len(p)))
			return w.Write(p)
		}), offset, length)
	})
	s.backlog.Add(arrived.Load() - f.key.size)
	f.guard = guardFile(f.stamp, sums)
}

func (f *sharedFile) arrived() bool {
	select {
	case <-f.done:
		return true
	default:
		return false
	}
}

func (f *sharedFile) spoilt() bool {
	return f.arrived() && (f.err != nil || f.damaged.Load() || intact(f.stamp) != nil)
}

// checkShared fails if one of some files, which have arrived, is no longer what did. The next job then fetches it anew.
func checkShared(files []*sharedFile, check func(*guard) error) error {
	for _, f := range files {
		if err := check(f.guard); err != nil {
			if errors.Is(err, errDamaged) {
				f.damaged.Store(true)
			}
			return err
		}
	}
	return nil
}

// holdAgain is for files that the caller holds, to be released once more.
func (s *sharedFiles) holdAgain(files []*sharedFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range files {
		f.users++
	}
}

// link makes the file, which has arrived, appear at path.
func (f *sharedFile) link(path string) (stamp, error) {
	if os.Link(f.path, path) == nil {
		return stamp{path, f.stamp.size, f.stamp.modified}, nil
	}
	// Some file systems have no links between folders.
	return download(path, func(w io.Writer) error {
		r, err := f.stamp.open()
		if err != nil {
			return err
		}
		defer r.Close()
		_, err = io.Copy(w, r)
		return err
	})
}

func (s *sharedFiles) release(f *sharedFile) {
	s.change(func() (gone []*sharedFile) {
		f.users--
		switch {
		case f.users > 0:
			return nil
		case s.keep == 0 || f.key.owner != nil || !f.arrived() || f.err != nil:
			return []*sharedFile{f}
		}
		s.unused = append(s.unused, f)
		f.expiry = time.AfterFunc(s.keep, func() {
			s.change(func() []*sharedFile {
				if s.takeUnused(f) {
					return []*sharedFile{f}
				}
				return nil
			})
		})
		return nil
	})
}

// promise sets disk space aside for what an attempt writes, or with a negative size takes it back.
func (s *sharedFiles) promise(size int64) {
	s.change(func() []*sharedFile {
		s.spare -= size
		return nil
	})
}

// change runs edit with s.mu, and then removes the files that it returns and those for which there is no more room.
func (s *sharedFiles) change(edit func() []*sharedFile) {
	const mostUnused = 1000
	s.mu.Lock()
	gone := edit()
	for _, f := range gone {
		s.forget(f)
	}
	for len(s.unused) > mostUnused || len(s.unused) > 0 && s.spare < 0 {
		f := s.unused[0]
		s.takeUnused(f)
		s.forget(f)
		gone = append(gone, f)
	}
	s.mu.Unlock()
	for _, f := range gone {
		f.cancel()
		<-f.done
		_ = os.Remove(f.path) // the pilot's exit removes what is left
	}
}

// forget needs s.mu. A spoilt file may have been replaced already.
func (s *sharedFiles) forget(f *sharedFile) {
	s.spare += f.key.size
	if s.files[f.key] == f {
		delete(s.files, f.key)
	}
}

// takeUnused needs s.mu. It reports whether f was unused.
func (s *sharedFiles) takeUnused(f *sharedFile) bool {
	i := slices.Index(s.unused, f)
	if i >= 0 {
		f.expiry.Stop()
		s.unused = slices.Delete(s.unused, i, i+1)
	}
	return i >= 0
}

// close is called once nothing is held.
func (s *sharedFiles) close() {
	s.change(func() []*sharedFile {
		gone := slices.Clone(s.unused)
		for _, f := range gone {
			s.takeUnused(f)
		}
		return gone
	})
}
