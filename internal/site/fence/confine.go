package fence

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// How a site confines its jobs
//
// The fence sees where a connection goes, and not where a datagram does, whose address may come with any send. So a confined
// program gets no socket that could reach an address without connect: only local ones, netlink and plain TCP.
//
// A job must still reach its streamed inputs and its own processes, on loopback, where the machine's services listen too. So their
// listeners carry a mark, which the kernel reports for any address. The pilot marks its own, and the fence makes each listen of a
// program's. A program cannot mark what it has not opened. journal/confinement.md has the alternatives.

// Confinement is what a site keeps programs from.
type Confinement struct {
	// Addresses are barred one by one, which alone confines nobody.
	Addresses Barred
	Ranges    []Range
	// NameServers are open for DNS, though they are in Ranges.
	NameServers []netip.Addr
	// GridOnly bars every address, and lets programs be called only on loopback.
	GridOnly bool
}

// A Range is some addresses, at one port or, with 0, at all.
type Range struct {
	Prefix netip.Prefix
	Port   uint16
	// Single is set if it was written as an address. That alone confines nobody: it is only one of a Confinement's Addresses.
	Single bool
}

// ParseRange reads ADDRESS, ADDRESS:PORT or ADDRESS/BITS.
func ParseRange(text string) (r Range, err error) {
	at, bits := netip.AddrPort{}, -1
	if address, bad := netip.ParseAddr(text); bad == nil {
		at = netip.AddrPortFrom(address, 0)
	} else if prefix, bad := netip.ParsePrefix(text); bad == nil {
		at, bits = netip.AddrPortFrom(prefix.Masked().Addr(), 0), prefix.Bits()
	} else if at, bad = netip.ParseAddrPort(text); bad != nil || at.Port() == 0 {
		return r, fmt.Errorf("%q is not an IP address or a range, such as 192.0.2.1, [2001:db8::1]:80 or 10.0.0.0/8", text)
	}
	address, single := at.Addr().Unmap(), bits < 0
	if single {
		bits = at.Addr().BitLen()
	}
	return Range{netip.PrefixFrom(address, bits-at.Addr().BitLen()+address.BitLen()), at.Port(), single}, nil
}

func (r Range) String() string {
	if r.Port != 0 {
		return netip.AddrPortFrom(r.Prefix.Addr(), r.Port).String()
	} else if r.Single {
		return r.Prefix.Addr().String()
	}
	return r.Prefix.String()
}

// Any reports whether programs are confined at all.
func (c Confinement) Any() bool { return c.GridOnly || len(c.Ranges) > 0 }

// NeedsFence reports whether the site bars anything.
func (c Confinement) NeedsFence() bool { return c.Any() || len(c.Addresses) > 0 }

// admit returns errBarred if the site keeps programs from an address. Where nothing listens on loopback it keeps them from nothing,
// and they are told what any machine would tell them: a job may be waiting for its own server to start.
func (c Confinement) admit(to netip.AddrPort) error {
	switch {
	case c.Addresses.Has(to):
		return errBarred
	case c.bars(to):
		return askListener(to)
	}
	return nil
}

var errBarred = fmt.Errorf("the site bars it: %w", unix.EACCES)

func (c Confinement) bars(to netip.AddrPort) bool {
	address := to.Addr().Unmap().WithZone("")
	if c.GridOnly || to.Port() == dnsPort && slices.Contains(c.NameServers, address) {
		return c.GridOnly
	}
	translated := address
	if raw := address.As16(); strings.HasPrefix(string(raw[:]), "\x00\x64\xff\x9b\x00\x00\x00\x00\x00\x00\x00\x00") { // NAT64, as in RFC 6052
		translated = netip.AddrFrom4([4]byte(raw[12:]))
	}
	return slices.ContainsFunc(c.Ranges, func(r Range) bool {
		return (r.Prefix.Contains(address) || r.Prefix.Contains(translated)) && (r.Port == 0 || r.Port == to.Port())
	})
}

// specified puts loopback in place of no address, for which the kernel would take the socket's own.
func specified(address string) string {
	to, ok := internet(address)
	if !ok || !to.Addr().Unmap().IsUnspecified() {
		return address
	}
	switch {
	case to.Addr().Is4():
		return address[:4] + "\x7f\x00\x00\x01" + address[8:]
	case to.Addr().Is4In6():
		return address[:20] + "\x7f\x00\x00\x01" + address[24:]
	}
	return address[:23] + "\x01" + address[24:]
}

func confiningRules() (rules []seccomp.Rule) {
	add := func(call string, action uint32, when ...seccomp.Test) {
		rules = append(rules, seccomp.Rule{Call: call, When: when, Action: action})
	}
	const allow, otherKinds = unix.SECCOMP_RET_ALLOW, 0xf &^ unix.SOCK_STREAM
	refuse := seccomp.Fail(unix.EACCES)
	add("socket", allow, seccomp.Is(0, unix.AF_UNIX))
	add("socket", allow, seccomp.Is(0, unix.AF_NETLINK))
	for _, family := range []uint32{unix.AF_INET, unix.AF_INET6} {
		for _, protocol := range []uint32{0, unix.IPPROTO_TCP} {
			add("socket", allow, seccomp.Is(0, family), seccomp.Not(seccomp.Has(1, otherKinds)), seccomp.Is(2, protocol))
		}
	}
	add("socket", refuse)
	add("socketpair", refuse, seccomp.Not(seccomp.Is(0, unix.AF_UNIX)))
	add("listen", unix.SECCOMP_RET_USER_NOTIF)
	// A route in the packet would take it elsewhere first.
	for _, option := range []uint32{unix.IPV6_RTHDR, unix.IPV6_2292RTHDR, unix.IPV6_2292PKTOPTIONS} {
		add("setsockopt", refuse, seccomp.Is(1, unix.IPPROTO_IPV6), seccomp.Is(2, option))
	}
	const oldSocket, oldListen, oldSetsockopt = 1, 4, 14 // whose arguments a filter cannot see
	for _, call := range []uint32{oldSocket, oldListen, oldSetsockopt} {
		add("socketcall", refuse, seccomp.Is(0, call))
	}
	return rules
}

// mark is a type of service from the pool that RFC 2474 leaves to local use.
const mark = 59 << 2

// Mark lets confined programs reach a TCP socket, if it comes to listen on loopback.
func Mark(socket int) error { return unix.SetsockoptInt(socket, unix.IPPROTO_IP, unix.IP_TOS, mark) }

// listen makes a program's call.
func (c Confinement) listen(socket, backlog int) error {
	family, err := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_DOMAIN)
	if err == nil && (family == unix.AF_INET || family == unix.AF_INET6) {
		// To change a socket's device takes a privilege, and to give it its first does not, since Linux 5.7.
		if device, _ := unix.GetsockoptString(socket, unix.SOL_SOCKET, unix.SO_BINDTODEVICE); c.GridOnly && device != "lo" {
			err = unix.BindToDevice(socket, "lo")
		}
		err = errors.Join(err, Mark(socket))
	}
	if err != nil {
		return err
	}
	return unix.Listen(socket, backlog)
}

// askListener asks sock_diag(7) about the one that a new connection to an address would reach, and returns nil if that is marked.
func askListener(to netip.AddrPort) error {
	address := to.Addr().Unmap()
	if !address.IsLoopback() {
		return errBarred
	}
	const loopback, askForService, service = 1, 1 << 4, 5 // its index; and INET_DIAG_TOS, as a bit and as an attribute
	question := struct {
		Header                       unix.NlMsghdr
		Family, Protocol, Extensions uint8
		_                            uint8
		States                       uint32
		Ports                        [4]byte
		Local, Peer                  [16]byte
		Interface                    uint32
		Cookie                       uint64
	}{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, Extensions: askForService, States: ^uint32(0), Interface: loopback, Cookie: ^uint64(0)}
	if address.Is4() {
		question.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(question.Ports[:], to.Port())
	copy(question.Local[:], address.AsSlice())
	question.Header = unix.NlMsghdr{Len: uint32(binary.Size(question)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	kernel, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return errBarred
	}
	defer unix.Close(kernel)
	var request bytes.Buffer
	_ = binary.Write(&request, binary.NativeEndian, question) // its size is fixed
	answer := make([]byte, 1024)
	n, err := unix.Write(kernel, request.Bytes())
	if err == nil {
		n, err = unix.Read(kernel, answer)
	}
	const errorEnd = unix.SizeofNlMsghdr + 4
	if err == nil && n >= errorEnd && binary.NativeEndian.Uint16(answer[4:]) == unix.NLMSG_ERROR &&
		unix.Errno(-int32(binary.NativeEndian.Uint32(answer[unix.SizeofNlMsghdr:]))) == unix.ENOENT {
		return unix.ECONNREFUSED
	}
	const attributesAt = unix.SizeofNlMsghdr + 72 // after a struct inet_diag_msg
	if err != nil || n < attributesAt || binary.NativeEndian.Uint16(answer[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return errBarred
	}
	for rest := answer[attributesAt:n]; len(rest) > unix.SizeofRtAttr; {
		if binary.NativeEndian.Uint16(rest[2:]) == service && rest[unix.SizeofRtAttr] == mark {
			return nil
		}
		rest = rest[min(max(int(binary.NativeEndian.Uint16(rest))+3, unix.SizeofRtAttr)&^3, len(rest)):]
	}
	return errBarred
}

// TryConfining returns nil if this machine has what a Confinement needs besides a fence. The calling thread must have no privilege.
func TryConfining() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	home := [4]byte{127, 0, 0, 1}
	if err := errors.Join(unix.Bind(socket, &unix.SockaddrInet4{Addr: home}), Confinement{GridOnly: true}.listen(socket, 1)); err != nil {
		return fmt.Errorf("tie a listener to loopback, which needs Linux 5.7: %w", err)
	}
	at, err := unix.Getsockname(socket)
	if err == nil && askListener(netip.AddrPortFrom(netip.AddrFrom4(home), uint16(at.(*unix.SockaddrInet4).Port))) != nil {
		return errors.New("the kernel does not describe listeners, which needs its module tcp_diag")
	}
	return err
}
