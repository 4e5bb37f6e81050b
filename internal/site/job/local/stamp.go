package local

import (
	"errors"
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

// A Stamp tells whether a file has changed since it was known to be good.
// What a program made from a changed file is never kept.
type Stamp struct {
	Path     string
	Size     int64
	Modified time.Time
	Sums     Sums
}

// StampOf stamps a file as it is now. The caller adds its sums.
func StampOf(path string) (Stamp, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Stamp{}, err
	}
	return Stamp{Path: path, Size: info.Size(), Modified: info.ModTime()}, nil
}

// StampIn stamps a file of a tree as it was unpacked.
func StampIn(tree *filetree.Tree, f filetree.File) Stamp {
	return Stamp{filepath.Join(tree.Dir, f.Name), f.Size, f.Modified, f.Sums}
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

// Reread is Intact, and reads the files too.
func Reread(stamps ...Stamp) error {
	for _, s := range stamps {
		f, err := os.Open(s.Path)
		if err != nil {
			return err
		}
		if err := errors.Join(s.Sums.Check(f, s.Path), f.Close()); err != nil {
			return err
		}
	}
	return Intact(stamps...)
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
	var written Summer
	if err := fill(io.MultiWriter(f, &written)); err != nil {
		return s, err
	}
	if s, err = seal(path); err != nil {
		return s, err
	}
	s.Sums = written.Sums()
	return s, s.Sums.Check(io.NewSectionReader(f, 0, s.Size), path)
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

// Open returns a reader that fails before its end if the file has changed.
func (s Stamp) Open() (io.ReadCloser, error) {
	r, err := os.Open(s.Path)
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{s.Sums.Checked(r, s.Path), r}, nil
}

// Link makes the file appear at another path too.
func (s Stamp) Link(path string) (Stamp, error) {
	if err := sandbox.MkdirAll(filepath.Dir(path)); err != nil {
		return Stamp{}, err
	}
	if os.Link(s.Path, path) == nil {
		return Stamp{path, s.Size, s.Modified, s.Sums}, nil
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
