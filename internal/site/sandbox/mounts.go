package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Where an isolated program finds its own directories, and its image.
const (
	jobRoot   = "/job"
	imageRoot = "/job-image"
)

type mountKind int

const (
	readOnly mountKind = iota // Source at Target
	writable                  // the same, for a sandbox's own directories
	device                    // the same, for a device node
	symlink                   // a link at Target that reads Source
	hidden                    // nothing at Target, whatever the host has there
)

// mount is one entry of a sandbox's file tree.
type mount struct {
	Kind           mountKind
	Source, Target string
	// Shared marks what the operator chose to show.
	Shared bool
	// FD, if not zero, is a detached copy of Source to attach in its place.
	FD int
}

func resolve(path string) (string, error) {
	abs, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(abs)
}

// within reports whether path is dir or lies below it.
func within(path, dir string) bool {
	return path == dir || strings.HasPrefix(path, dir+"/")
}

// planMounts lists what every sandbox of a host shows.
func planMounts(shared, hide []string) ([]mount, error) {
	plan := systemMounts()
	for _, path := range shared {
		source, err := resolve(path)
		if err != nil {
			return nil, fmt.Errorf("cannot show %s to jobs: %w", path, err)
		}
		if source == "/" || within(source, "/proc") || within(source, jobRoot) || source == "/dev" {
			return nil, fmt.Errorf("cannot show %s to jobs: they have their own; name the folders that they need", path)
		}
		plan = append(plan, mount{Source: source, Target: source, Shared: true})
		// Software is found under either name, unless a mount shows the link already.
		if abs, _ := filepath.Abs(path); abs != source && !shown(plan, abs) {
			plan = append(plan, mount{Kind: symlink, Source: source, Target: abs})
		}
	}
	var secrets []string
	for _, path := range append(hide, "/etc/tess") {
		// What the pilot cannot reach, its jobs cannot either.
		if secret, err := resolve(path); err == nil {
			secrets = append(secrets, secret)
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, unix.ENOTDIR) {
			return nil, fmt.Errorf("cannot hide %s from jobs: %w", path, err)
		}
	}
	slices.Sort(secrets) // a folder before what it holds
	for _, secret := range secrets {
		if slices.ContainsFunc(plan, func(m mount) bool { return m.Shared && m.Source == secret }) {
			return nil, fmt.Errorf("cannot show %s to jobs: it holds the grid's credentials or other jobs; keep software in a folder of its own", secret)
		}
		if shown(plan, secret) {
			plan = append(plan, mount{Kind: hidden, Target: secret})
		}
	}
	return plan, nil
}

// fileID tells a file from one that has replaced it, which may have got its inode number.
type fileID struct {
	device, inode uint64
	born          unix.StatxTimestamp
}

// secretIDs says which files are now at plan's hidden paths. The kernel drops a mount
// whose file is replaced, so a sandbox built over other files no longer hides these.
func secretIDs(plan []mount) (ids []fileID) {
	for _, m := range plan {
		if m.Kind == hidden {
			var s unix.Statx_t
			_ = unix.Statx(unix.AT_FDCWD, m.Target, 0, unix.STATX_INO|unix.STATX_BTIME, &s) // a file that has gone is zero
			ids = append(ids, fileID{unix.Mkdev(s.Dev_major, s.Dev_minor), s.Ino, s.Btime})
		}
	}
	return ids
}

// shown reports whether the innermost entry over path lets the host's file through.
func shown(plan []mount, path string) bool {
	var over mount
	for _, m := range plan {
		if within(path, m.Target) && len(m.Target) >= len(over.Target) {
			over = m
		}
	}
	return over.Target != "" && over.Kind != hidden
}

func systemMounts() []mount {
	var plan []mount
	for _, path := range []string{"/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/libx32", "/etc", "/sys"} {
		if to, err := os.Readlink(path); err == nil {
			plan = append(plan, mount{Kind: symlink, Source: to, Target: path})
		} else if _, err := os.Stat(path); err == nil {
			plan = append(plan, mount{Source: path, Target: path})
		}
	}
	// Often a link into /run, which jobs do not see.
	if conf, err := resolve("/etc/resolv.conf"); err == nil && !shown(plan, conf) {
		plan = append(plan, mount{Source: conf, Target: conf})
	}
	for _, name := range []string{"null", "zero", "full", "random", "urandom", "tty"} {
		plan = append(plan, mount{Kind: device, Source: "/dev/" + name, Target: "/dev/" + name})
	}
	for name, to := range map[string]string{"fd": "", "stdin": "/0", "stdout": "/1", "stderr": "/2"} {
		plan = append(plan, mount{Kind: symlink, Source: "/proc/self/fd" + to, Target: "/dev/" + name})
	}
	return append(plan, mount{Kind: symlink, Source: "pts/ptmx", Target: "/dev/ptmx"})
}

// enterRoot builds the planned tree on the empty directory root and makes it
// the calling process's whole file system.
func enterRoot(root string, plan []mount) error {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("detach from the host's mounts: %w", err)
	}
	if _, err := os.Stat(root); err != nil { // mount's own error would pass for a refusal
		return err
	}
	if err := mountEmpty(root); err != nil {
		return err
	}
	// Otherwise showing a folder above root would copy the half-built tree into itself.
	if err := unix.Mount("", root, "", unix.MS_UNBINDABLE, ""); err != nil {
		return fmt.Errorf("mark the root: %w", err)
	}
	slices.SortStableFunc(plan, func(a, b mount) int { return cmp.Compare(len(a.Target), len(b.Target)) })
	for _, m := range plan {
		if err := m.attach(root); err != nil {
			return fmt.Errorf("mount %s: %w", m.Target, err)
		}
	}
	if err := os.Mkdir(root+"/proc", 0o755); err != nil {
		return err
	}
	if err := unix.Mount("proc", root+"/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, ""); err != nil {
		return fmt.Errorf("mount /proc: %w", err)
	}
	if err := os.Mkdir(root+"/dev/pts", 0o755); err != nil {
		return err
	}
	if err := unix.Mount("devpts", root+"/dev/pts", "devpts", unix.MS_NOSUID|unix.MS_NOEXEC, "newinstance,ptmxmode=0666,max=64"); err != nil {
		return fmt.Errorf("mount /dev/pts: %w", err)
	}
	if err := restrict(root, plan); err != nil { // only now, since mount points had to be made
		return err
	}
	if err := unix.Mount("", root, "", unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("mark the root: %w", err)
	}
	if err := os.Chdir(root); err != nil {
		return err
	}
	if err := unix.PivotRoot(".", "."); err != nil {
		return fmt.Errorf("change the root: %w", err)
	}
	if err := unix.Unmount(".", unix.MNT_DETACH); err != nil {
		return fmt.Errorf("drop the host's root: %w", err)
	}
	return os.Chdir("/")
}

func (m mount) attach(root string) error {
	target := root + m.Target
	if m.Kind == hidden {
		if info, err := os.Stat(target); err == nil && !info.IsDir() {
			return unix.Mount("/dev/null", target, "", unix.MS_BIND, "")
		}
		if err := os.MkdirAll(target, 0o755); err != nil {
			return err
		}
		return mountEmpty(target)
	}
	if err := os.MkdirAll(filepath.Dir(target), 0o755); err != nil {
		return err
	}
	if m.Kind == symlink {
		if _, err := os.Lstat(target); err == nil {
			return nil // shown already by the mount above it
		}
		return os.Symlink(m.Source, target)
	}
	if err := mountPoint(m.Source, target); err != nil {
		return err
	}
	return m.bind(target)
}

func (m mount) bind(target string) error {
	if m.FD == 0 {
		return unix.Mount(m.Source, target, "", unix.MS_BIND|unix.MS_REC, "")
	}
	if err := unix.MoveMount(m.FD, "", unix.AT_FDCWD, target, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
		return err
	}
	return unix.Close(m.FD)
}

// mountPoint makes target a file or a directory, like source.
func mountPoint(source, target string) error {
	if _, err := os.Lstat(target); err == nil {
		return nil
	}
	info, err := os.Stat(source)
	if err != nil {
		return err
	}
	if info.IsDir() {
		return os.Mkdir(target, 0o755)
	}
	return unix.Mknod(target, unix.S_IFREG|0o644, 0)
}

func mountEmpty(dir string) error {
	if err := unix.Mount("tmpfs", dir, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=755,size=1m"); err != nil {
		return fmt.Errorf("mount a tmpfs: %w", err)
	}
	return nil
}
