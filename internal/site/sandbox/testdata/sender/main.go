// Sender sends itself numbered datagrams under a hail of signals, and prints how many came twice. Given arguments, it only sends those.
package main

import (
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"strconv"
	"syscall"
)

func main() {
	runtime.LockOSThread()
	process, thread := syscall.Getpid(), syscall.Gettid()
	pair, _ := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_SEQPACKET, 0)
	if len(os.Args) > 1 {
		signal.Ignore(syscall.SIGURG)
		for _, text := range os.Args[1:] {
			_ = syscall.Sendto(pair[0], []byte(text), 0, nil)
		}
		return
	}
	done := make(chan int)
	go func() {
		extra := -3000
		for room := make([]byte, 16); ; extra++ {
			if n, _ := syscall.Read(pair[1], room); n == 0 {
				done <- extra
				return
			}
			for range (extra + 3000) % 200 { // the fence's answer is on its way
				syscall.Getppid()
			}
			_ = syscall.Tgkill(process, thread, syscall.SIGURG)
		}
	}()
	for i := range 3000 {
		if err := syscall.Sendto(pair[0], []byte(strconv.Itoa(i)), 0, nil); err != nil {
			panic(err)
		}
	}
	_ = syscall.Close(pair[0])
	fmt.Println(<-done)
}
