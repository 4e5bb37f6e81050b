package pilot

import (
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/sandbox"
)

var defaultDir = regexp.MustCompile(`^tess-pilot-\d+$`)

// NewDir makes a folder in parent for a pilot that was given none. It first removes those that this account's killed pilots left there.
func NewDir(parent string) (string, error) {
	if isLocal(parent) {
		entries, _ := os.ReadDir(parent) // what cannot be listed stays
		for _, entry := range entries {
			if defaultDir.MatchString(entry.Name()) {
				removeIfAbandoned(filepath.Join(parent, entry.Name()))
			}
		}
	}
	return os.MkdirTemp(parent, "tess-pilot-")
}

// isLocal tells the file systems on which a free lock shows that no pilot uses a folder. On a shared one another machine's may.
func isLocal(dir string) bool {
	const zfs = 0x2fc12fc1
	var fs unix.Statfs_t
	return unix.Statfs(dir, &fs) == nil && slices.Contains([]int64{
		unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, zfs, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC,
	}, fs.Type)
}

func removeIfAbandoned(dir string) {
	var stat unix.Stat_t
	if unix.Lstat(dir, &stat) != nil || stat.Mode&unix.S_IFMT != unix.S_IFDIR || int(stat.Uid) != os.Geteuid() {
		return
	}
	work, err := os.OpenFile(filepath.Join(dir, workDir), os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return
	}
	defer work.Close()
	// A pilot takes the lock before it writes anything, so an empty folder may be that of one which is starting.
	if names, _ := work.Readdirnames(1); len(names) == 0 || unix.Flock(int(work.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		return
	}
	if err := sandbox.RemoveAll(work.Name()); err != nil {
		slog.Warn("could not remove a killed pilot's files", "error", err)
	}
	_ = os.Remove(dir) // unless someone has put more there
}
