package job

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/syntax/units"
)

const (
	// Files up to smallFile are kept in memory, up to spoolMemory an attempt, so
	// that a small job makes no directory of its own.
	smallFile   = 64 << 10
	spoolMemory = 1 << 20
)

// file is an output or a piece of state that has left its sandbox. It never changes.
type file struct {
	name       string
	executable bool
	shape      *shape // only for state
	data       []byte
	stamp      // if its path is set, the bytes are there and not in data
}

func (f file) open() (io.ReadCloser, error) {
	if f.path == "" {
		return io.NopCloser(bytes.NewReader(f.data)), nil
	}
	return f.stamp.open()
}

// place makes the file appear at path, for programs to read.
func (f file) place(path string) (placed stamp, err error) {
	if f.path != "" {
		placed, err = f.link(path)
	} else if err = sandbox.MkdirAll(filepath.Dir(path)); err == nil {
		placed, err = download(path, func(w io.Writer) error {
			_, err := w.Write(f.data)
			return err
		})
	}
	if err != nil {
		return placed, err
	}
	return placed, os.Chmod(path, mode(f.executable))
}

func sources(prefix string, files []file) []parcel.Source {
	list := make([]parcel.Source, 0, len(files))
	for _, f := range files {
		if f.shape.hasBytes() {
			list = append(list, parcel.Source{Name: prefix + f.name, Executable: f.executable, Open: f.open})
		}
	}
	return list
}

// differ reports whether two lists of files differ in any name, shape or byte.
func differ(a, b []file) (bool, error) {
	if len(a) != len(b) {
		return true, nil
	}
	for i := range a {
		if a[i].name != b[i].name || a[i].size != b[i].size || a[i].shape.differs(b[i].shape) {
			return true, nil
		}
		if same, err := sameBytes(a[i], b[i]); !same {
			return true, err
		}
	}
	return false, nil
}

func sameBytes(a, b file) (bool, error) {
	var readers [2]io.Reader
	var chunks [2][]byte
	for i, f := range []file{a, b} {
		r, err := f.open()
		if err != nil {
			return false, err
		}
		defer r.Close()
		readers[i], chunks[i] = r, make([]byte, min(f.size, 256<<10))
	}
	for left := a.size; left > 0; left -= int64(len(chunks[0])) {
		for i, r := range readers {
			chunks[i] = chunks[i][:min(left, int64(len(chunks[i])))]
			if _, err := io.ReadFull(r, chunks[i]); err != nil {
				return false, err
			}
		}
		if !bytes.Equal(chunks[0], chunks[1]) {
			return false, nil
		}
	}
	return true, nil
}

// spool is an attempt's own directory, made when first needed. It is safe for concurrent use.
type spool struct {
	dir      string
	settings func() *api.Settings // the grid's current limits

	mu     sync.Mutex
	names  int
	memory int64
}

// newPath returns an unused path in the spool.
func (s *spool) newPath() (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.names == 0 {
		if err := os.MkdirAll(s.dir, 0o700); err != nil {
			return "", err
		}
	}
	s.names++
	return filepath.Join(s.dir, strconv.Itoa(s.names)), nil
}

// hold counts size more bytes as kept in memory, if there is room.
func (s *spool) hold(size int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if size > smallFile || s.memory+size > spoolMemory {
		return false
	}
	s.memory += size
	return true
}

// copy keeps the open file f as it is now.
func (s *spool) copy(name string, f *os.File, info fs.FileInfo) (file, error) {
	return s.keep(name, f, info, false)
}

// keep is copy, or with link set, for a file that nothing writes to any more, does not copy a large one.
func (s *spool) keep(name string, f *os.File, info fs.FileInfo, link bool) (kept file, err error) {
	kept = file{name: name, executable: info.Mode()&0o100 != 0, stamp: stamp{size: info.Size(), modified: info.ModTime()}}
	if s.hold(kept.size) {
		kept.data = make([]byte, kept.size)
		_, err = io.ReadFull(f, kept.data)
		return kept, err
	}
	if kept.path, err = s.newPath(); err != nil {
		return kept, err
	}
	// Linking the descriptor keeps the very file that was checked.
	if link && unix.Linkat(unix.AT_FDCWD, fmt.Sprintf("/proc/self/fd/%d", f.Fd()), unix.AT_FDCWD, kept.path, unix.AT_SYMLINK_FOLLOW) == nil {
		return kept, nil
	}
	// Some file systems have no links between folders.
	copied, err := download(kept.path, func(w io.Writer) error {
		_, err := io.CopyN(w, f, kept.size)
		return err
	})
	kept.modified = copied.modified
	return kept, err
}

// drop frees files that nothing needs any more.
func (s *spool) drop(files []file) {
	for _, f := range files {
		if f.path == "" {
			s.hold(-f.size)
		} else {
			_ = os.Remove(f.path) // remove gets what is left
		}
	}
}

func (s *spool) remove() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.names > 0 {
		_ = sandbox.RemoveAll(s.dir) // the pilot's exit removes what is left
	}
}

// checkSize refuses files that could not be kept, before any time goes into hashing them.
func (s *spool) checkSize(size int64) error {
	if limit := s.settings().GetMaxOutputBytes(); limit > 0 && size > limit {
		return blame("there is %s to keep, and the grid allows a job %s: split the work into more jobs", units.Size(size).Human(), units.Size(limit).Human())
	}
	return nil
}

// sizeOf adds up the files' bytes.
func sizeOf(files []file) (size int64) {
	for _, f := range files {
		size += f.size
	}
	return size
}
