// Subject is a program for tests, which build it for 64 and 32 bits. It prints the error of each thing that it is asked to do.
package main

import (
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

func main() {
	arg := os.Args[len(os.Args)-1]
	switch os.Args[1] {
	case "fill":
		fmt.Println(os.WriteFile(arg, make([]byte, 1<<20), 0o644))
	case "stat":
		_, err := os.Stat(arg)
		fmt.Println(err)
	case "segment":
		fmt.Println(unix.SysvShmGet(unix.IPC_PRIVATE, 4099, 0o600))
	case "dial":
		fmt.Println(dial(os.Args[2], arg))
	case "threads":
		var all sync.WaitGroup
		for range 50 {
			all.Go(func() { fmt.Println(dial("tcp", arg)) })
		}
		all.Wait()
	case "blocking":
		fmt.Println(syscall.Connect(socket(syscall.AF_INET, syscall.SOCK_STREAM), address(arg)))
	case "mapped":
		to := address(arg)
		mapped := &syscall.SockaddrInet6{Port: to.Port, Addr: [16]byte(net.IP(to.Addr[:]).To16())}
		fmt.Println(syscall.Connect(socket(syscall.AF_INET6, syscall.SOCK_STREAM), mapped))
	case "fastopen":
		fmt.Println(syscall.Sendto(socket(syscall.AF_INET, syscall.SOCK_STREAM), []byte("x"), unix.MSG_FASTOPEN, address(arg)))
		fmt.Println(syscall.Sendmsg(socket(syscall.AF_INET, syscall.SOCK_STREAM), []byte("x"), nil, address(arg), unix.MSG_FASTOPEN))
	case "datagrams":
		fd := socket(syscall.AF_INET, syscall.SOCK_DGRAM)
		fmt.Println(syscall.Sendto(fd, []byte("one"), 0, address(arg)), syscall.Sendmsg(fd, []byte("two"), nil, address(arg), 0))
	case "local":
		fmt.Println(local(arg))
	case "ring":
		const nop, connect = 0, 16
		fmt.Println(ring(nop))
		fmt.Println(ring(connect))
	}
}

func dial(network, to string) error {
	c, err := net.Dial(network, to)
	if err == nil {
		_, err = c.Read(make([]byte, 1))
	}
	return err
}

func socket(family, kind int) int {
	fd, _ := syscall.Socket(family, kind, 0)
	return fd
}

func address(text string) *syscall.SockaddrInet4 {
	a, _ := net.ResolveTCPAddr("tcp", text)
	return &syscall.SockaddrInet4{Port: a.Port, Addr: [4]byte(a.IP.To4())}
}

// local talks to itself through a local socket, and returns whether the peer has its own account.
func local(path string) (bool, error) {
	l, err := net.Listen("unix", path)
	if err != nil {
		return false, err
	}
	defer l.Close()
	if _, err := net.Dial("unix", path); err != nil {
		return false, err
	}
	c, _ := l.Accept()
	f, _ := c.(*net.UnixConn).File()
	peer, err := unix.GetsockoptUcred(int(f.Fd()), unix.SOL_SOCKET, unix.SO_PEERCRED)
	return err == nil && int(peer.Uid) == os.Getuid() && int(peer.Gid) == os.Getgid(), err
}

// ring has io_uring do an operation with no arguments.
func ring(operation byte) error {
	var params [30]uint32
	fd, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&params)), 0)
	if errno != 0 {
		return errno
	}
	mapped := func(offset int64, size int) []byte {
		m, _ := unix.Mmap(int(fd), offset, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		return m
	}
	rings, entry := mapped(0, 4096), mapped(0x10000000, 64)
	tail, results := params[11], params[25]
	entry[0], rings[tail] = operation, 1
	if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, fd, 1, 1, 1, 0, 0); errno != 0 {
		return errno
	}
	if result := *(*int32)(unsafe.Pointer(&rings[results+8])); result < 0 {
		return syscall.Errno(-result)
	}
	return nil
}
