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

	"example.org/tess/internal/site/trace"
)

// start starts the ordered program in a process group of its own. It is in the supervisor's session,
// so it cannot use the pilot's terminal. done must be called when it has ended.
func (k *supervisor) start(d delivery, images *imager) (r *trace.Run, done func(), err error) {
	pipes := 2 + min(len(d.Run.Site), 1)
	lists := min(len(d.Run.Software), 1)
	if len(d.fds) < pipes+lists { // the kernel drops those that it has no room for
		return nil, nil, fmt.Errorf("receive the program's pipes: %w", syscall.EMFILE)
	}
	if len(d.Run.Args) == 0 {
		return nil, nil, errors.New("the command is empty")
	}
	p := trace.Program{Args: d.Run.Args, Dir: d.Dir, Stdout: d.fds[0], Stderr: d.fds[1], Limits: map[int]unix.Rlimit{unix.RLIMIT_NOFILE: k.files}}
	if len(d.fds) > pipes+lists {
		p.Stdin, p.Terminal = d.fds[pipes], d.Run.Terminal
	}
	var searchPath string
	p.Env, searchPath = lastWins(d.Run.Env)
	if p.Path, err = findProgram(p.Args[0], searchPath, d.Dir); err != nil {
		return nil, nil, err
	}
	if k.Root != "" {
		p.Account = k.Who.account()
	}
	for _, folder := range k.rebuilt {
		p.Private = append(p.Private, int(folder.Fd()))
	}
	if err := cmp.Or(pin(&p, d.Run.Cores), k.fenceIn(d.Run.Barred, d.Run.Confined)); err != nil {
		return nil, nil, err
	}
	if threads := uint64(2 * d.Run.Threads); threads > 0 && k.Root != "" && countsPerNamespace() { //nolint:gosec // it is not negative
		p.Limits[unix.RLIMIT_NPROC] = unix.Rlimit{Cur: threads, Max: threads} // this stops a flood between two looks
	}
	opts, done, err := k.observe(d)
	if err != nil {
		return nil, nil, err
	}
	if lists > 0 || opts != nil && opts.Passed != nil {
		opts.Searched = searched(p.Args[0], searchPath, d.Dir, p.Path)
	}
	if err = images.prepare(k, d, &p, opts); err == nil {
		r, err = trace.Start(p, opts)
	}
	if err != nil {
		done()
		return nil, nil, cannotRun(p.Args[0], err)
	}
	return r, done, nil
}

func cannotRun(name string, err error) error {
	if errors.Is(err, trace.ErrRefused) {
		return err
	}
	return fmt.Errorf("cannot run %s: %w%s", name, err, advice(err))
}

// inheritedFileLimit returns the limit on open files as it was before Go raised it. An exec puts that back, even one that fails.
func inheritedFileLimit() (inherited unix.Rlimit) {
	var raised unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &raised) // none of these can fail otherwise
	_ = syscall.Exec("", nil, nil)
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &inherited)
	_ = unix.Setrlimit(unix.RLIMIT_NOFILE, &raised)
	return inherited
}

// countsPerNamespace reports whether the kernel's limit on processes is a sandbox's own, as since Linux 5.14, and not its account's.
func countsPerNamespace() bool {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name) // a failure leaves version 0
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return major > 5 || major == 5 && minor >= 14
}

// startFailure tells a machine that is out of processes, memory or files, or whose disk fails, from a program that cannot run.
func startFailure(err error) Result {
	if result, refused := refusalIn(err); refused {
		return result
	}
	errno, _ := errors.AsType[syscall.Errno](err)
	short := slices.Contains([]syscall.Errno{syscall.EAGAIN, syscall.ENOMEM, syscall.EMFILE}, errno) ||
		trace.IsFault(errno) || errors.Is(err, trace.ErrRefused) || errors.Is(err, errNoFence) || errors.Is(err, errNoPin)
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

// inFolder returns the full path of a name in a folder of PATH.
func inFolder(work, dir, name string) string {
	if !filepath.IsAbs(dir) {
		dir = work + "/" + cmp.Or(dir, ".")
	}
	return dir + "/" + name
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
		path := inFolder(work, dir, name)
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Mode()&0o111 != 0 {
			return path, nil
		}
	}
	if _, err := os.Stat(inWork(name)); err == nil {
		return "./" + name, nil
	}
	return "", fmt.Errorf("cannot run %s: not found in %s or among the files sent (send it with --send, or give its full path)", name, searchPath)
}
