package stream

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"strings"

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
		if isOurs(conn, socketAt, socketInTables) {
			return conn, nil
		}
		conn.Close()
	}
}

// A way is one of asking the kernel about the socket that is connected from one address to another.
type way func(local, peer net.Addr) (_ socketState, known bool)

// isOurs reports false if no way tells. An end that has been closed is gone, or root's. It can read nothing, but its request may tell of a timeout.
func isOurs(conn net.Conn, ways ...way) bool {
	far, told := farEnd(conn, ways...)
	owner, own := int(far.UID), os.Geteuid()
	return told && (owner == 0 || owner == own || own == 0 && owner == nobody)
}

// farEnd describes a connection's other end, by the first way that works. It is zero if that end has gone.
func farEnd(conn net.Conn, ways ...way) (_ socketState, told bool) {
	for _, ask := range ways {
		if far, known := ask(conn.RemoteAddr(), conn.LocalAddr()); known {
			return far, true
		}
		if _, works := ask(conn.LocalAddr(), conn.RemoteAddr()); works {
			return socketState{}, true
		}
	}
	return socketState{}, false
}

// socketInTables is socketAt for a kernel without sock_diag. It walks all the machine's sockets, which takes milliseconds.
// Like that, it gives a socket that listens at the address if none is connected from it.
func socketInTables(local, peer net.Addr) (socket socketState, known bool) {
	inTable := func(a net.Addr) string {
		at := a.(*net.TCPAddr)
		return fmt.Sprintf("%08X:%04X", binary.NativeEndian.Uint32(at.IP.To4()), at.Port)
	}
	from, to := inTable(local), inTable(peer)
	for _, table := range []string{"/proc/net/tcp", "/proc/net/tcp6"} {
		text, _ := os.ReadFile(table) // then nothing is known
		for line := range strings.Lines(string(text)) {
			// The fields are number, local address, remote address, state, queues, two for timers, owner, timeout and inode.
			f := strings.Fields(line)
			if len(f) < 10 || !strings.HasSuffix(f[1], from) {
				continue
			}
			var s socketState
			if _, err := fmt.Sscanf(f[3]+" "+f[4]+" "+f[7]+" "+f[9], "%x %x:%x %d %d", &s.State, new(uint32), &s.Unread, &s.UID, &s.Inode); err != nil {
				continue
			}
			if connected := strings.HasSuffix(f[2], to); connected && s.Inode != 0 {
				return s, true
			} else if connected || s.State == unix.BPF_TCP_LISTEN {
				socket, known = s, true
			}
		}
	}
	return socket, known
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
