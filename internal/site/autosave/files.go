//go:build amd64

package autosave

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A description is an open file, which several descriptors of several processes may share.
type description struct {
	Kind     fileKind
	Path     string
	Object   int // the index of what it has open, if that has no name
	Flags    int
	Position int64
	Look     look

	Count   uint64  // of an eventfd, or the id of a process
	Watches []watch // of an epoll
	Socket  socket

	process, fd int // one that has it
	real        look
	watching    bool
}

type fileKind int

const (
	byName fileKind = iota
	ofObject
	aSocket
	anEvent
	aPoller
	aProcess // a pidfd, which is opened only once that has been made
)

// An object is a pipe, a log, or a file that has no name.
type object struct {
	Kind     objectKind
	Path     string // of a named pipe
	Capacity int    // of a pipe, or which log it is
	Content  content
	// A file with no name may yet be given one, on the mount of the Folder in which it was made.
	Folder string
	Mode   uint16
}

type objectKind int

const (
	aPipe objectKind = iota
	aLog
	onDisk
	inMemory
)

type objectKey struct {
	kind          objectKind
	path          string
	device, inode uint64
}

type descriptor struct {
	FD, File     int
	ClosesAtExec bool
	Locks        []lock
}

type watch struct {
	FD     int
	Events uint32
	Data   uint64
}

type lock struct {
	Kind         string // FLOCK, POSIX or OFDLCK
	Writes       bool
	From, Length int64
}

const deleted = " (deleted)"

// object returns the index of one, and whether it is new.
func (s *saving) object(key objectKey) (int, bool) {
	i, known := s.objects[key]
	if !known {
		i, s.objects[key], s.Objects = len(s.Objects), len(s.Objects), append(s.Objects, object{Kind: key.kind, Path: key.path})
	}
	return i, !known
}

// nameless returns the key of a file that has been deleted. On some disks, stat and maps give different devices.
func (s *saving) nameless(path string, device, inode uint64) objectKey {
	if within(path, s.Folders...) {
		return objectKey{kind: onDisk, inode: inode}
	}
	return objectKey{kind: inMemory, device: device, inode: inode}
}

func (s *saving) saveDescriptor(process, fd int) descriptor {
	info := read(proc(process, "fdinfo/", fd))
	flags := int(number(field(info, "flags"), 8))
	d := descriptor{FD: fd, ClosesAtExec: flags&unix.O_CLOEXEC != 0, Locks: locksIn(info)}
	own := borrow(process, fd)
	defer unix.Close(own)
	stat := statOf(own, "", unix.AT_EMPTY_PATH)
	f := description{
		Path: must(os.Readlink(proc(process, "fd/", fd))), Flags: flags &^ unix.O_CLOEXEC, Position: int64(number(field(info, "pos"), 10)),
		Look: s.shown(lookOf(stat)), process: process, fd: fd, real: lookOf(stat),
	}
	if d.File = slices.IndexFunc(s.Files, func(o description) bool {
		return o.real.id() == f.real.id() && share(sameFile, process, o.process, uintptr(fd), uintptr(o.fd))
	}); d.File >= 0 {
		return d
	}
	switch kind := kindOf(stat.Mode); {
	case flags&unix.O_ASYNC != 0:
		decline("%s sends signals", f.Path)
	case f.Path == "anon_inode:[eventfd]":
		f.Kind, f.Count = anEvent, number(field(info, "eventfd-count"), 16)
		if field(info, "eventfd-semaphore") != "0" { // Linux says so since 6.5
			decline("an eventfd may be a semaphore")
		}
	case f.Path == "anon_inode:[eventpoll]":
		f.Kind, f.Watches = aPoller, watchesIn(info, process, fd)
		checkEdges(own, f.Watches)
	case f.Path == "anon_inode:[pidfd]" && s.has(field(info, "Pid")):
		f.Kind, f.Count = aProcess, number(field(info, "Pid"), 10)
	case kind == unix.S_IFSOCK && flags&unix.O_PATH == 0:
		f.Kind, f.Socket = aSocket, describeSocket(own, stat.Ino, info)
	case kind == unix.S_IFIFO && flags&(unix.O_PATH|unix.O_DIRECT) == 0:
		s.savePipe(&f, own)
	case !strings.HasPrefix(f.Path, "/") || within(f.Path, "/proc") || kind == unix.S_IFIFO:
		decline("the program has %s open", strings.TrimPrefix(f.Path, "anon_inode:"))
	case kind == unix.S_IFREG && strings.HasSuffix(f.Path, deleted):
		s.later = append(s.later, s.saveNameless(len(s.Files), stat))
	case kind == unix.S_IFDIR && f.Position != 0 && within(f.Path, "/sys", "/dev") && !within(f.Path, "/dev/shm"):
		decline("the program is listing %s", f.Path)
	case kind == unix.S_IFDIR && f.Position != 0 && !strings.HasSuffix(f.Path, deleted):
		s.hold(f.Path)
		f.Position = s.positionIn(proc(process, "fd/", fd), stat, f.Position)
	case kind == unix.S_IFCHR && !slices.Contains([]string{"/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"}, f.Path), strings.HasSuffix(f.Path, deleted):
		decline("the program has %s open", f.Path)
	default:
		s.hold(f.Path)
	}
	d.File, s.Files = len(s.Files), append(s.Files, f)
	return d
}

func (s *saving) has(id string) bool {
	return slices.ContainsFunc(s.Processes, func(p *process) bool { return strconv.Itoa(p.ID) == id })
}

// saveNameless returns what is to be done for an open file that has lost a name, once the names of all files are known.
func (s *saving) saveNameless(index int, stat unix.Statx_t) func() {
	return func() {
		f := &s.Files[index]
		key := s.nameless(f.Path, f.real.Device, stat.Ino)
		if name := s.names[stat.Ino]; key.kind == onDisk && name != "" {
			f.Path = name
			return
		}
		var isNew bool
		if f.Object, isNew = s.object(key); isNew {
			file := must(os.Open(proc(f.process, "fd/", f.fd)))
			defer file.Close()
			if seals, _ := unix.FcntlInt(file.Fd(), unix.F_GET_SEALS, 0); seals > 0 && seals&^(unix.F_SEAL_SEAL|unix.F_SEAL_EXEC) != 0 {
				decline("%s is sealed", f.Path)
			}
			o := &s.Objects[f.Object]
			o.Mode, o.Content = stat.Mode, s.saveContent(file, int64(stat.Size))
			if i := slices.IndexFunc(s.Folders, func(folder string) bool { return within(f.Path, folder) }); i >= 0 {
				o.Folder = s.Folders[i]
			}
		}
		f.Kind = ofObject
	}
}

func (s *saving) savePipe(f *description, own int) {
	key := objectKey{kind: aPipe, inode: f.real.Inode}
	log := slices.Index(s.logs[:], f.real.Inode)
	if strings.HasPrefix(f.Path, "/") && !strings.HasSuffix(f.Path, deleted) {
		key.path = f.Path
	} else if log >= 0 {
		key.kind = aLog
	}
	f.Kind = ofObject
	f.Object, _ = s.object(key)
	o := &s.Objects[f.Object]
	if o.Capacity = must(unix.FcntlInt(uintptr(own), unix.F_GETPIPE_SZ, 0)); key.kind == aLog {
		o.Capacity = log
		return
	}
	held, index := must(unix.IoctlGetInt(own, unix.TIOCINQ)), f.Object
	switch {
	case held == 0:
	case f.Flags&unix.O_ACCMODE != unix.O_WRONLY:
		o.copyPipe(own, held)
	default: // a pipe keeps its bytes for as long as any end is open, and a reader may yet come
		end := proc(f.process, "fd/", f.fd)
		s.later = append(s.later, func() {
			if o := &s.Objects[index]; o.Content.Data == nil {
				reader := must(unix.Open(end, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0))
				defer unix.Close(reader)
				o.copyPipe(reader, held)
			}
		})
	}
}

// copyPipe leaves the bytes where they are.
func (o *object) copyPipe(reader, held int) {
	var spare [2]int
	check(unix.Pipe2(spare[:], unix.O_CLOEXEC))
	defer unix.Close(spare[0])
	defer unix.Close(spare[1])
	must(unix.FcntlInt(uintptr(spare[1]), unix.F_SETPIPE_SZ, o.Capacity))
	o.Content.Data = make([]byte, held)
	if must(unix.Tee(reader, spare[1], held, unix.SPLICE_F_NONBLOCK)) != int64(held) || must(unix.Read(spare[0], o.Content.Data)) != held {
		decline("a pipe could not be copied")
	}
}

// checkNamedPipes declines one that nobody writes to. Whether it is at its end depends on whether anybody ever has.
func (s *saving) checkNamedPipes() {
	for i, o := range s.Objects {
		if o.Path != "" && !slices.ContainsFunc(s.Files, func(f description) bool {
			return f.Kind == ofObject && f.Object == i && f.Flags&unix.O_ACCMODE != unix.O_RDONLY
		}) {
			decline("%s has no writer", o.Path)
		}
	}
}

func locksIn(info string) (locks []lock) {
	for line := range strings.Lines(info) {
		// lock:	1: POSIX  ADVISORY  WRITE 1000 fe:01:1234 0 EOF
		if f := strings.Fields(line); len(f) > 0 && f[0] == "lock:" {
			if len(f) != 9 || !slices.Contains([]string{"FLOCK", "POSIX", "OFDLCK"}, f[2]) {
				decline("the program has a lease on a file")
			}
			l := lock{Kind: f[2], Writes: f[4] == "WRITE", From: int64(number(f[7], 10))}
			if f[8] != "EOF" {
				l.Length = int64(number(f[8], 10)) - l.From + 1
			}
			locks = append(locks, l)
		}
	}
	return locks
}

// checkLocks declines a lock on a mapped file that no descriptor holds. A mapping can keep one alive, and no call could give it that again.
func (s *saving) checkLocks() {
	mapped, held := map[uint64]string{}, map[uint64]bool{} // by inode
	for _, p := range s.living() {
		for _, a := range p.Areas {
			mapped[a.inode] = a.Path
		}
		for _, d := range p.Descriptors {
			held[s.Files[d.File].real.Inode] = held[s.Files[d.File].real.Inode] || len(d.Locks) > 0
		}
	}
	for line := range strings.Lines(read("/proc/locks")) {
		// 1: FLOCK  ADVISORY  WRITE 1000 fe:01:1234 0 EOF
		if f := strings.Fields(line); len(f) == 8 && f[1] == "FLOCK" && strings.Count(f[5], ":") == 2 {
			if inode := number(f[5][strings.LastIndexByte(f[5], ':')+1:], 10); mapped[inode] != "" && !held[inode] {
				decline("only a mapping holds the lock on %s", mapped[inode])
			}
		}
	}
}

// watchesIn declines one whose descriptor now stands for another file.
func watchesIn(info string, process, poller int) (watches []watch) {
	for line := range strings.Lines(info) {
		var w watch
		if n, _ := fmt.Sscanf(line, "tfd: %d events: %x data: %x", &w.FD, &w.Events, &w.Data); n < 3 {
			continue
		}
		slot := &[3]uint32{uint32(poller), uint32(w.FD), 0}
		order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(process), uintptr(process), sameWatched, uintptr(w.FD), uintptr(unsafe.Pointer(slot)), 0)
		if order != 0 || errno != 0 || slices.ContainsFunc(watches, func(o watch) bool { return o.FD == w.FD }) {
			decline("an epoll watches a descriptor that has been closed")
		}
		watches = append(watches, w)
	}
	return watches
}

// checkEdges declines an epoll that could not be made to tell the same events. The kernel says only whether any waits to be told.
func checkEdges(poller int, watches []watch) {
	ready := must(unix.Poll([]unix.PollFd{{Fd: int32(poller), Events: unix.POLLIN}}, 0)) > 0
	for _, w := range watches {
		if w.Events&unix.EPOLLERR == 0 || ready && w.Events&unix.EPOLLET != 0 { // only one that is spent does not wait for errors
			decline("an epoll has an event that it tells only once")
		}
	}
}

// dropEdges takes the events that came of watching files anew, from each epoll that had none.
func (l *loaded) dropEdges(p *process) {
	for _, d := range p.Descriptors {
		if watches := l.Files[d.File].Watches; slices.ContainsFunc(watches, func(w watch) bool { return w.Events&unix.EPOLLET != 0 }) {
			p.puppet.with(uint64(d.FD), func(fd int) { must(unix.EpollWait(fd, make([]unix.EpollEvent, len(watches)), 0)) })
		}
	}
}

// While a program is rebuilt, each of its processes has all its objects and descriptions on a shelf, above its own descriptors.

func (l *loaded) objectFD(i int) uint64   { return l.shelf + uint64(i) }
func (l *loaded) fileFD(i int) uint64     { return l.shelf + uint64(len(l.Objects)+i) }
func (l *loaded) objectPath(i int) string { return fmt.Sprint("/proc/self/fd/", l.objectFD(i)) }

func (p puppet) shelve(fd, at uint64) {
	p.call(unix.SYS_DUP3, fd, at, 0)
	p.call(unix.SYS_CLOSE, fd)
}

// with lends the keeper one of the puppet's files, which must be its process's first thread.
func (p puppet) with(fd uint64, do func(fd int)) {
	own := borrow(p.id, int(fd))
	defer unix.Close(own)
	do(own)
}

// fillShelf has the first process open everything, before it makes the others.
func (l *loaded) fillShelf(p puppet) {
	l.shelf = 16
	for _, process := range l.Processes {
		for _, d := range process.Descriptors {
			l.shelf = max(l.shelf, uint64(d.FD)+1)
		}
	}
	most := l.inherited[unix.RLIMIT_NOFILE].Max
	p.setLimit(unix.RLIMIT_NOFILE, unix.Rlimit{Cur: most, Max: most})
	for i, o := range l.Objects {
		p.shelve(l.makeObject(p, o), l.objectFD(i))
	}
	for i, f := range l.Files {
		const opening = unix.O_CREAT | unix.O_EXCL | unix.O_TRUNC | unix.O_NOCTTY | unix.O_TMPFILE&^unix.O_DIRECTORY
		switch at := l.fileFD(i); f.Kind {
		case byName:
			p.shelve(p.open(f.Path, f.Flags&^(opening|unix.O_DIRECTORY)), at)
		case ofObject:
			p.shelve(p.open(l.objectPath(f.Object), f.Flags&^(opening|unix.O_DIRECTORY|unix.O_NOFOLLOW)), at)
		case anEvent:
			p.shelve(p.call(unix.SYS_EVENTFD2), at)
			p.call(unix.SYS_WRITE, at, p.put(bytesOf(&f.Count)), 8)
		case aPoller:
			p.shelve(p.call(unix.SYS_EPOLL_CREATE1), at)
		case aProcess:
			p.shelve(p.call(unix.SYS_EVENTFD2), at) // which keeps its place
		case aSocket:
			l.makeSocket(p, i)
		}
	}
	for i, f := range l.Files {
		p.with(l.fileFD(i), func(fd int) {
			if f.Kind == aSocket {
				f.Socket.finish(fd)
			}
			if f.Kind > ofObject {
				must(unix.FcntlInt(uintptr(fd), unix.F_SETFL, f.Flags))
			}
			if f.Position != 0 && f.Kind <= ofObject {
				must(unix.Seek(fd, f.Position, unix.SEEK_SET))
			}
			if f.Kind == ofObject && l.Objects[f.Object].Mode != 0 {
				check(unix.Fchmod(fd, uint32(l.Objects[f.Object].Mode&^unix.S_IFMT)))
			}
			if f.Kind == ofObject || f.Kind == aSocket {
				l.disguises.dress(lookOf(statOf(fd, "", unix.AT_EMPTY_PATH)), f.Look)
			}
		})
	}
}

// makeObject returns a descriptor that reads and writes it, so that to open a pipe again never waits.
func (l *loaded) makeObject(p puppet, o object) (fd uint64) {
	switch {
	case o.Kind == aLog:
		return p.call(unix.SYS_DUP, uint64(1+o.Capacity))
	case o.Kind == onDisk:
		fd = p.open(cmp.Or(o.Folder, l.Folders[0]), unix.O_TMPFILE|unix.O_RDWR)
	case o.Kind == inMemory:
		fd = p.call(unix.SYS_MEMFD_CREATE, p.text("resumed"), unix.MFD_ALLOW_SEALING)
	case o.Path != "":
		fd = p.open(o.Path, unix.O_RDWR)
	default:
		ends := ask[[2]int32](p, unix.SYS_PIPE, p.pad)
		fd = p.open(fmt.Sprint("/proc/self/fd/", ends[0]), unix.O_RDWR)
		p.call(unix.SYS_CLOSE, uint64(ends[0]))
		p.call(unix.SYS_CLOSE, uint64(ends[1]))
	}
	f := os.NewFile(uintptr(borrow(p.id, int(fd))), "a file with no name")
	defer f.Close()
	if o.Kind != aPipe {
		l.fillContent(f, o.Content)
		return fd
	}
	if must(unix.FcntlInt(f.Fd(), unix.F_SETPIPE_SZ, o.Capacity)) < len(o.Content.Data) {
		decline("a pipe is too small")
	}
	must(f.Write(o.Content.Data))
	return fd
}

// takeFiles gives a process its descriptors, and takes the shelf away.
func (l *loaded) takeFiles(p puppet, own []descriptor) {
	p.call(unix.SYS_CLOSE_RANGE, 0, l.shelf-1)
	for _, d := range own {
		if f := l.Files[d.File]; f.Kind == aProcess {
			p.shelve(p.call(unix.SYS_PIDFD_OPEN, f.Count, uint64(f.Flags&(unix.O_NONBLOCK|unix.O_EXCL))), l.fileFD(d.File))
		}
	}
	for _, d := range own {
		flags := uint64(0)
		if d.ClosesAtExec {
			flags = unix.O_CLOEXEC
		}
		p.call(unix.SYS_DUP3, l.fileFD(d.File), uint64(d.FD), flags)
	}
	p.call(unix.SYS_CLOSE_RANGE, l.shelf, 1<<32-1)
	for _, d := range own { // only now, since to close any descriptor of a file gives up a process's locks on it
		for _, held := range d.Locks {
			p.lock(uint64(d.FD), held)
		}
		if l.Files[d.File].watching { // the descriptors of the first process that has it
			continue
		}
		for _, w := range l.Files[d.File].Watches {
			event := unix.EpollEvent{Events: w.Events, Fd: int32(w.Data), Pad: int32(w.Data >> 32)}
			p.call(unix.SYS_EPOLL_CTL, uint64(d.FD), unix.EPOLL_CTL_ADD, uint64(w.FD), p.put(bytesOf(&event)))
		}
		l.Files[d.File].watching = true
	}
}

func (p puppet) lock(fd uint64, l lock) {
	how, part := uint64(unix.LOCK_SH), unix.Flock_t{Type: unix.F_RDLCK, Start: l.From, Len: l.Length}
	if l.Writes {
		how, part.Type = unix.LOCK_EX, unix.F_WRLCK
	}
	switch l.Kind {
	case "FLOCK":
		p.call(unix.SYS_FLOCK, fd, how|unix.LOCK_NB)
	case "POSIX":
		p.call(unix.SYS_FCNTL, fd, unix.F_SETLK, p.put(bytesOf(&part)))
	default:
		p.call(unix.SYS_FCNTL, fd, unix.F_OFD_SETLK, p.put(bytesOf(&part)))
	}
}
