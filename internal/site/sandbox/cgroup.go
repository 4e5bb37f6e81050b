package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	cgroupRoot = "/sys/fs/cgroup"
	// supervisorRoom is added to a program's limit for the supervisor, and the kernel's memory for the sandbox.
	supervisorRoom = 16 << 20
)

// claimCgroup prepares this process's control group to hold one for each sandbox,
// if that group has been delegated: handed to this user, or marked so by systemd.
func claimCgroup() (string, error) {
	own, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return "", err
	}
	path, unified := strings.CutPrefix(strings.TrimSpace(string(own)), "0::")
	dir := filepath.Join(cgroupRoot, path)
	controllers, _ := os.ReadFile(dir + "/cgroup.controllers") // no file, no controller
	if !unified || !slices.Contains(strings.Fields(string(controllers)), "memory") {
		return "", errors.New("the pilot's control group has no version 2 memory controller")
	}
	if _, err := os.Stat(dir + "/cgroup.kill"); err != nil { // which came a little after starting a process inside a group
		return "", errors.New("the kernel is older than 5.14")
	}
	if !delegated(dir) {
		return "", errors.New("the pilot's control group is not delegated to it")
	}
	// A group that shares out memory may hold no process itself.
	self := strconv.Itoa(os.Getpid())
	if members, _ := os.ReadFile(dir + "/cgroup.procs"); strings.TrimSpace(string(members)) != self {
		return "", errors.New("other processes share the pilot's control group")
	}
	if err := os.MkdirAll(dir+"/pilot", 0o755); err != nil {
		return "", err
	}
	if err := setControl(dir, "pilot/cgroup.procs", self); err != nil {
		return "", err
	}
	return dir, setControl(dir, "cgroup.subtree_control", "+memory")
}

func delegated(dir string) bool {
	for _, mark := range []string{"user.delegate", "trusted.delegate"} {
		if _, err := unix.Getxattr(dir, mark, nil); err == nil {
			return true
		}
	}
	return os.Geteuid() != 0 && unix.Access(dir+"/cgroup.subtree_control", unix.W_OK) == nil
}

func setControl(dir, name, value string) error {
	return os.WriteFile(filepath.Join(dir, name), []byte(value), 0)
}

// cgroup holds one sandbox. Its zero value stands for none, and does nothing.
type cgroup struct {
	dir   string
	limit int64
}

// create makes the group, and has attr start a process in it. The caller closes the file after that.
func (g *cgroup) create(dir string, attr *syscall.SysProcAttr) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	g.dir = dir
	_ = setControl(dir, "memory.swap.max", "0") // absent where swap is not counted
	// A program that loses only a helper process might go on to a wrong answer.
	if err := setControl(dir, "memory.oom.group", "1"); err != nil {
		return nil, err
	}
	f, err := os.Open(dir)
	if err == nil {
		attr.UseCgroupFD, attr.CgroupFD = true, int(f.Fd())
	}
	return f, err
}

func (g *cgroup) setLimit(memory int64) error {
	if g.dir == "" || g.limit == memory {
		return nil
	}
	value := "max"
	if memory > 0 {
		value = fmt.Sprint(memory + supervisorRoom)
	}
	g.limit = memory
	return setControl(g.dir, "memory.max", value)
}

// passedLimit reports whether the kernel killed the sandbox for its own limit, not for the machine's.
func (g *cgroup) passedLimit() bool {
	if g.dir == "" {
		return false
	}
	events, err := os.ReadFile(g.dir + "/memory.events.local")
	return err == nil && !strings.Contains(string(events), "\noom 0\n") && !strings.Contains(string(events), "\noom_kill 0\n")
}

func (g *cgroup) remove() {
	if g.dir != "" {
		_ = unix.Rmdir(g.dir) // whoever delegated the parent removes what is left
	}
}
