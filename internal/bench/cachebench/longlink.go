package cachebench

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A server that listens at nearAddress is reached over the long link by calling farAddress.
const (
	nearAddress, farAddress = "10.9.0.1:7777", "10.9.0.2:7777"
	serverPort              = 7777
	// One goroutine carries the packets, so on a link faster than fastLink they are as large as IP allows.
	linkMTU, largestMTU = 9000, 65535
	fastLink            = 500e6
	longRoundTrip       = 150 * time.Millisecond
)

// longLink delays and limits IP packets, so that TCP's slow start and its answer to loss are
// part of what is measured. It is a TUN device that hands each packet back with its source and
// destination swapped. Each way has a queue of one round trip, and drops what does not fit.
type longLink struct {
	device  *os.File
	mtu     int
	running sync.WaitGroup
}

type packet struct {
	data []byte
	due  time.Time
}

func openLongLink(ctx context.Context, rate float64, congestion string) (*longLink, error) {
	interfaces, err := net.Interfaces()
	if err != nil || slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 && i.Flags&net.FlagLoopback == 0 }) {
		return nil, errors.Join(err, errors.New("this part needs a network of its own: run it as `unshare -rn tessbench cache fill`"))
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, _ := unix.NewIfreq("long0") // the name is short enough
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	l := &longLink{device: os.NewFile(uintptr(fd), "long0"), mtu: linkMTU}
	if rate > fastLink {
		l.mtu = largestMTU
	}
	for _, args := range [][]string{
		{"link", "set", "lo", "up"},
		{"addr", "add", "10.9.0.1/24", "dev", "long0"},
		{"link", "set", "long0", "mtu", fmt.Sprint(l.mtu), "txqueuelen", "30000", "up"},
		{"route", "change", "10.9.0.0/24", "dev", "long0", "congctl", congestion},
	} {
		if err == nil {
			cmd := exec.CommandContext(ctx, "ip", args...)
			cmd.Stderr = os.Stderr
			err = cmd.Run()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("set up the link: %w", errors.Join(err, l.device.Close()))
	}
	l.running.Go(func() { l.carry(rate) })
	return l, nil
}

func (l *longLink) carry(rate float64) {
	var ways [2]struct {
		packets chan packet
		freeAt  time.Time
	}
	free := make(chan []byte, 1<<20)
	for i := range ways {
		packets := make(chan packet, 1<<18)
		defer close(packets)
		ways[i].packets = packets
		l.running.Go(func() {
			for p := range packets {
				time.Sleep(time.Until(p.due))
				_, _ = l.device.Write(p.data) // a lost packet is TCP's business
				if cap(p.data) == l.mtu {
					free <- p.data[:l.mtu]
				}
			}
		})
	}
	const source, destination, sourcePort = 15, 19, 20 // the addresses differ in their last byte
	for buf := make([]byte, l.mtu); ; {
		n, err := l.device.Read(buf)
		if err != nil {
			return
		}
		if n < 40 || buf[0] != 0x45 { // not TCP over plain IPv4
			continue
		}
		data, way, now := buf[:n], &ways[0], time.Now()
		switch {
		case n < l.mtu/4:
			data = slices.Clone(data)
		case len(free) > 0:
			buf = <-free
		default:
			buf = make([]byte, l.mtu)
		}
		data[source], data[destination] = data[destination], data[source] // the checksums stay right
		if binary.BigEndian.Uint16(data[sourcePort:]) == serverPort {
			way = &ways[1]
		}
		if queue := max(way.freeAt.Sub(now), 0); queue <= longRoundTrip {
			way.freeAt = now.Add(queue + time.Duration(float64(n)/rate*float64(time.Second)))
			way.packets <- packet{data, way.freeAt.Add(longRoundTrip / 2)}
		}
	}
}

func (l *longLink) close() {
	l.device.Close()
	l.running.Wait()
}
