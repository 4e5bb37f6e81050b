package local

import (
	"cmp"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/data/filetree"
)

// Sums stand for all the bytes of a file as they were when they were known to be right, in order.
// A failing device changes no size or date, so whatever has rested on the disk is held against them.
type Sums []filetree.Sum

// A Summer makes the sums of what is written to it. A copy of one stands for what had been written by then.
type Summer struct{ sum filetree.Sum }

func (s *Summer) Write(p []byte) (int, error) {
	s.sum.Length, s.sum.CRC = s.sum.Length+int64(len(p)), crc32.Update(s.sum.CRC, crc32.IEEETable, p)
	return len(p), nil
}

// Sums are those of all that has been written.
func (s *Summer) Sums() Sums { return Sums{s.sum} }

// Checked gives the bytes of r, which is the file at path. If they differ from the sums it fails with ErrDamaged, before it has given them all.
func (s Sums) Checked(r io.Reader, path string) io.Reader {
	return &checkedReader{r: r, path: path, left: s}
}

// Check fails as Checked does.
func (s Sums) Check(r io.Reader, path string) error {
	return drain(struct{ io.Writer }{io.Discard}, s.Checked(r, path))
}

// A readBuffer fits a core's own cache.
type readBuffer [128 << 10]byte

var readBuffers = sync.Pool{New: func() any { return new(readBuffer) }} //nolint:gochecknoglobals // it holds no state

func drain(w io.Writer, r io.Reader) error {
	buffer := readBuffers.Get().(*readBuffer)
	defer readBuffers.Put(buffer)
	_, err := io.CopyBuffer(w, r, buffer[:])
	return err
}

type checkedReader struct {
	r    io.Reader
	path string
	left Sums
	read Summer // of the first of those
	err  error
}

func (c *checkedReader) Read(p []byte) (int, error) {
	if c.err != nil || len(c.left) == 0 {
		return 0, cmp.Or(c.err, io.EOF)
	}
	want := c.left[0]
	n, err := c.r.Read(p[:min(int64(len(p)), want.Length-c.read.sum.Length)])
	_, _ = c.read.Write(p[:n]) // cannot fail
	switch got := c.read.sum; {
	case got.Length == want.Length && got.CRC == want.CRC:
		c.left, c.read = c.left[1:], Summer{}
		return n, nil
	case got.Length == want.Length || errors.Is(err, io.EOF):
		c.err = Stamp{Path: c.path}.Damaged()
		return 0, c.err
	}
	return n, err
}

// Take copies the first bytes of a file that a program has written. The kernel writes a file back when it likes, and if that fails
// it may drop the pages and tell no program. It tells whoever waits for the file next, and to wait starts no write.
func Take(w io.Writer, f *os.File, size int64) error {
	if err := drain(w, io.NewSectionReader(f, 0, size)); err != nil {
		return err
	}
	if err := unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_AFTER); err != nil {
		return &fs.PathError{Op: "write back", Path: f.Name(), Err: err}
	}
	return nil
}
