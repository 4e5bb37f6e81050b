package node

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
)

// FreeAddresses returns loopback addresses that are free now and stay so while a server restarts:
// they share a random host of 127.0.0.0/8, which neither another grid nor an outgoing connection uses.
func FreeAddresses(n int) ([]string, error) {
	const lowest, count = 10000, 6000
	host := netip.AddrFrom4([4]byte{127, 1 + rand.N[byte](254), rand.N[byte](255), 1 + rand.N[byte](254)})
	var addresses []string
	var err error
	for first, i := rand.IntN(count), 0; i < count && len(addresses) < n; i++ {
		address := netip.AddrPortFrom(host, uint16(lowest+(first+i)%count)).String()
		var l net.Listener
		if l, err = net.Listen("tcp", address); err == nil {
			addresses = append(addresses, address)
			l.Close()
		}
	}
	if len(addresses) < n {
		return nil, fmt.Errorf("find %d free ports: %w", n, err)
	}
	return addresses, nil
}

func advertised(address string, listening *net.TCPAddr) (string, error) {
	if listening.Port == 0 {
		return "", errors.New("a server needs a fixed port to listen on")
	}
	if address == "" && listening.IP != nil && !listening.IP.IsUnspecified() {
		return listening.String(), nil
	}
	if address == "" {
		host, err := os.Hostname()
		return net.JoinHostPort(host, fmt.Sprint(listening.Port)), err
	}
	if _, _, err := net.SplitHostPort(address); err != nil {
		return "", fmt.Errorf("the advertised address must be HOST:PORT: %w", err)
	}
	return address, nil
}
