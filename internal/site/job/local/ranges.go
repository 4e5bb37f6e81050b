package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/job/fault"
)

const (
	// One stream is held to what one core can decrypt, verify and write, so a large file comes in several ranges at a time.
	rangeSize    = 32 << 20
	rangesAtOnce = 4
)

// A filler writes a range of a file's verified bytes.
type filler func(ctx context.Context, w io.Writer, offset, length int64) error

// downloadRanges is download for a file that may be large. Such a one has no name until it is
// whole and stamped, so nothing else can have written to it, and it need not be read back.
func downloadRanges(ctx context.Context, path string, size int64, fill filler) (s Stamp, err error) {
	var f *os.File
	if size > rangeSize {
		f, _ = os.OpenFile(filepath.Dir(path), os.O_WRONLY|unix.O_TMPFILE, 0o644) // network file systems have no nameless files
	}
	if f == nil {
		return Download(path, func(w io.Writer) error { return fill(ctx, w, 0, size) })
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	_ = unix.Fallocate(int(f.Fd()), 0, 0, size) // it only shortens the writes, which take turns
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(rangesAtOnce)
	for offset := int64(0); offset < size; offset += rangeSize {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return fault.Catch(func() error { return fill(ctx, io.NewOffsetWriter(f, offset), offset, min(rangeSize, size-offset)) })
		})
	}
	if err := group.Wait(); err != nil {
		return s, err
	}
	unnamed := fmt.Sprintf("/proc/self/fd/%d", f.Fd())
	if s, err = seal(unnamed); err != nil {
		return s, err
	}
	s.Path = path
	return s, unix.Linkat(unix.AT_FDCWD, unnamed, unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
}
