package local

import (
	"context"
	"errors"
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

// Hollow returns a private input, to release, whose bytes are fill's up to filled and a hole from there up to size.
// Only the former take room and have sums, so the pilot's checks never read the hole.
func (s *Store) Hollow(ctx context.Context, filled, size int64, fill func(context.Context, io.Writer) error) (*Item, error) {
	it, _, err := s.get(ctx, wish{key: key{owner: new(int)}, shelf: &s.inputs, size: filled, fetch: func(ctx context.Context, it *Item) (err error) {
		it.Blocks = trace.NewBlockSums(filled)
		if it.Stamp, err = Download(it.top, func(w io.Writer) error { return fill(ctx, io.MultiWriter(w, io.NewOffsetWriter(it.Blocks, 0))) }); err != nil {
			return err
		}
		it.Path, it.Stamp.Size = it.top, size
		it.guard = s.guardFile(it.Path, size, it.Stamp.Sums)
		return errors.Join(err, os.Truncate(it.Path, size), os.Chtimes(it.Path, it.Stamp.Modified, it.Stamp.Modified))
	}})
	return it, err
}

// CachesHole reads a hole at an offset, and reports whether Cached then sees that. On tmpfs and ZFS it does not.
func (s Stamp) CachesHole(offset int64) bool {
	f, err := os.Open(s.Path)
	if err != nil {
		return false
	}
	defer f.Close()
	_, readErr := f.ReadAt(make([]byte, 1), offset)
	cached, err := s.Cached(offset)
	return readErr == nil && err == nil && cached > 0
}

// Cached returns the middle of the first row of a file's pages, from an offset on, that the kernel has in memory. It is 0 if there is none.
// A page of a hole is there only if it has been read, or one beside it. For those that it has dropped to make room, it returns from.
func (s Stamp) Cached(from int64) (int64, error) {
	f, err := os.Open(s.Path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	mapped, err := unix.Mmap(int(f.Fd()), from, int(s.Size-from), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return 0, &os.PathError{Op: "map", Path: s.Path, Err: err}
	}
	defer unix.Munmap(mapped) //nolint:errcheck // it is a whole mapping
	page := os.Getpagesize()
	cached := make([]byte, (len(mapped)+page-1)/page)
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(len(mapped)), uintptr(unsafe.Pointer(&cached[0]))); errno != 0 {
		return 0, &os.PathError{Op: "mincore", Path: s.Path, Err: errno}
	}
	for first := range cached {
		end := first
		for end < len(cached) && cached[end]&1 != 0 {
			end++
		}
		if end > first {
			return from + int64((first+end)/2*page), nil
		}
	}
	var stat unix.Cachestat_t // which needs Linux 6.5
	if unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{Off: uint64(from)}, &stat, 0) == nil && stat.Cache+stat.Evicted > 0 {
		return from, nil
	}
	return 0, nil
}
