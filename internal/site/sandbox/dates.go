package sandbox

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// DatesEveryWrite reports whether a file in the sandbox gets a new date however it is changed.
func (c *Sandbox) DatesEveryWrite() bool { return c.dated }

// datesEveryWrite tries the write that tmpfs, and what is built on it, does not date: to a mapped page that was read first.
func datesEveryWrite(dir string) bool {
	f, err := os.CreateTemp(dir, "dates")
	if err != nil {
		return false
	}
	defer os.Remove(f.Name())
	defer f.Close()
	old := time.Unix(1e9, 0)
	if _, err := f.WriteString("1"); err != nil || os.Chtimes(f.Name(), old, old) != nil {
		return false
	}
	page, err := unix.Mmap(int(f.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	// The kernel makes the write, so that a full disk gives an error and no SIGBUS.
	if page[0] == '1' {
		_, _ = f.ReadAt(page, 0) // the date tells
	}
	_ = unix.Munmap(page) // it fails only on a bad address
	info, err := f.Stat()
	return err == nil && !info.ModTime().Equal(old)
}
