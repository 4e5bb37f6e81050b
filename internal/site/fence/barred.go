package fence

import (
	"errors"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// Barred lists what programs must not connect to. Port 0 stands for every port but that of DNS, which some clouds serve at the same address.
type Barred []netip.AddrPort

const dnsPort = 53

// Metadata lists the addresses at which clouds give a machine its credentials.
func Metadata() (b Barred) {
	for _, address := range []string{
		"169.254.169.254",    // AWS, Google, Azure, OpenStack, Oracle and most others
		"fd00:ec2::254",      // AWS
		"169.254.170.2",      // AWS's containers
		"169.254.170.23",     // AWS's Kubernetes
		"fd00:ec2::23",       // likewise
		"fd20:ce::254",       // Google
		"168.63.129.16",      // Azure's WireServer
		"fe80::a9fe:a9fe",    // OpenStack
		"fd00:c1::a9fe:a9fe", // Oracle
		"100.100.100.200",    // Alibaba
	} {
		b = append(b, netip.AddrPortFrom(netip.MustParseAddr(address), 0))
	}
	return b
}

// TellBars comes before each program. tell hears of the first address that its site keeps it from, before it is answered.
// Another site might let it through, so what it does from then on is not what it would do there.
func (f *Fence) TellBars(tell func(netip.AddrPort)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.tell = tell
}

// admit returns the answer to a call that is not to be made. No job can count on a metadata service, and libraries look for one
// wherever they run, so nobody is told of that.
func (f *Fence) admit(to netip.AddrPort) error {
	if f.barred.Has(to) {
		return unix.EACCES
	}
	err := f.confined.admit(to)
	f.mu.Lock()
	defer f.mu.Unlock()
	if errors.Is(err, errBarred) && f.tell != nil {
		f.tell(to)
		f.tell = nil
	}
	return err
}

// Has reports whether a connection to that address would reach something barred.
func (b Barred) Has(to netip.AddrPort) bool {
	plain := func(a netip.Addr) netip.Addr { return a.Unmap().WithZone("") }
	address := plain(to.Addr())
	return slices.ContainsFunc(b, func(barred netip.AddrPort) bool {
		at := plain(barred.Addr())
		return (address == at || address.IsUnspecified() && at.IsLoopback()) && // the kernel takes no address for the machine's own
			(to.Port() == barred.Port() || barred.Port() == 0 && to.Port() != dnsPort)
	})
}
