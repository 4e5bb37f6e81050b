package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// refusal is the kernel's word that this process may not have namespaces. Nothing
// else lets jobs run without them: not a full disk, a used-up limit or a killed supervisor.
type refusal struct{ error }

// probe builds a sandbox and keeps it for the first job, or notes that the machine forbids that.
func (h *Host) probe() error {
	c, err := h.buildAndWait()
	if errors.As(err, new(refusal)) {
		// A rule holds the second time too. A supervisor that is killed before its ids are mapped only looks like one.
		c, err = h.buildAndWait()
	}
	switch {
	case err == nil:
		h.keepSpare(c)
	case errors.As(err, new(refusal)):
		h.isolation = err
		if restricted, _ := os.ReadFile("/proc/sys/kernel/apparmor_restrict_unprivileged_userns"); string(restricted) == "1\n" {
			h.isolation = fmt.Errorf("%w; AppArmor restricts user namespaces here, so install the profile tess.apparmor that comes with tess", err)
		}
	default:
		return fmt.Errorf("cannot tell whether this machine can isolate jobs (try again, or do without by --no-namespaces): %w", err)
	}
	return nil
}

func (h *Host) buildAndWait() (*Sandbox, error) {
	c, err := h.build(Tenant{})
	if err != nil {
		return nil, err
	}
	if err := c.awaitSupervisor(); err != nil {
		c.destroy()
		return nil, err
	}
	return c, nil
}

// forbidden reports whether a system call failed because of a rule, or because the kernel
// lacks it. An error from package os is about a file, and so about neither.
func forbidden(err error) bool {
	errno, _ := errors.AsType[unix.Errno](err)
	return !errors.As(err, new(*fs.PathError)) &&
		slices.Contains([]unix.Errno{unix.EPERM, unix.EACCES, unix.ENOSYS, unix.EINVAL, unix.ENODEV, unix.EOPNOTSUPP}, errno)
}

// cloneFailure classes os.StartProcess's failure to start a process in new namespaces.
func cloneFailure(err error) error {
	errno := errors.Unwrap(err)
	// ENOSPC means that a limit on namespaces is reached, which is a ban only if that limit is 0.
	if errors.Is(errno, unix.ENOSPC) {
		for _, kind := range []string{"user", "mnt", "pid", "ipc"} {
			if limit, _ := os.ReadFile("/proc/sys/user/max_" + kind + "_namespaces"); string(limit) == "0\n" {
				return refusal{fmt.Errorf("the sysctl user.max_%s_namespaces is 0", kind)}
			}
		}
		return errors.New("create namespaces: as many are in use as the sysctls user.max_*_namespaces allow")
	}
	if forbidden(errno) {
		return refusal{fmt.Errorf("create namespaces, which a sysctl or a container may forbid: %w", errno)}
	}
	return fmt.Errorf("create namespaces: %w", err)
}
