package stream

import (
	"encoding/binary"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// A URL is in its job's command line, which the machine's other users can list. So the kernel is asked whose the other end of each connection is.

// nobody is whom a root pilot's jobs run as.
const nobody = 65534

// accept returns the next connection that is not another account's.
func accept(l *net.TCPListener) (*net.TCPConn, error) {
	for {
		conn, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		// An end that has been closed is gone, or root's. It can read nothing, but its request may tell of a timeout.
		far, known := socketAt(conn.RemoteAddr(), conn.LocalAddr())
		if owner, own := int(far.UID), os.Geteuid(); !known || owner == 0 || owner == own || own == 0 && owner == nobody {
			return conn, nil
		}
		conn.Close()
	}
}

// socketID and the two messages below are those of sock_diag(7).
type socketID struct {
	Ports       [4]byte
	Local, Peer [16]byte
	Interface   uint32
	Cookie      uint64
}

type socketState struct {
	_, State uint8
	_        [2]uint8
	_        socketID
	_        uint32
	Unread   uint32
	_        uint32
	UID      uint32
	Inode    uint32 // 0 once no process has it open
}

// socketAt describes the socket that is connected from one address to another.
func socketAt(local, peer net.Addr) (_ socketState, known bool) {
	const loopback = 1
	from, to := local.(*net.TCPAddr), peer.(*net.TCPAddr)
	id := socketID{Interface: loopback, Cookie: ^uint64(0)}
	be.PutUint32(id.Ports[:], uint32(from.Port<<16|to.Port))
	copy(id.Local[:], from.IP.To4())
	copy(id.Peer[:], to.IP.To4())
	question := struct {
		Header           unix.NlMsghdr
		Family, Protocol uint8
		_                [2]uint8
		States           uint32
		ID               socketID
	}{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: ^uint32(0), ID: id}
	question.Header = unix.NlMsghdr{Len: uint32(binary.Size(question)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	var answer struct {
		Header unix.NlMsghdr
		Socket socketState
	}
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return socketState{}, false
	}
	kernel := os.NewFile(uintptr(fd), "sock_diag")
	defer kernel.Close()
	known = binary.Write(kernel, binary.NativeEndian, question) == nil && binary.Read(kernel, binary.NativeEndian, &answer) == nil
	return answer.Socket, known && answer.Header.Type == unix.SOCK_DIAG_BY_FAMILY
}
