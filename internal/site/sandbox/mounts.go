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

	"example.org/tess/internal/platform/localpath"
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
	hidden                    // nothing at Target, whatever the host has there; see hostFolders if it has a Source
)

// mount is one entry of a sandbox's file tree.
type mount struct {
	Kind           mountKind
	Source, Target string
	// Shared marks what the operator chose to show.
	Shared bool
	// Entry marks one that was listed in a folder, and may have gone since.
	Entry bool
	// Apart marks one that is on another disk than the folder which shows it. That disk may hang.
	Apart bool
	// Closed has the permissions that a hidden folder lacks.
	Closed fs.FileMode
	// Own marks a hidden folder that is on the sandbox's disk, not in memory.
	Own bool
	// file tells what was at Source when the mount was planned, if that may be replaced.
	file fileID
	// name is the host's path of an entry that is a link, or the one by which a folder was asked for. Its links may be replaced.
	name string
}

func resolve(path string) (string, error) {
	abs, err := localpath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(abs)
}

// within reports whether path is dir or lies below it.
func within(path, dir string) bool {
	return strings.HasPrefix(path, dir) && (len(path) == len(dir) || path[len(dir)] == '/')
}

// planMounts adds to the system's mounts the shared folders, by their full paths, as their links lead now.
func planMounts(system []mount, shared []string) ([]mount, error) {
	plan := slices.Clone(system)
	for _, path := range shared {
		source, err := resolve(path)
		if err != nil {
			return nil, fmt.Errorf("cannot show %s to jobs: %w", path, err)
		}
		if source == "/" || within(source, "/proc") || within(source, jobRoot) || source == "/dev" {
			return nil, fmt.Errorf("cannot show %s to jobs: they have their own; name the folders that they need", path)
		}
		plan = append(plan, mount{Source: source, Target: source, Shared: true, name: path})
		// Software is found under either name, unless a mount shows the link already.
		if path != source && !shown(plan, path) {
			plan = append(plan, mount{Kind: symlink, Source: source, Target: path})
		}
	}
	return plan, nil
}

// fileID tells a file from one that has replaced it, which may have got its inode number.
type fileID struct {
	device, inode uint64
	born          unix.StatxTimestamp
}

// identify returns zero for a file that has gone.
func identify(path string) fileID {
	var s unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, path, unix.AT_NO_AUTOMOUNT, unix.STATX_INO|unix.STATX_BTIME, &s)
	return fileID{unix.Mkdev(s.Dev_major, s.Dev_minor), s.Ino, s.Btime}
}

// innermost returns the entry that decides what is at path, or the zero mount.
func innermost(plan []mount, path string) (over mount) {
	for _, m := range plan {
		if len(m.Target) >= len(over.Target) && within(path, m.Target) {
			over = m
		}
	}
	return over
}

// shown reports whether the innermost entry over path lets the host's file through.
func shown(plan []mount, path string) bool {
	over := innermost(plan, path)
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
func (k *supervisor) enterRoot() error {
	root, plan, who := k.Root, k.Plan, k.Who
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("detach from the host's mounts: %w", err)
	}
	if _, err := os.Stat(root); err != nil { // mount's own error would pass for a refusal
		return err
	}
	if err := mountEmpty(root, 0o755); err != nil {
		return err
	}
	// Otherwise showing a folder above root would copy the half-built tree into itself.
	if err := unix.Mount("", root, "", unix.MS_UNBINDABLE, ""); err != nil {
		return fmt.Errorf("mark the root: %w", err)
	}
	slices.SortStableFunc(plan, func(a, b mount) int { return cmp.Compare(len(a.Target), len(b.Target)) })
	for _, m := range plan {
		err := m.attach(root)
		if errors.Is(err, errClosed) && !who.Demote { // so it is closed to programs too
			continue
		}
		if err != nil {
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
	if err := errors.Join(os.MkdirAll(root+queuesDir, 0o755), k.mountFuse()); err != nil {
		return err
	}
	if err := restrict(root, plan); err != nil { // only now, since mount points had to be made
		return err
	}
	_ = unix.Mount("mqueue", root+queuesDir, "mqueue", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, "") // some kernels have none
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
		return m.cover(root, target)
	}
	bind := func() error { return unix.Mount(m.Source, target, "", unix.MS_BIND|unix.MS_REC, "") }
	if m.Entry && m.Apart {
		return attachDisk(target, bind)
	} else if m.Entry {
		return attachEntry(m.Source, target, bind)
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
	return bind()
}

// cover makes no mount point, since that would be in a folder of the host's. What it covers may go, or be made anew, meanwhile.
func (m mount) cover(root, target string) (err error) {
	for range mostTries {
		var info fs.FileInfo
		switch info, err = os.Stat(target); {
		case unreachable(err):
			return skipUnreachable(err)
		case err != nil:
			return err
		case !info.IsDir():
			err = unix.Mount("/dev/null", target, "", unix.MS_BIND, "")
		case m.Own:
			err = mountOwn(root, target, 0o755&^m.Closed)
		default:
			err = mountEmpty(target, 0o755&^m.Closed)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
		if unlinked(info) && info.IsDir() {
			return nil // a folder that was removed since it was bound stays empty
		}
	}
	return err
}

// unreachable reports whether a path leads nowhere for the pilot, and so for its jobs.
func unreachable(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.EACCES) || errors.Is(err, unix.ENOTDIR)
}

// errClosed says that the supervisor may not enter the folder in which a mount's file lies. A root pilot's has no power over another account's.
var errClosed = errors.New("its folder is closed: let root into it and the folders above it, as with setfacl -m u:root:rx")

// skipUnreachable turns an error for which unreachable holds into nil, or into errClosed.
func skipUnreachable(err error) error {
	if errors.Is(err, unix.EACCES) {
		return errClosed
	}
	return nil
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
	// A listing gives the kind of the mount point.
	kind := map[fs.FileMode]uint32{fs.ModeNamedPipe: unix.S_IFIFO, fs.ModeSocket: unix.S_IFSOCK}[info.Mode().Type()]
	return unix.Mknod(target, cmp.Or(kind, unix.S_IFREG)|0o644, 0)
}

func mountEmpty(dir string, mode fs.FileMode) error {
	if err := unix.Mount("tmpfs", dir, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, fmt.Sprintf("mode=%o,size=1m", mode)); err != nil {
		return fmt.Errorf("mount a tmpfs: %w", err)
	}
	return nil
}
