//go:build amd64

package autosave

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// A stream is a TCP connection to the caller, who serves the program's inputs. It is saved only if the caller says that nothing is under
// way on it, and comes back as a new connection to the same address, which begins with the caller's greeting.
type stream struct {
	Peer     netip.AddrPort
	Options  [][3]int // level, name and value
	Greeting []byte

	connection Connection
}

func addressOf(address unix.Sockaddr, err error) netip.AddrPort {
	switch a := must(address, err).(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(a.Addr), uint16(a.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(a.Addr), uint16(a.Port))
	}
	return netip.AddrPort{}
}

func plain(a netip.AddrPort) string { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()).String() }

func describeStream(fd int) *stream {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.State != unix.BPF_TCP_ESTABLISHED {
		decline("the program has a network socket open")
	}
	s := &stream{Peer: addressOf(unix.Getpeername(fd))}
	for _, option := range [][2]int{{unix.IPPROTO_TCP, unix.TCP_NODELAY}, {unix.SOL_SOCKET, unix.SO_KEEPALIVE}} {
		s.Options = append(s.Options, [3]int{option[0], option[1], must(unix.GetsockoptInt(fd, option[0], option[1]))})
	}
	// More may come meanwhile. In this order that can only count as unread, and the caller then finds that it has sent more.
	const syn = 1
	unread, unsent := must(unix.IoctlGetInt(fd, unix.SIOCINQ)), must(unix.IoctlGetInt(fd, unix.SIOCOUTQ))
	s.connection = Connection{
		Local: plain(addressOf(unix.Getsockname(fd))), Peer: plain(s.Peer),
		Sent: int64(info.Bytes_acked) - syn, Read: int64(info.Bytes_received) - int64(unread),
	}
	if unsent != 0 || must(unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)).Bytes_acked != info.Bytes_acked {
		s.connection.Sent = -2 // which no count is
	}
	return s
}

// stand tells the caller that this is the image's instant.
func (s *saving) stand(still Still) {
	var streams []*stream
	var connections []Connection
	for _, f := range s.Files {
		if st := f.Socket.Stream; st != nil {
			streams, connections = append(streams, st), append(connections, st.connection)
		}
	}
	for i, greeting := range must(still(connections)) {
		streams[i].Greeting = greeting
	}
}

// connect returns the puppet's descriptor.
func (s *stream) connect(p puppet) uint64 {
	port := s.Peer.Port()
	address := append([]byte{unix.AF_INET, 0, byte(port >> 8), byte(port)}, s.Peer.Addr().AsSlice()...)
	if s.Peer.Addr().Is6() {
		address = append([]byte{unix.AF_INET6, 0, byte(port >> 8), byte(port), 0, 0, 0, 0}, s.Peer.Addr().AsSlice()...)
	}
	address = append(address, make([]byte, 8)...)
	fd := p.call(unix.SYS_SOCKET, uint64(address[0]), unix.SOCK_STREAM)
	p.call(unix.SYS_CONNECT, fd, p.put(address), uint64(len(address)))
	p.with(fd, func(fd int) {
		for _, o := range s.Options {
			check(unix.SetsockoptInt(fd, o[0], o[1], o[2]))
		}
		for left := s.Greeting; len(left) > 0; {
			left = left[must(unix.SendmsgN(fd, left, nil, nil, unix.MSG_NOSIGNAL)):]
		}
	})
	return fd
}
