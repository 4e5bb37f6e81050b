package node

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// deathSignal is what the parent asked to have sent at its own death. It belongs to the first
// thread, on which only initialisation is sure to run. It never changes.
var deathSignal = func() (signal int32) { //nolint:gochecknoglobals // see above
	_, _, _ = unix.Syscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0) // cannot fail
	return signal
}()

// keepDeathSignal gives deathSignal to this thread, the only one that an exec keeps.
func keepDeathSignal() {
	_ = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(deathSignal), 0, 0, 0) // cannot fail for a signal that the kernel gave
}
