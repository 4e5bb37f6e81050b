package node

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
)

// FreeAddresses returns loopback addresses that are free now and very likely to stay so while a server
// restarts: their ports lie below those that the kernel gives to outgoing connections.
func FreeAddresses(n int) ([]string, error) {
	const lowest, count = 10000, 22000
	var addresses []string
	var err error
	for first, i := rand.IntN(count), 0; i < count && len(addresses) < n; i++ {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(lowest+(first+i)%count)).String()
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
