package sandbox

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// Jobs have the rights of their pilot's account, so a mount must not show the secrets of that account's other pilots either.
// Each Host keeps its layout open in a file that has no name, and so lasts exactly as long as it does. Then it reads the others',
// through /proc, which waits for no disk and for no process. Of two that start together, at least one finds the other.

const layoutName = "tess-layout"

// A layout is what a Host's jobs see, and what no job may.
type layout struct {
	Plan    []mount
	Secrets []string // with no links
}

// meetOthers refuses a layout that disagrees with that of another Host on this machine.
func (h *Host) meetOthers() (err error) {
	if h.who.Demote || h.secrets.private == "" { // its jobs are another account's, or all one user's
		return nil
	}
	var own layout
	for _, path := range slices.Concat([]string{h.secrets.private}, h.secrets.hidden) {
		if at, err := resolve(path); err == nil {
			own.Secrets = append(own.Secrets, at)
		}
	}
	lasting := slices.Clone(own.Secrets) // a covered folder holds nothing else that is secret
	own.Secrets = append(own.Secrets, h.secrets.covered...)
	if h.isolation == nil {
		if own.Plan, err = h.secrets.hide(slices.Clone(h.mounts)); err != nil {
			return err
		}
	}
	if err := h.publish(own); err != nil {
		return fmt.Errorf("tell this account's other pilots what jobs see: %w", err)
	}
	const remedy = "give the account's pilots one --dir that is also their --hide, keep their tokens there or in " + gridSettings + ", or --mount only the folders that jobs need"
	for pid, other := range layouts {
		for _, secret := range other.Secrets {
			if by := showing(own.Plan, secret); by != "" {
				return fmt.Errorf("cannot show %s to jobs, since it holds %s, which belongs to another pilot (process %d): %s", by, secret, pid, remedy)
			}
		}
		for _, secret := range own.Secrets {
			if by := showing(other.Plan, secret); by != "" {
				return fmt.Errorf("cannot keep %s from the jobs of another pilot (process %d), since they see %s whole: %s", secret, pid, by, remedy)
			}
		}
	}
	return meetFormer(own.Plan, lasting)
}

func (h *Host) publish(own layout) error {
	fd, err := unix.MemfdCreate(layoutName, unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	h.layout = os.NewFile(uintptr(fd), layoutName)
	return gob.NewEncoder(h.layout).Encode(own)
}

// layouts yields those of the account's processes that share this one's mounts, as no isolated job does.
// One that is still being written is passed over: its Host has yet to look for the others.
func layouts(yield func(pid int, l layout) bool) {
	mounts, _ := os.Readlink("/proc/self/ns/mnt")
	for _, pid := range numbered("/proc") {
		process := "/proc/" + strconv.Itoa(pid)
		if theirs, _ := os.Readlink(process + "/ns/mnt"); theirs != mounts {
			continue
		}
		for _, fd := range numbered(process + "/fd") {
			path := process + "/fd/" + strconv.Itoa(fd)
			if target, _ := os.Readlink(path); target != "/memfd:"+layoutName+" (deleted)" {
				continue
			}
			var l layout
			if data, _ := os.ReadFile(path); gob.NewDecoder(bytes.NewReader(data)).Decode(&l) == nil && !yield(pid, l) {
				return
			}
		}
	}
}

// LendsAccount reports whether programs are isolated, and have this account's rights in what they are shown.
func (h *Host) LendsAccount() bool { return !h.who.Demote && h.isolation == nil }

// Exposes returns the mount through which programs could read one of this account's private folders, if they are isolated and could.
func (h *Host) Exposes(path string) string {
	if !h.LendsAccount() {
		return ""
	}
	plan, _ := h.secrets.hide(slices.Clone(h.mounts)) // or no sandbox can be built
	return showing(plan, path)
}
