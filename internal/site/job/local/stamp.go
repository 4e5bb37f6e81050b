package local

import (
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/site/sandbox"
)

// ErrDamaged marks a file that has changed on this machine's disk.
var ErrDamaged = filetree.ErrDamaged

// A Stamp tells whether anything has written to a file since it was known to be good.
// What a program made from a changed file is never kept.
type Stamp struct {
	Path     string
	Size     int64
	Modified time.Time
}

// StampOf stamps a file as it is now.
func StampOf(path string) (Stamp, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Stamp{}, err
	}
	return Stamp{path, info.Size(), info.ModTime()}, nil
}

// Damaged is the error for a file that has changed.
func (s Stamp) Damaged() error { return &fs.PathError{Op: "read", Path: s.Path, Err: ErrDamaged} }

// Intact fails if one of the files has been written to.
func Intact(stamps ...Stamp) error {
	for _, s := range stamps {
		now, err := StampOf(s.Path)
		if err != nil {
			return err
		}
		if now.Size != s.Size || !now.Modified.Equal(s.Modified) {
			return s.Damaged()
		}
	}
	return nil
}

// stampedReader fails at the end of a file that has changed.
type stampedReader struct {
	io.ReadCloser
	stamp Stamp
}

func (r stampedReader) Read(p []byte) (int, error) {
	n, err := r.ReadCloser.Read(p)
	if errors.Is(err, io.EOF) {
		if err := Intact(r.stamp); err != nil {
			return n, err
		}
	}
	return n, err
}

// seal stamps a file that has just been written, and lets programs read it. Its mode is an
// ordinary file's, which a copy inherits. The sandbox's mount is what keeps programs from writing to it.
func seal(path string) (Stamp, error) {
	// File times are coarse. Set back, this one differs from that of any later write.
	if err := errors.Join(os.Chmod(path, 0o644), os.Chtimes(path, time.Time{}, time.Now().Add(-time.Minute))); err != nil {
		return Stamp{}, err
	}
	return StampOf(path)
}

// Download creates a file that programs can read, and has fill write verified bytes to it.
// It reads them back after taking the stamp, so there is no moment at which a change goes unseen.
func Download(path string, fill func(io.Writer) error) (s Stamp, err error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return s, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	written, read := crc32.NewIEEE(), crc32.NewIEEE()
	if err := fill(io.MultiWriter(f, written)); err != nil {
		return s, err
	}
	if s, err = seal(path); err != nil {
		return s, err
	}
	if _, err := io.Copy(read, io.NewSectionReader(f, 0, s.Size)); err != nil {
		return s, err
	}
	if read.Sum32() != written.Sum32() {
		return s, s.Damaged()
	}
	return s, nil
}

// WriterFunc makes a function an io.Writer.
type WriterFunc func([]byte) (int, error)

func (f WriterFunc) Write(p []byte) (int, error) { return f(p) }

// Mode is that of a file that programs may read.
func Mode(executable bool) fs.FileMode {
	if executable {
		return 0o755
	}
	return 0o644
}

// Open returns a reader that fails at the end if the file has changed.
func (s Stamp) Open() (io.ReadCloser, error) {
	r, err := os.Open(s.Path)
	if err != nil {
		return nil, err
	}
	return stampedReader{r, s}, nil
}

// Link makes the file appear at another path too.
func (s Stamp) Link(path string) (Stamp, error) {
	if err := sandbox.MkdirAll(filepath.Dir(path)); err != nil {
		return Stamp{}, err
	}
	if os.Link(s.Path, path) == nil {
		return Stamp{path, s.Size, s.Modified}, nil
	}
	// Some file systems have no links between folders.
	return Download(path, func(w io.Writer) error {
		r, err := s.Open()
		if err != nil {
			return err
		}
		defer r.Close()
		_, err = io.Copy(w, r)
		return err
	})
}
