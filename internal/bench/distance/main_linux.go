// Command distance runs a command in a network namespace of its own, where chosen loopback traffic is delayed
// packet by packet. A delaying proxy would not do, since it hides the kernel's limit on one TCP connection's window.
//
//	distance [-round-trip 150ms] [-loss 0.001] COMMAND...
//
// All traffic to and from 127.150.0.0/16 is delayed. The command may add more with `ip rule add pref 1 iif lo ... table 150`.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const setUp = `set -e
ip link set lo up
ip link set far up txqueuelen 10000
echo 1 >/proc/sys/net/ipv4/conf/far/route_localnet
echo 1 >/proc/sys/net/ipv4/conf/far/accept_local
echo 0 | tee /proc/sys/net/ipv4/conf/far/rp_filter >/proc/sys/net/ipv4/conf/all/rp_filter
echo 1 >/proc/sys/net/ipv4/tcp_no_metrics_save
ip route add default dev far table 150 src 127.0.0.1
ip rule add pref 100 table local
ip rule del pref 0
ip rule add pref 1 iif lo to 127.150.0.0/16 table 150
ip rule add pref 1 iif lo from 127.150.0.0/16 table 150
exec "$@"`

func main() {
	roundTrip := flag.Duration("round-trip", 150*time.Millisecond, "of the delayed traffic")
	loss := flag.Float64("loss", 0, "the share of packets that are dropped")
	flag.Parse()
	runtime.LockOSThread() // the namespace is this thread's, and the command inherits it
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		log.Fatalf("make a network namespace, which needs root: %v", err)
	}
	tun, err := openTun(*loss == 0)
	if err != nil {
		log.Fatal(err)
	}
	go delay(tun, *roundTrip/2, *loss, bytes.Repeat([]byte{1}, 128<<20))
	cmd := exec.Command("sh", append([]string{"-c", setUp, "sh"}, flag.Args()...)...) //nolint:noctx // it lasts as long as this program
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	if err := cmd.Run(); err != nil {
		log.Fatal(err)
	}
}

// openTun makes the device. With offload, a run of 1,500-byte packets crosses it as one, so that it is not the bottleneck.
func openTun(offload bool) (int, error) {
	tun, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	device, _ := unix.NewIfreq("far") // the name is short enough
	device.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(tun, unix.TUNSETIFF, device); err != nil || !offload {
		return tun, err
	}
	return tun, unix.IoctlSetInt(tun, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
}

// delay gives each packet back to the kernel after a while.
func delay(tun int, by time.Duration, loss float64, ring []byte) {
	type packet struct {
		due  time.Time
		data []byte
	}
	// Writing a packet runs the receiver's TCP, so connections are spread over several writers by their ports.
	const ports = 10 + 20 // past the device's header and IP's
	var inFlight [16]chan packet
	for i := range inFlight {
		inFlight[i] = make(chan packet, 1<<15)
		go func() {
			for p := range inFlight[i] {
				time.Sleep(time.Until(p.due))
				_, _ = unix.Write(tun, p.data) // a failure is a lost packet
			}
		}()
	}
	// Packets wait in a ring, which is good for 1.7 GB/s at 150 ms. Fresh memory for each would cost more than carrying it.
	const largest = 128 << 10
	for free := ring; ; {
		if len(free) < largest {
			free = ring
		}
		if n, err := unix.Read(tun, free[:largest]); err == nil && rand.Float64() >= loss {
			inFlight[int(free[ports+1]>>1+free[ports+3]>>1)%len(inFlight)] <- packet{time.Now().Add(by), free[:n]}
			free = free[n:]
		}
	}
}
