package fence

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// A request is the fence's own copy of what a thread has asked for.
type request struct {
	inode   uint64 // of the socket
	address string // a struct sockaddr
	listens bool   // in place of a connection
	backlog int
	// Only programs for i386 have their data sent for them: socketcall keeps its flags in memory, where the filter cannot see them.
	sends   bool
	data    string
	flags   int
	counter uint64 // for sendmmsg, where to put the count of bytes
}

// The numbers of calls within socketcall.
const (
	oldConnect  = 3
	oldSendto   = 11
	oldSendmsg  = 16
	oldSendmmsg = 20
)

// memory reads a thread's, and remembers a failure.
type memory struct {
	thread int
	err    error
}

func (m *memory) bytes(address, size uint64) string {
	read := seccomp.Peek(m.thread, address, make([]byte, size))
	if uint64(len(read)) < size {
		m.err = unix.EFAULT
	}
	return string(read)
}

func (m *memory) words(address uint64, n int) []uint64 {
	words, text := make([]uint64, n), []byte(m.bytes(address, 4*uint64(n)))
	for i := range len(text) / 4 {
		words[i] = uint64(binary.LittleEndian.Uint32(text[4*i:]))
	}
	return words
}

func (m *memory) address(at, size uint64) string {
	const largest = 128 // struct sockaddr_storage
	if uint32(size) > largest {
		m.err = unix.EINVAL
		return ""
	}
	return m.bytes(at, uint64(uint32(size)))
}

// mostSent is more than a datagram can hold. A stream's sender learns how much was sent.
const mostSent = 256 << 10

func (f *Fence) readRequest(n *notification) (fd int, r request, err error) {
	const socketcall = 102
	m, args, call := &memory{thread: int(n.thread)}, n.args[:], oldConnect
	if f.isListen(n.arch, n.number) {
		return int(int32(args[0])), request{listens: true, backlog: int(int32(args[1]))}, nil
	}
	if n.arch == unix.AUDIT_ARCH_I386 && n.number == socketcall {
		call = int(uint32(args[0]))
		args = m.words(uint64(uint32(args[1])), map[int]int{oldConnect: 3, oldSendto: 6, oldSendmsg: 3, oldSendmmsg: 4}[call])
	}
	switch r.sends = call != oldConnect; call {
	case oldConnect:
		r.address = m.address(args[1], args[2])
	case oldSendto:
		r.data, r.flags = m.bytes(args[1], min(args[2], mostSent)), int(args[3])
		if args[4] != 0 {
			r.address = m.address(args[4], args[5])
		}
	case oldSendmsg:
		r.flags = int(args[2])
		m.message(args[1], &r)
	case oldSendmmsg: // it may send fewer messages than it is given
		r.flags, r.counter = int(args[3]), args[1]+4*headerWords
		if m.message(args[1], &r); args[2] == 0 {
			m.err = unix.EINVAL
		}
	}
	if r.flags&unix.MSG_FASTOPEN != 0 {
		m.err = unix.EOPNOTSUPP
	}
	return int(int32(args[0])), r, m.err
}

const headerWords = 7 // of a struct msghdr

func (m *memory) message(at uint64, r *request) {
	const mostParts = 1024
	header := m.words(at, headerWords)
	name, nameSize, parts, count, controlSize := header[0], header[1], header[2], header[3], header[5]
	if controlSize > 0 || count > mostParts {
		m.err = unix.EOPNOTSUPP
		return
	}
	if name != 0 {
		r.address = m.address(name, nameSize)
	}
	var data strings.Builder
	for list := m.words(parts, 2*int(count)); len(list) > 0; list = list[2:] {
		data.WriteString(m.bytes(list[0], min(list[1], mostSent-uint64(data.Len()))))
	}
	r.data = data.String()
}

// borrow returns a copy of one of a thread's open files.
func borrow(thread, fd int) (int, error) {
	const ofThread = unix.O_EXCL // PIDFD_THREAD, since Linux 6.9
	handle, err := unix.PidfdOpen(thread, ofThread)
	if errors.Is(err, unix.EINVAL) {
		handle, err = unix.PidfdOpen(thread, 0)
	}
	if errors.Is(err, unix.EINVAL) { // it is not its process's first
		process, _ := strconv.Atoi(processOf(thread, "Tgid")) // 0 is refused
		handle, err = unix.PidfdOpen(process, 0)
	}
	if err != nil {
		return 0, err
	}
	defer unix.Close(handle)
	return unix.PidfdGetfd(handle, fd, 0)
}

// processOf returns the id of a thread's process: with Tgid as the fence knows it, and with NStgid as the thread does.
func processOf(thread int, field string) string {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread))
	_, rest, _ := strings.Cut(string(status), "\n"+field+":")
	ids, _, _ := strings.Cut(rest, "\n")
	return ids[strings.LastIndexByte(ids, '\t')+1:]
}

// internet decodes an IP address and port. Whatever the socket's family, the kernel reads an address by its own, or refuses it.
func internet(address string) (to netip.AddrPort, ok bool) {
	var ip string
	switch {
	case family(address) == unix.AF_INET && len(address) >= 8:
		ip = address[4:8]
	case family(address) == unix.AF_INET6 && len(address) >= 24:
		ip = address[8:24]
	default:
		return to, false
	}
	parsed, _ := netip.AddrFromSlice([]byte(ip))
	return netip.AddrPortFrom(parsed, binary.BigEndian.Uint16([]byte(address[2:]))), true
}

func family(address string) uint16 {
	if len(address) < 2 {
		return unix.AF_UNSPEC
	}
	return binary.LittleEndian.Uint16([]byte(address))
}

// perform makes a thread's call, unless it is barred.
func (f *Fence) perform(thread, socket int, r request) (n int, err error) {
	if r.listens {
		return 0, f.asAccount(func() error { return f.confined.listen(socket, r.backlog) })
	}
	if f.confined.Any() {
		r.address = specified(r.address)
	}
	if to, ok := internet(r.address); ok {
		if err := f.admit(to); err != nil {
			return 0, err
		} else if !r.sends {
			return r.on(socket) // such a connection has the identity of whoever made the socket
		}
	}
	folder, how, path := -1, unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_MAGICLINKS}, ""
	if family(r.address) == unix.AF_UNIX {
		path, _, _ = strings.Cut(r.address[2:], "\x00")
	}
	if path != "" {
		if folder, path, err = startOf(thread, path, &how); err != nil {
			return 0, err
		}
		defer unix.Close(folder)
	}
	err = f.asAccount(func() (err error) {
		file := folder
		if path != "" {
			if file, err = unix.Openat2(folder, path, &how); err != nil {
				return err
			}
			defer unix.Close(file)
		}
		if file >= 0 {
			r.address = r.address[:2] + "/proc/self/fd/" + strconv.Itoa(file)
		}
		n, err = r.on(socket)
		return err
	})
	if err == nil && r.counter != 0 {
		count := uint32(n)
		_, err = unix.ProcessVMWritev(thread, []unix.Iovec{{Base: (*byte)(unsafe.Pointer(&count)), Len: 4}}, []unix.RemoteIovec{{Base: uintptr(r.counter), Len: 4}}, 0)
		return 1, err
	}
	return n, err
}

// startOf opens the folder from which a thread would look up a socket's path, and returns what is left of that, if anything.
func startOf(thread int, path string, how *unix.OpenHow) (folder int, rest string, err error) {
	start := "cwd"
	if link, rest, ok := throughOwnLink(thread, path); ok {
		start, path = link, rest
	} else if path[0] == '/' {
		start = "root"
		how.Resolve |= unix.RESOLVE_IN_ROOT
	}
	folder, err = unix.Open(fmt.Sprintf("/proc/%d/%s", thread, start), unix.O_PATH|unix.O_CLOEXEC, 0)
	return folder, path, err
}

// throughOwnLink splits a path that begins at a thread's working directory or open file in /proc, which is the usual way round
// the limit of 107 bytes. The kernel would take such a link for the fence's own.
func throughOwnLink(thread int, path string) (link, rest string, ok bool) {
	if within, ok := strings.CutPrefix(path, "/dev/fd/"); ok {
		path = "/proc/self/fd/" + within
	}
	within, ok := strings.CutPrefix(path, "/proc/")
	who, within, _ := strings.Cut(within, "/")
	if !ok || who != "self" && who != "thread-self" && who != processOf(thread, "NStgid") {
		return "", "", false
	}
	if link, rest, _ = strings.Cut(within, "/"); link != "fd" {
		return link, strings.TrimLeft(rest, "/"), link == "cwd"
	}
	fd, rest, _ := strings.Cut(rest, "/")
	_, err := strconv.Atoi(fd)
	return "fd/" + fd, strings.TrimLeft(rest, "/"), err == nil
}

// asAccount runs do with the programs' identity, which decides what it may open and whom its peer sees. It does not run it if that fails.
func (f *Fence) asAccount(do func() error) error {
	if f.account == 0 {
		return do()
	}
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with the goroutine
		id := uintptr(f.account)
		for _, call := range [][4]uintptr{{unix.SYS_SETGROUPS}, {unix.SYS_SETRESGID, id, id, id}, {unix.SYS_SETRESUID, id, id, id}} {
			if _, _, errno := unix.RawSyscall(call[0], call[1], call[2], call[3]); errno != 0 {
				done <- errno
				return
			}
		}
		done <- do()
	}()
	return <-done
}

// on makes the call on a socket.
func (r request) on(socket int) (int, error) {
	address, data := unsafe.StringData(r.address), unsafe.StringData(r.data)
	if r.address == "" {
		address = nil
	}
	for {
		var n uintptr
		var errno unix.Errno
		if r.sends {
			n, _, errno = unix.Syscall6(unix.SYS_SENDTO, uintptr(socket), uintptr(unsafe.Pointer(data)), uintptr(len(r.data)),
				uintptr(r.flags&^unix.MSG_ZEROCOPY|unix.MSG_NOSIGNAL), uintptr(unsafe.Pointer(address)), uintptr(len(r.address)))
		} else {
			n, _, errno = unix.Syscall(unix.SYS_CONNECT, uintptr(socket), uintptr(unsafe.Pointer(address)), uintptr(len(r.address)))
		}
		if errno == 0 {
			return int(n), nil
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}
