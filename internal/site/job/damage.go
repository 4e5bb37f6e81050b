package job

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

var errDamaged = filetree.ErrDamaged

// A stamp tells whether anything has written to a file since it was known to be good.
// What a program made from a changed file is never kept.
type stamp struct {
	path     string
	size     int64
	modified time.Time
}

func stampOf(path string) (stamp, error) {
	info, err := os.Stat(path)
	if err != nil {
		return stamp{}, err
	}
	return stamp{path, info.Size(), info.ModTime()}, nil
}

func (s stamp) damaged() error { return &fs.PathError{Op: "read", Path: s.path, Err: errDamaged} }

func intact(stamps ...stamp) error {
	for _, s := range stamps {
		now, err := stampOf(s.path)
		if err != nil {
			return err
		}
		if now.size != s.size || !now.modified.Equal(s.modified) {
			return s.damaged()
		}
	}
	return nil
}

// stampedReader fails at the end of a file that has changed.
type stampedReader struct {
	io.ReadCloser
	stamp stamp
}

func (r stampedReader) Read(p []byte) (int, error) {
	n, err := r.ReadCloser.Read(p)
	if errors.Is(err, io.EOF) {
		if err := intact(r.stamp); err != nil {
			return n, err
		}
	}
	return n, err
}

// seal stamps a file that has just been written, and lets programs read it. Its mode is an
// ordinary file's, which a copy inherits. The sandbox's mount is what keeps programs from writing to it.
func seal(path string) (stamp, error) {
	// File times are coarse. Set back, this one differs from that of any later write.
	if err := errors.Join(os.Chmod(path, 0o644), os.Chtimes(path, time.Time{}, time.Now().Add(-time.Minute))); err != nil {
		return stamp{}, err
	}
	return stampOf(path)
}

// download creates a file that programs can read, and has fill write verified bytes to it.
// It reads them back after taking the stamp, so there is no moment at which a change goes unseen.
func download(path string, fill func(io.Writer) error) (s stamp, err error) {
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
	if _, err := io.Copy(read, io.NewSectionReader(f, 0, s.size)); err != nil {
		return s, err
	}
	if read.Sum32() != written.Sum32() {
		return s, s.damaged()
	}
	return s, nil
}

// writerFunc makes a function an io.Writer.
type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// mode is that of a file that programs may read.
func mode(executable bool) fs.FileMode {
	if executable {
		return 0o755
	}
	return 0o644
}

// open returns a reader that fails at the end if the file has changed.
func (s stamp) open() (io.ReadCloser, error) {
	r, err := os.Open(s.path)
	if err != nil {
		return nil, err
	}
	return stampedReader{r, s}, nil
}

// link makes the file appear at another path too.
func (s stamp) link(path string) (stamp, error) {
	if err := sandbox.MkdirAll(filepath.Dir(path)); err != nil {
		return stamp{}, err
	}
	if os.Link(s.path, path) == nil {
		return stamp{path, s.size, s.modified}, nil
	}
	// Some file systems have no links between folders.
	return download(path, func(w io.Writer) error {
		r, err := s.open()
		if err != nil {
			return err
		}
		defer r.Close()
		_, err = io.Copy(w, r)
		return err
	})
}
