package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// start starts the ordered program in a process group of its own. It is in the
// supervisor's session, so it cannot use the pilot's terminal.
func (k *supervisor) start(d delivery) (int, error) {
	if len(d.fds) != 2 { // the kernel drops those that it has no room for
		return 0, fmt.Errorf("receive the program's pipes: %w", syscall.EMFILE)
	}
	if len(d.Run.Args) == 0 {
		return 0, errors.New("the command is empty")
	}
	env, searchPath := lastWins(d.Run.Env)
	name := d.Run.Args[0]
	program, err := findProgram(name, searchPath, d.Dir)
	if err != nil {
		return 0, err
	}
	attr := &syscall.SysProcAttr{Setpgid: true}
	if k.Root != "" && k.Who.Demote {
		attr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
	}
	pid, err := syscall.ForkExec(program, d.Run.Args, &syscall.ProcAttr{
		Dir: d.Dir, Env: env, Sys: attr,
		Files: []uintptr{0, uintptr(d.fds[0]), uintptr(d.fds[1])}, // the supervisor's own input is /dev/null
	})
	if err != nil {
		return 0, fmt.Errorf("cannot run %s: %w%s", name, err, advice(err))
	}
	if threads := uint64(2 * d.Run.Threads); threads > 0 && k.Root != "" && countsPerNamespace() { //nolint:gosec // it is not negative
		// This stops a flood between two looks. It fails if the program has ended, or the pilot's own limit is lower.
		_ = unix.Prlimit(pid, unix.RLIMIT_NPROC, &unix.Rlimit{Cur: threads, Max: threads}, nil)
	}
	return pid, nil
}

// countsPerNamespace reports whether the kernel's limit on processes is a sandbox's own, as since Linux 5.14, and not its account's.
func countsPerNamespace() bool {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name) // a failure leaves version 0
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return major > 5 || major == 5 && minor >= 14
}

// startFailure tells a machine that is out of processes, memory or files from a program that cannot run.
func startFailure(err error) Result {
	errno, _ := errors.AsType[syscall.Errno](err)
	short := slices.Contains([]syscall.Errno{syscall.EAGAIN, syscall.ENOMEM, syscall.EMFILE, syscall.ENFILE}, errno)
	return Result{StartError: err.Error(), ExitCode: 127, Shortage: short}
}

func advice(err error) string {
	switch {
	case errors.Is(err, syscall.ENOENT):
		return " (its interpreter is missing, or its #! line ends in a carriage return)"
	case errors.Is(err, syscall.EACCES):
		return " (make it executable with chmod +x before sending it)"
	case errors.Is(err, syscall.ENOEXEC):
		return " (a script needs a #! line, and a binary must suit this CPU)"
	case errors.Is(err, syscall.E2BIG):
		return " (use fewer files a job, or {input})"
	}
	return ""
}

// lastWins drops all but the last setting of each variable, and finds PATH.
func lastWins(env []string) (kept []string, path string) {
	seen := map[string]bool{}
	for _, entry := range slices.Backward(env) {
		name, value, _ := strings.Cut(entry, "=")
		if seen[name] {
			continue
		}
		seen[name] = true
		kept = append(kept, entry)
		if name == "PATH" {
			path = value
		}
	}
	return kept, path
}

func findProgram(name, searchPath, work string) (string, error) {
	inWork := func(path string) string {
		if filepath.IsAbs(path) {
			return path
		}
		return work + "/" + path
	}
	if strings.Contains(name, "/") {
		if _, err := os.Stat(inWork(name)); err != nil {
			return "", fmt.Errorf("cannot run %s: %w (send it with --send, or ask the site to show it with --mount)", name, errors.Unwrap(err))
		}
		return name, nil
	}
	for _, dir := range filepath.SplitList(searchPath) {
		path := inWork(cmp.Or(dir, ".")) + "/" + name
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Mode()&0o111 != 0 {
			return path, nil
		}
	}
	if _, err := os.Stat(inWork(name)); err == nil {
		return "./" + name, nil
	}
	return "", fmt.Errorf("cannot run %s: not found in %s or among the files sent (send it with --send, or give its full path)", name, searchPath)
}
