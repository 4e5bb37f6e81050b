// Waiter makes timed calls under a hail of signals that it ignores, and then one under signals that it handles. It prints their errors, and which signals are blocked.
package main

import (
	"fmt"
	"os/signal"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

func main() {
	runtime.LockOSThread()
	signal.Ignore(syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGURG)
	var hail atomic.Pointer[[]syscall.Signal]
	hail.Store(&[]syscall.Signal{syscall.SIGUSR1, syscall.SIGUSR2})
	process, thread := syscall.Getpid(), syscall.Gettid()
	go func() {
		for i := range 6000 {
			time.Sleep(10 * time.Millisecond)
			_ = syscall.Tgkill(process, thread, (*hail.Load())[i%2])
		}
		syscall.Exit(1)
	}()
	poll, _ := syscall.EpollCreate1(0)
	_, waited := syscall.EpollWait(poll, make([]syscall.EpollEvent, 1), 150)
	pair, _ := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	_ = syscall.SetsockoptTimeval(pair[0], syscall.SOL_SOCKET, syscall.SO_RCVTIMEO, &syscall.Timeval{Usec: 150_000})
	_, _, received := syscall.Recvfrom(pair[0], make([]byte, 1), 0)
	time.AfterFunc(100*time.Millisecond, func() { hail.Store(&[]syscall.Signal{syscall.SIGALRM, syscall.SIGALRM}) })
	_, handled := syscall.EpollWait(poll, make([]syscall.EpollEvent, 1), 600_000)
	var blocked uint64
	_, _, _ = syscall.RawSyscall6(syscall.SYS_RT_SIGPROCMASK, 0, 0, uintptr(unsafe.Pointer(&blocked)), 8, 0, 0)
	fmt.Printf("%v, %v, %x, %v\n", waited, received, blocked, handled)
}
