package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// A sandbox may have a FUSE file system, which the pilot serves. Its supervisor mounts it, which takes no privilege in its own
// namespaces. No other process sees the mount, and it goes with the sandbox's last. Only the pilot keeps the device open,
// so that its death fails every request.

const (
	fuseDevice = "/dev/fuse"
	// FuseFolder is its name in Sandbox.Inputs. To remove that folder would unmount it.
	FuseFolder = "streamed"
)

// Fuse returns nil if a Tenant may ask for FUSE, and otherwise why it may not.
func (h *Host) Fuse() error { return h.fuse }

// tryFuse needs to know whether sandboxes are isolated. Whatever keeps it from a mount, whole copies will do.
func (h *Host) tryFuse(cfg Config) error {
	switch {
	case cfg.NoFuse:
		return errors.New("FUSE is turned off")
	case h.isolation != nil:
		return errors.New("jobs are not isolated") // so a mount could outlast them
	}
	if err := unix.Access(fuseDevice, unix.R_OK|unix.W_OK); err != nil {
		return fmt.Errorf("open %s: %w", fuseDevice, err)
	}
	c, err := h.build(Tenant{Fuse: true})
	if err != nil {
		return err
	}
	defer c.destroy()
	return c.awaitSupervisor()
}

// mountFuse makes the sandbox's mount, if it is to have one.
func (k *supervisor) mountFuse() error {
	if !k.Fuse {
		return nil
	}
	fd, err := unix.Open(fuseDevice, unix.O_RDWR|unix.O_CLOEXEC, 0) // the kernel wants it opened in the mount's user namespace
	if err != nil {
		return fmt.Errorf("open %s: %w", fuseDevice, err)
	}
	options := fmt.Sprintf("fd=%d,rootmode=40000,user_id=%d,group_id=%d,allow_other", fd, os.Geteuid(), os.Getegid()) // others in that namespace
	if err := unix.Mount("tess", k.Root+jobRoot+"/in/"+FuseFolder, "fuse", unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, options); err != nil {
		return fmt.Errorf("mount FUSE: %w", err)
	}
	k.handed = append(k.handed, os.NewFile(uintptr(fd), fuseDevice))
	return nil
}

// ClearInputs empties Inputs, but for the named entries.
func (c *Sandbox) ClearInputs(except ...string) error {
	entries, err := os.ReadDir(c.Inputs())
	for _, entry := range entries {
		if err == nil && !slices.Contains(except, entry.Name()) && (entry.Name() != FuseFolder || !c.tenant.Fuse) {
			err = RemoveAll(c.Inputs() + "/" + entry.Name())
		}
	}
	return err
}

// ServeFuse returns the server of a ready sandbox's FUSE mount. Only the first call has start make it.
func ServeFuse[S any](c *Sandbox, start func(device *os.File) (*S, error)) (*S, error) {
	if server, ok := c.fuseServer.(*S); ok {
		return server, nil
	}
	defer c.fuseDevice.Close()
	server, err := start(c.fuseDevice)
	if err != nil {
		c.broken = true
		return nil, hostFault{err}
	}
	c.fuseServer = server
	return server, nil
}

// Pending lists the signals that wait to be taken by a thread, and the one that is ending it. The thread is given by its number in the sandbox.
// One that cannot be looked at counts as hung up on. It may be called at any time.
func (c *Sandbox) Pending(thread uint32) (signals []syscall.Signal) {
	dir := fmt.Sprintf("/proc/%d/root/proc/%d/task/%[2]d/", c.supervisor.Pid, thread)
	text, err := os.ReadFile(dir + "status")
	stat, _ := os.ReadFile(dir + "stat")
	var exit syscall.WaitStatus // the last field
	if _, unread := fmt.Sscan(string(stat[bytes.LastIndexByte(stat, ' ')+1:]), &exit); err != nil || unread != nil {
		return []syscall.Signal{unix.SIGHUP}
	}
	if exit.Signaled() {
		signals = append(signals, exit.Signal())
	} else if exit.ExitStatus() > 0 && inMask(string(text), "SigIgn", unix.SIGPIPE) { // it may have lost its reader
		signals = append(signals, unix.SIGPIPE)
	}
	for status, s := string(text), syscall.Signal(1); s <= 64; s++ {
		if (inMask(status, "SigPnd", s) || inMask(status, "ShdPnd", s)) && !inMask(status, "SigBlk", s) && !inMask(status, "SigIgn", s) {
			signals = append(signals, s)
		}
	}
	return signals
}
