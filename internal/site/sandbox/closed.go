package sandbox

import (
	"errors"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// errClosed says that the supervisor may not enter the folder in which a mount's file lies.
var errClosed = errors.New("its folder is closed")

// skipUnreachable turns an error for which unreachable holds into nil, or into errClosed.
func skipUnreachable(err error) error {
	if errors.Is(err, unix.EACCES) {
		return errClosed
	}
	return nil
}

// checkClosed refuses a folder of the tree on root that is closed to the supervisor and open to programs. A root pilot's
// supervisor has no power over another account's files, so it could neither hide nor show what lies there.
func (id identity) checkClosed(root, dir string) error {
	if !id.Demote {
		return nil
	}
	top, err := os.Open(root)
	if err != nil {
		return err
	}
	defer top.Close()
	entered := make(chan error)
	go func() {
		runtime.LockOSThread() // so the thread ends here, with its ids
		if err := errors.Join(unix.Setfsgid(nobody), unix.Setfsuid(nobody)); err != nil {
			entered <- err
			return
		}
		entered <- unix.Fstatat(int(top.Fd()), "."+dir+"/.", new(unix.Stat_t), 0)
	}()
	if unreachable(<-entered) {
		return nil
	}
	return fmt.Errorf("jobs may enter %s, but their sandbox cannot: let root into it and the folders above it, as with setfacl -m u:root:rx", dir)
}
