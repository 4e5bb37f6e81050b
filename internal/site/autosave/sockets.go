//go:build amd64

package autosave

import (
	"encoding/binary"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A socket is a local one that listens, or whose other end is the program's too or has been closed.
type socket struct {
	Stream *stream // if it is that instead

	Type     int
	Name     string // if it listens
	Backlog  uint64
	Peer     int // the index of that description, or -1
	Unread   []byte
	Shutdown uint8
	Room     int // SO_SNDBUF

	peerInode uint64
}

func describeSocket(fd int, inode uint64, info string) socket {
	const established, listens, bothWays = 1, 10, 3
	option := func(name int) int { return must(unix.GetsockoptInt(fd, unix.SOL_SOCKET, name)) }
	for _, timeout := range []int{unix.SO_RCVTIMEO, unix.SO_SNDTIMEO} {
		if must(unix.GetsockoptTimeval(fd, unix.SOL_SOCKET, timeout)).Nano() != 0 {
			decline("a socket has a time limit")
		}
	}
	if option(unix.SO_DOMAIN) != unix.AF_UNIX {
		return socket{Stream: describeStream(fd)}
	}
	if option(unix.SO_PASSCRED) != 0 || option(unix.SO_RCVLOWAT) != 1 || option(unix.SO_PEEK_OFF) >= 0 || strings.Trim(field(info, "scm_fds"), "0") != "" {
		decline("a socket has unusual options, or carries descriptors")
	}
	const name, peer, queues, shutdown = 0, 2, 4, 6 // UNIX_DIAG_NAME and so on
	state, facts := askAboutSocket(inode, 1<<name|1<<peer|1<<queues)
	word := func(fact, i int) uint64 {
		return uint64(binary.LittleEndian.Uint32(append(facts[fact], make([]byte, 8)...)[4*i:]))
	}
	s := socket{Type: option(unix.SO_TYPE), Peer: -1, Room: option(unix.SO_SNDBUF), Shutdown: uint8(word(shutdown, 0)), peerInode: word(peer, 0)}
	ready := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN | unix.POLLPRI}}
	must(unix.Poll(ready, 0))
	switch unread := int(word(queues, 0)); {
	case state == listens && unread == 0 && len(facts[name]) > 0 && (facts[name][0] == '/' || facts[name][0] == 0):
		s.Name, s.Backlog = string(facts[name]), word(queues, 1)
	case state != established || s.peerInode == 0 && s.Shutdown != bothWays || ready[0].Revents&(unix.POLLPRI|unix.POLLERR) != 0:
		decline("a local socket is not connected within the job")
	case s.Type != unix.SOCK_STREAM && ready[0].Revents != 0:
		decline("a local socket has unread messages")
	case unread > 0:
		s.Unread = make([]byte, unread)
		if n, _, err := unix.Recvfrom(fd, s.Unread, unix.MSG_PEEK|unix.MSG_DONTWAIT); must(n, err) != unread {
			decline("a local socket could not be copied")
		}
	}
	return s
}

// askAboutSocket returns what sock_diag says, by attribute.
func askAboutSocket(inode uint64, show uint32) (state uint8, facts map[int][]byte) {
	const header, any = 16, ^uint32(0)
	diag := must(unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG))
	defer unix.Close(diag)
	request := [10]uint32{40, unix.SOCK_DIAG_BY_FAMILY | unix.NLM_F_REQUEST<<16, 0, 0, unix.AF_UNIX, any, uint32(inode), show, any, any}
	must(unix.Write(diag, bytesOf(&request)))
	answer := make([]byte, page)
	if answer = answer[:must(unix.Read(diag, answer))]; len(answer) < 2*header || binary.LittleEndian.Uint16(answer[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		decline("this machine's kernel does not describe local sockets")
	}
	facts = map[int][]byte{}
	for rest := answer[2*header:]; len(rest) >= 4; {
		size := int(binary.LittleEndian.Uint16(rest))
		facts[int(binary.LittleEndian.Uint16(rest[2:]))] = slices.Clone(rest[4:size])
		rest = rest[min((size+3)&^3, len(rest)):]
	}
	return answer[header+2], facts
}

// pairSockets follows the last descriptor.
func (s *saving) pairSockets() {
	for i, f := range s.Files {
		if f.Socket.peerInode == 0 {
			continue
		}
		peer := slices.IndexFunc(s.Files, func(o description) bool { return o.Kind == aSocket && o.real.Inode == f.Socket.peerInode })
		if s.Files[i].Socket.Peer = peer; peer < 0 || s.Files[peer].Socket.peerInode != f.real.Inode {
			decline("a local socket leads out of the job")
		}
	}
}

// makeSocket puts one on the shelf, with its peer.
func (l *loaded) makeSocket(p puppet, i int) {
	s := l.Files[i].Socket
	if s.Stream != nil {
		p.shelve(s.Stream.connect(p), l.fileFD(i))
		return
	}
	if s.Name != "" {
		p.shelve(p.call(unix.SYS_SOCKET, unix.AF_UNIX, uint64(s.Type)), l.fileFD(i))
		if s.Name[0] == '/' {
			p.call(unix.SYS_UNLINK, p.text(s.Name)) // it came back with its folder
		}
		p.call(unix.SYS_BIND, l.fileFD(i), p.put(append([]byte{unix.AF_UNIX, 0}, s.Name...)), uint64(2+len(s.Name)))
		p.call(unix.SYS_LISTEN, l.fileFD(i), s.Backlog)
		return
	}
	if s.Peer >= 0 && s.Peer < i {
		return
	}
	ends := ask[[2]int32](p, unix.SYS_SOCKETPAIR, unix.AF_UNIX, uint64(s.Type), 0, p.pad)
	for end, to := range []int{s.Peer, i} {
		if to < 0 || len(l.Files[to].Socket.Unread) == 0 {
			continue
		}
		p.with(uint64(ends[end]), func(fd int) {
			data := l.Files[to].Socket.Unread
			check(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, 2*len(data)))
			if must(unix.SendmsgN(fd, data, nil, nil, unix.MSG_DONTWAIT)) != len(data) {
				decline("a local socket is too small")
			}
		})
	}
	if p.shelve(uint64(ends[0]), l.fileFD(i)); s.Peer >= 0 {
		p.shelve(uint64(ends[1]), l.fileFD(s.Peer))
	} else {
		p.call(unix.SYS_CLOSE, uint64(ends[1]))
	}
}

func (s socket) finish(fd int) {
	if s.Stream == nil && must(unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF)) != s.Room {
		check(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, s.Room/2)) // the kernel doubles it
	}
	if s.Shutdown != 0 {
		check(unix.Shutdown(fd, int(s.Shutdown)-1))
	}
}
