package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"syscall"
	"time"

	"example.org/tess/internal/platform/diskturns"
)

// directory goes through os.Root, which no path or symlink can leave. It opens
// the root for each call, so that it follows a file system that is mounted again.
type directory struct {
	top   string
	calls *diskturns.Shares
}

// directoryCalls only keeps the process alive. It is large because a file on tape holds its turn for minutes, and must not hold up those in its folder.
const directoryCalls = 4096

func openDirectory(dir string) (backend, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, fmt.Errorf("open the archive: %w", err)
	}
	return directory{dir, diskturns.NewShares(directoryCalls, directoryCalls)}, root.Close()
}

func classify(name string, err error) error {
	var errno syscall.Errno
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.ENOTDIR), errors.Is(err, syscall.ENAMETOOLONG):
		return missing(name)
	case !errors.As(err, &errno): // the only error that os.Root makes up itself
		return fmt.Errorf("%q %w: it leaves the archive through a symlink (only relative ones that stay inside are followed)", name, ErrInvalid)
	case errno == syscall.ELOOP:
		return fmt.Errorf("%q %w: %w", name, ErrInvalid, errno)
	case errors.Is(err, fs.ErrPermission):
		return fmt.Errorf("%w: %w", Closed{name}, errno)
	}
	return err
}

func (d directory) Read(ctx context.Context, name string, offset, length int64) (io.ReadCloser, int64, error) {
	if err := d.calls.Take(ctx, name); err != nil {
		return nil, 0, err
	}
	defer d.calls.Give(name)
	root, err := os.OpenRoot(d.top)
	if err != nil {
		return nil, 0, err
	}
	defer root.Close()
	// Without O_NONBLOCK, opening a named pipe would wait for ever.
	f, err := root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, 0, classify(name, err)
	}
	info, err := f.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = notRegular(name)
	}
	if err != nil {
		return nil, 0, errors.Join(err, f.Close())
	}
	return readCloser{io.NewSectionReader(sharedFile{ctx, d.calls, name, f}, offset, length), f}, info.Size(), nil
}

func (directory) Adler32(context.Context, string) (*uint32, error) { return nil, nil }

func notRegular(name string) error {
	return fmt.Errorf("%q %w: it is not a regular file", name, ErrInvalid)
}

func (d directory) String() string { return d.top }

func (d directory) volumes(context.Context, string, bool) ([]volume, error) { return []volume{d}, nil }

func (d directory) entries(ctx context.Context, folder string) (map[string]bool, error) {
	if err := d.calls.Take(ctx, folder); err != nil {
		return nil, err
	}
	defer d.calls.Give(folder)
	root, err := os.OpenRoot(d.top)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	if info, err := root.Stat(folder); err == nil && !info.IsDir() {
		return nil, errNotFolder
	}
	entries, err := fs.ReadDir(root.FS(), folder)
	if err != nil {
		return nil, classify(folder, err)
	}
	names := map[string]bool{}
	for _, e := range entries {
		names[e.Name()] = true
	}
	return names, nil
}

// localEntry uses the change time, which a copy cannot keep, and the inode, since files written together share their times.
func localEntry(name string, info fs.FileInfo, linked bool) Entry {
	st := info.Sys().(*syscall.Stat_t)
	tick := 10 * time.Millisecond // the kernel's longest
	if st.Ctim.Nsec == 0 {
		tick = 2 * time.Second // the file system keeps only seconds, or pairs of them
	}
	times, inode := timeText(st.Mtim)+" "+timeText(st.Ctim), strconv.FormatUint(st.Ino, 10)
	return Entry{
		Path: name, Size: info.Size(), Stamp: stamp(times), Mark: stamp(inode),
		Settle: settle(time.Unix(st.Ctim.Unix()), tick),
		Inode:  stamp(strconv.FormatUint(st.Dev, 10) + " " + inode + " " + strconv.FormatInt(st.Size, 10) + " " + times), Linked: linked,
	}
}

// timeText is fmt.Sprint(t), without its cost. The catalogue has stamps of this text.
func timeText(t syscall.Timespec) string {
	return "{" + strconv.FormatInt(t.Sec, 10) + " " + strconv.FormatInt(t.Nsec, 10) + "}"
}

func (d directory) List(ctx context.Context, name string, found func(Entry) error) error {
	if err := d.calls.Take(ctx, name); err != nil {
		return err
	}
	defer d.calls.Give(name)
	root, err := os.OpenRoot(d.top)
	if err != nil {
		return err
	}
	defer root.Close()
	info, err := root.Stat(name)
	if err != nil {
		return classify(name, err)
	}
	if !info.IsDir() && !info.Mode().IsRegular() {
		return notRegular(name)
	}
	linked := false
	for above := name; above != "." && !linked; above = path.Dir(above) {
		link, err := root.Lstat(above)
		linked = err == nil && link.Mode().Type() == fs.ModeSymlink
	}
	return d.walk(ctx, root, name, info, linked, nil, found)
}

// walk follows symlinks, but not back into a folder that it is in. A link that
// is broken or leaves the archive is an error, since a dataset that silently
// lacked a file would give wrong answers. Sockets, pipes and devices are skipped.
func (d directory) walk(ctx context.Context, root *os.Root, name string, info fs.FileInfo, linked bool, above []fs.FileInfo, found func(Entry) error) error {
	if _, err := Clean(name); err != nil {
		return err
	}
	if info.Mode().IsRegular() {
		return found(localEntry(name, info, linked))
	}
	if !info.IsDir() || slices.ContainsFunc(above, func(a fs.FileInfo) bool { return os.SameFile(a, info) }) {
		return nil
	}
	entries, err := fs.ReadDir(root.FS(), name)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return vanished(name)
	} else if err != nil {
		return classify(name, err)
	}
	if len(entries) == 0 {
		return found(Entry{Path: name, EmptyFolder: true})
	}
	above = append(above, info)
	for _, e := range entries {
		child := path.Join(name, e.Name())
		info, err := e.Info()
		link := err == nil && info.Mode().Type() == fs.ModeSymlink
		if link {
			info, err = root.Stat(child)
		}
		if err != nil && errors.Is(classify(child, err), ErrMissing) {
			return vanished(child)
		} else if err != nil {
			return classify(child, err)
		}
		if err := d.walk(ctx, root, child, info, linked || link, above, found); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// sharedFile takes a turn for each read.
type sharedFile struct {
	ctx    context.Context
	shares *diskturns.Shares
	name   string
	file   io.ReaderAt
}

func (f sharedFile) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.shares.Take(f.ctx, f.name); err != nil {
		return 0, err
	}
	defer f.shares.Give(f.name)
	return f.file.ReadAt(p, offset)
}
