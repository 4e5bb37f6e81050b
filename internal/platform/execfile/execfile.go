// Package execfile closes newly written programs so that they can be run at once.
package execfile

import (
	"os"
	"strconv"
	"syscall"
)

// Close closes a file that was open for writing. If it is executable, Close returns only once no process has it so.
//
// A child that another goroutine is starting holds a copy of every descriptor until its own program begins, and until
// then Linux refuses to run the file: "text file busy". A lock taken here lasts as long as the last of those copies.
func Close(f *os.File, executable bool) error {
	if !executable {
		return f.Close()
	}
	again, err := os.Open("/proc/self/fd/" + strconv.Itoa(int(f.Fd())))
	if err != nil { // not Linux
		return f.Close()
	}
	defer again.Close()
	lock(f, syscall.LOCK_SH)
	err = f.Close()
	lock(again, syscall.LOCK_EX)
	return err
}

// lock does nothing on a file system without locks.
func lock(f *os.File, how int) {
	for syscall.Flock(int(f.Fd()), how) == syscall.EINTR {
	}
}
