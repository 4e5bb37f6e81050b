// Package outputs takes what a program has made out of its sandbox, and holds it until it is sent: files, saved state and logs.
package outputs

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
	"lukechampine.com/blake3"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/syntax/units"
)

const (
	// Files up to smallFile are kept in memory, up to spoolMemory an attempt, so
	// that a small job makes no directory of its own.
	smallFile   = 64 << 10
	spoolMemory = 1 << 20
)

// File is an output or a piece of state that has left its sandbox. It never changes.
type File struct {
	Name        string
	Executable  bool
	Shape       *Shape // only for state
	Data        []byte
	local.Stamp              // if its path is set, the bytes are there and not in data
	hash        *parcel.Hash // see Spool.Final
}

// Open reads the file, from memory or from disk.
func (f File) Open() (io.ReadCloser, error) {
	if f.Path == "" {
		return io.NopCloser(bytes.NewReader(f.Data)), nil
	}
	return f.Stamp.Open()
}

// Copy writes some of the file's bytes. They are not checked.
func (f File) Copy(w io.Writer, offset, length int64) error {
	var bytesOf io.ReaderAt = bytes.NewReader(f.Data)
	if f.Path != "" {
		file, err := os.Open(f.Path)
		if err != nil {
			return err
		}
		defer file.Close()
		bytesOf = file
	}
	_, err := io.CopyN(w, io.NewSectionReader(bytesOf, offset, length), length)
	return err
}

// Place makes the file appear at path, for programs to read.
func (f File) Place(path string) (placed local.Stamp, err error) {
	if f.Path != "" {
		placed, err = f.Link(path)
	} else if err = sandbox.MkdirAll(filepath.Dir(path)); err == nil {
		placed, err = local.Download(path, func(w io.Writer) error {
			_, err := w.Write(f.Data)
			return err
		})
	}
	if err != nil {
		return placed, err
	}
	return placed, os.Chmod(path, local.Mode(f.Executable))
}

// Sources lists the files that have bytes, for a parcel.
func Sources(prefix string, files []File) []parcel.Source {
	list := make([]parcel.Source, 0, len(files))
	for _, f := range files {
		if f.Shape.HasBytes() {
			s := parcel.Source{Name: prefix + f.Name, Executable: f.Executable, Open: f.Open}
			if f.hash != nil {
				s.Known = &parcel.File{Name: s.Name, Size: f.Size, Hash: *f.hash, Executable: f.Executable}
			}
			list = append(list, s)
		}
	}
	return list
}

// Adopt takes over some members of a parcel, given in name order, that have been unpacked in dir.
func Adopt(dir string, members []parcel.File) (files []File, _ error) {
	for _, member := range members {
		stamp, err := local.StampOf(filepath.Join(dir, member.Name))
		if err != nil {
			return nil, err
		}
		files = append(files, File{Name: member.Name, Executable: member.Executable, Stamp: stamp})
	}
	// The files were verified before they were stamped, so they are hashed once more, and summed from the same bytes.
	sources, sums := Sources("", files), make([]local.Summer, len(files))
	for i, f := range files {
		sources[i].Open = func() (io.ReadCloser, error) {
			r, err := os.Open(f.Path)
			return struct {
				io.Reader
				io.Closer
			}{io.TeeReader(r, &sums[i]), r}, err
		}
	}
	again, err := parcel.New(sources, nil)
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(again.Files, members, func(a, b parcel.File) bool { return a.Hash == b.Hash }) {
		return nil, local.Stamp{Path: dir}.Damaged()
	}
	for i := range files {
		files[i].Sums = sums[i].Sums()
	}
	return files, nil
}

// Differ reports whether two lists of files differ in any name, shape or byte.
func Differ(a, b []File) (bool, error) {
	if len(a) != len(b) {
		return true, nil
	}
	for i := range a {
		if a[i].Name != b[i].Name || a[i].Size != b[i].Size || a[i].Shape.differs(b[i].Shape) {
			return true, nil
		}
		if same, err := sameBytes(a[i], b[i]); !same {
			return true, err
		}
	}
	return false, nil
}

func sameBytes(a, b File) (bool, error) {
	var readers [2]io.Reader
	var chunks [2][]byte
	for i, f := range []File{a, b} {
		r, err := f.Open()
		if err != nil {
			return false, err
		}
		defer r.Close()
		readers[i], chunks[i] = r, make([]byte, min(f.Size, 256<<10))
	}
	for left := a.Size; left > 0; left -= int64(len(chunks[0])) {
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

// Spool is an attempt's own directory, made when first needed. It is safe for concurrent use.
type Spool struct {
	Dir      string
	Settings func() *api.Settings // the grid's current limits
	// Final is set once what it takes is sent at once. That is hashed as it is taken, which spares its parcel a read.
	// A step's outputs may rest for hours, and are better read again before the job says that it has succeeded.
	Final bool

	mu     sync.Mutex
	names  int
	memory int64
}

// NewPath returns an unused path in the spool.
func (s *Spool) NewPath() (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.names == 0 {
		if err := os.MkdirAll(s.Dir, 0o700); err != nil {
			return "", err
		}
	}
	s.names++
	return filepath.Join(s.Dir, strconv.Itoa(s.names)), nil
}

// hold counts size more bytes as kept in memory, if there is room.
func (s *Spool) hold(size int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if size > smallFile || s.memory+size > spoolMemory {
		return false
	}
	s.memory += size
	return true
}

// Copy keeps the open file f as it is now.
func (s *Spool) Copy(name string, f *os.File, info fs.FileInfo) (File, error) {
	return s.keep(name, f, info, false)
}

// keep is copy, or with link set, for a file that nothing writes to any more, does not copy a large one.
func (s *Spool) keep(name string, f *os.File, info fs.FileInfo, link bool) (kept File, err error) {
	kept = File{Name: name, Executable: info.Mode()&0o100 != 0, Stamp: local.Stamp{Size: info.Size(), Modified: info.ModTime()}}
	take := func(w io.Writer) error {
		var sum local.Summer
		err := local.Take(io.MultiWriter(w, &sum), f, kept.Size)
		if kept.Sums = sum.Sums(); err == nil && kept.Sums[0].Length < kept.Size {
			return io.ErrUnexpectedEOF
		}
		return err
	}
	if s.hold(kept.Size) {
		data := bytes.NewBuffer(make([]byte, 0, kept.Size))
		err = take(data)
		kept.Data = data.Bytes()
		return kept, err
	}
	if kept.Path, err = s.NewPath(); err != nil {
		return kept, err
	}
	if s.Final {
		sum := take
		take = func(w io.Writer) error {
			hasher := blake3.New(len(parcel.Hash{}), nil)
			err := sum(io.MultiWriter(w, hasher))
			kept.hash = new(parcel.HashFrom(hasher.Sum(nil)))
			return err
		}
	}
	// Linking the descriptor keeps the very file that was checked.
	if link && unix.Linkat(unix.AT_FDCWD, fmt.Sprintf("/proc/self/fd/%d", f.Fd()), unix.AT_FDCWD, kept.Path, unix.AT_SYMLINK_FOLLOW) == nil {
		err = take(io.Discard)
		return kept, err
	}
	// Some file systems have no links between folders.
	copied, err := local.Download(kept.Path, take)
	kept.Modified = copied.Modified
	return kept, err
}

// Drop frees files that nothing needs any more.
func (s *Spool) Drop(files []File) {
	for _, f := range files {
		if f.Path == "" {
			s.hold(-f.Size)
		} else {
			_ = os.Remove(f.Path) // remove gets what is left
		}
	}
}

// Remove deletes all that the spool holds.
func (s *Spool) Remove() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.names > 0 {
		_ = sandbox.RemoveAll(s.Dir) // the pilot's exit removes what is left
	}
}

// CheckSize refuses files that could not be kept, before any time goes into hashing them.
func (s *Spool) CheckSize(size int64) error {
	if limit := s.Settings().GetMaxOutputBytes(); limit > 0 && size > limit {
		return fault.Blame("there is %s to keep, and the grid allows a job %s: split the work into more jobs", units.Size(size).Human(), units.Size(limit).Human())
	}
	return nil
}

// SizeOf adds up the files' bytes.
func SizeOf(files []File) (size int64) {
	for _, f := range files {
		size += f.Size
	}
	return size
}
