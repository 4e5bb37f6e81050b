package stream

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"example.org/tess/api"
)

// A read of a file cannot time out, but a signal can end its reader or unwind it. The kernel tells of each signal that comes during a read.
// If that read was held up it gets EINTR, and spoils the run. Asking again proves nothing: a reader that has ignored the error does that for its next record.
// A signal that ends a process while it has a held-up file open spoils the run too.

// mappedAhead is how much the kernel reads around a page that it lacks.
const mappedAhead = 128 << 10

// A Mount is a FUSE file system in which sessions show their inputs. It ends when the kernel unmounts it.
type Mount struct {
	root    *fs.Inode
	pending func(thread uint32) []syscall.Signal
	direct  bool // files that bypass the kernel's cache can be mapped, as since Linux 6.6
}

// NewMount serves a mounted FUSE device, which the caller may then close. pending lists the signals that wait for a reader's thread, or are ending it.
func NewMount(device *os.File, pending func(thread uint32) []syscall.Signal) (*Mount, error) {
	return newMount(device, pending, fuse.CAP_DIRECT_IO_ALLOW_MMAP)
}

// newMount with a mapsDirect of 0 does as on a kernel that lacks that.
func newMount(device *os.File, pending func(thread uint32) []syscall.Signal, mapsDirect uint64) (*Mount, error) {
	fd, err := unix.FcntlInt(device.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("serve streamed files: %w", err)
	}
	m, forever := &Mount{root: &fs.Inode{}, pending: pending}, 1000*time.Hour
	opts := &fs.Options{EntryTimeout: &forever, AttrTimeout: &forever, MountOptions: fuse.MountOptions{
		MaxWrite: extentBytes, MaxReadAhead: mappedAhead, ExtraCapabilities: mapsDirect,
		SyncRead:      true, // or a read of pages would be nobody's, and hear of no signal
		DisableXAttrs: true, DisableSplice: true, Logger: log.New(io.Discard, "", 0),
	}}
	server, err := fuse.NewServer(fs.NewNodeFS(m.root, opts), "/dev/fd/"+strconv.Itoa(fd), &opts.MountOptions)
	if err != nil {
		return nil, fmt.Errorf("serve streamed files: %w", err)
	}
	m.direct = server.KernelSettings().Flags64()&mapsDirect != 0
	go server.Serve()
	return m, nil
}

// Show makes a folder that holds the session's i-th input under its own name.
func (m *Mount) Show(folder string, s *Session, i int) {
	ctx := context.Background()
	in, _ := s.shown(i)
	dir := m.root.NewPersistentInode(ctx, &fs.Inode{}, fs.StableAttr{Mode: unix.S_IFDIR})
	node := m.root.NewPersistentInode(ctx, &file{mount: m, session: s, input: in, made: time.Now()}, fs.StableAttr{})
	dir.AddChild(path.Base("/"+in.GetFile().GetPath()), node, false)
	m.root.AddChild(folder, dir, false)
}

// Hide removes a folder. Its file can still be read where it is open, for as long as its session lasts.
func (m *Mount) Hide(folder string) {
	dir := m.root.GetChild(folder)
	m.root.RmChild(folder)
	dir.RmAllChildren()
	_ = m.root.NotifyEntry(folder) // the kernel may not know the name, or the mount have gone
}

// Expect says that the program, from now on, is to open the inputs from one up to another as files.
func (s *Session) Expect(from, to int) {
	expected := make([]*api.Input, to-from)
	for i := range expected {
		expected[i], _ = s.shown(from + i)
	}
	if slices.Equal(s.expected, expected) {
		return
	}
	s.expected = expected
	if r := s.current(); r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.noteTime()
		r.unopened = slices.Clone(s.expected)
	}
}

// noteFile notes that a file was opened or closed. If that waited for a frozen pilot, its process may have been ended meanwhile.
func (r *run) noteFile(in *api.Input, change int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() != nil {
		return
	}
	if r.noteTime(); time.Since(r.thawed) < patience {
		r.spoil()
	}
	r.files += change
	r.unopened = slices.DeleteFunc(r.unopened, func(other *api.Input) bool { return other == in })
}

// file is an input in a mount.
type file struct {
	fs.Inode
	mount   *Mount
	session *Session
	input   *api.Input
	made    time.Time
}

// openFile is a handle, and the run that opened it.
type openFile struct {
	handle
	run   *run
	sight *sight
	since time.Time
}

var _ interface {
	fs.NodeGetattrer
	fs.NodeOpener
	fs.NodeReader
	fs.NodeFlusher
	fs.NodeReleaser
} = (*file)(nil)

func (f *file) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Nlink, out.Size = 0o444, 1, uint64(f.input.GetFile().GetSize())
	out.SetTimes(&f.made, &f.made, &f.made)
	return 0
}

func (f *file) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	r := f.session.current()
	if r == nil {
		return nil, 0, unix.ENOENT
	}
	r.noteFile(f.input, +1)
	// Past the kernel's cache a read comes whole and as it was asked, which suits columns. Through it, many small reads in a row make one.
	flags := uint32(fuse.FOPEN_KEEP_CACHE)
	if f.mount.direct && strings.Contains(path.Base(f.input.GetFile().GetPath()), ".root") {
		flags |= fuse.FOPEN_DIRECT_IO
	}
	return &openFile{handle{input: f.input}, r, f.session.sight(f.input), time.Now()}, flags, 0
}

// Flush hears of each process that closes the file, before its parent can hear of its end. It catches one that is killed between two reads.
func (f *file) Flush(ctx context.Context, h fs.FileHandle) syscall.Errno {
	open := h.(*openFile)
	resp := &response{handle: &open.handle, began: open.since}
	if !f.session.join(resp) {
		return 0
	}
	defer resp.run.requests.Done()
	caller, _ := fuse.FromContext(ctx)
	resp.end(!resp.heldUp() || !slices.ContainsFunc(f.mount.pending(caller.Pid), mayBeTimeout))
	return 0
}

func (f *file) Release(_ context.Context, h fs.FileHandle) syscall.Errno {
	h.(*openFile).run.noteFile(f.input, -1)
	return 0
}

// Read's ctx ends when its reader gets a signal.
func (f *file) Read(ctx context.Context, open fs.FileHandle, dest []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	h, resp := &open.(*openFile).handle, newResponse()
	resp.handle = h
	if !f.session.join(resp) {
		return nil, unix.EIO
	}
	r, p := resp.run, h.read(offset, int64(len(dest)))
	defer r.requests.Done()
	g := resp.gather([]part{p}, aheadBytes)
	defer g.close()
	if since, straight := h.follow(&r.extents, p.span); !straight {
		open.(*openFile).sight.follow(r, f.session.server.Layouts, p.span, min(since, p.start))
	}
	if g.await(ctx) != nil || ctx.Err() != nil || resp.isLate() {
		if caller, _ := fuse.FromContext(ctx); f.mount.interrupted(g, caller.Pid) {
			r.extents.want(p) // or a reader with a timer would never get it
			resp.end(false)
			return nil, unix.EINTR
		}
	}
	out := bytes.NewBuffer(dest[:0])
	err := g.send(r.ctx, out, nil)
	if err != nil && r.ctx.Err() == nil {
		r.failed(err)
	}
	if resp.end(err == nil); err != nil {
		return nil, unix.EIO
	}
	return fuse.ReadResultData(out.Bytes()), 0
}

// interrupted waits for a read's bytes, unless it is held up and its reader has a signal that may stand for a timeout.
// The kernel tells only of a read's first signal.
func (m *Mount) interrupted(g *gathering, thread uint32) bool {
	for {
		ctx, cancel := context.WithTimeout(context.Background(), tick)
		ended := g.await(ctx) == nil || ctx.Err() == nil
		cancel()
		signals := m.pending(thread)
		if slices.Contains(signals, unix.SIGKILL) || g.resp.heldUp() && slices.ContainsFunc(signals, mayBeTimeout) {
			return true
		}
		if ended {
			return false
		}
	}
}

func mayBeTimeout(s syscall.Signal) bool {
	return !slices.Contains([]syscall.Signal{unix.SIGCHLD, unix.SIGURG, unix.SIGWINCH, unix.SIGSTOP, unix.SIGTSTP, unix.SIGCONT, unix.SIGPROF, unix.SIGVTALRM}, s)
}
