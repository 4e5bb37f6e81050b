//go:build amd64

package autosave

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// An image leaves out the files that a program can only read. The next machine must have the same of all that it has opened, or it
// might go on with half of one version of a library and half of another.

// usedFiles are those, by the names that the program gave.
type usedFiles map[string]usedFile

type usedFile struct {
	held bool // it has been mapped, or open during a save
	// Its digest is taken once, for as long as it keeps its stamp.
	stamp  stamp
	digest string
}

type outsideFile struct {
	Path   string
	Held   bool
	Digest string // empty if it may differ
	Look   look
	Order  order
}

func within(path string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(dir string) bool { return path == dir || strings.HasPrefix(path, dir+"/") })
}

func (k *Keeper) use(path string, held bool) {
	const most = 500_000
	if clean := filepath.Clean(path); !strings.HasPrefix(path, "/") || within(clean, "/proc", "/sys", "/dev") && !within(clean, "/dev/shm") {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.used) >= most {
		k.spoilt = fmt.Sprintf("the program has opened over %d files", most)
		return
	}
	u := k.used[path]
	u.held = u.held || held
	k.used[path] = u
}

// describeUsed returns false for a file that has gone, or that lies in the program's folders.
func (k *Keeper) describeUsed(path string, mounts []uint64) (outsideFile, unix.Statx_t, bool) {
	const largestRead = 64 << 20 // of the files that it has closed again, such as data in a site's folders
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME|unix.STATX_MNT_ID, &s) != nil || slices.Contains(mounts, s.Mnt_id) {
		return outsideFile{}, s, false
	}
	k.mu.Lock()
	u := k.used[path]
	k.mu.Unlock()
	f := outsideFile{Path: path, Held: u.held}
	real, _ := filepath.EvalSymlinks(path) // it was there a moment ago
	switch {
	case kindOf(s.Mode) != unix.S_IFREG, !u.held && within(filepath.Clean(path), "/etc"): // which has the machine's name, and the like
	case within(real, k.Inputs):
		f.Digest = fmt.Sprint("an input of ", s.Size)
	case isSince(s.Mtime, k.began) || isSince(s.Btime, k.began):
		decline("%s has changed while the program ran", path)
	case s.Size > largestRead && (!u.held || s.Size > 16*largestRead):
		f.Digest = fmt.Sprint(s.Size, s.Mtime)
	default:
		if u.digest == "" || u.stamp != stampOf(s) {
			u.stamp, u.digest = stampOf(s), digestOf(path, s)
			k.mu.Lock()
			u.held, k.used[path] = k.used[path].held, u
			k.mu.Unlock()
		}
		f.Digest = u.digest
	}
	return f, s, true
}

func isSince(date unix.StatxTimestamp, began time.Time) bool {
	t := time.Unix(date.Sec, int64(date.Nsec))
	return t.After(began) && t.Before(time.Now())
}

func (k *Keeper) ownMounts() (mounts []uint64) {
	for _, folder := range k.Folders {
		mounts = append(mounts, lstat(folder).Mnt_id)
	}
	return mounts
}

func (k *Keeper) eachUsed(visit func(outsideFile, unix.Statx_t)) {
	k.mu.Lock()
	paths := slices.Sorted(maps.Keys(k.used))
	k.mu.Unlock()
	mounts := k.ownMounts()
	for _, path := range paths {
		if f, s, outside := k.describeUsed(path, mounts); outside {
			visit(f, s)
		}
	}
}

// Prepare comes before Save, while the program runs. It fails if that is sure to be declined, and else does what it can ahead of the pause.
func (k *Keeper) Prepare() (err error) {
	defer catch(&err)
	k.checkTraits()
	k.asProgram(func() { k.eachUsed(func(outsideFile, unix.Statx_t) {}) })
	return nil
}

func (k *Keeper) checkTraits() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.spoilt != "" {
		decline("%s", k.spoilt)
	}
	for process, t := range k.traits {
		if t.unsaved != "" && unix.Kill(process, 0) != unix.ESRCH { //nolint:errorlint // it is a bare errno
			decline("the program uses %s", t.unsaved)
		}
	}
}

func (s *saving) saveOutside() {
	s.eachUsed(func(f outsideFile, stat unix.Statx_t) {
		f.Look, f.Order = s.remember(stat), s.orderOf(f.Path, stat)
		s.Outside = append(s.Outside, f)
	})
}

func (l *loaded) checkOutside() {
	mounts := l.ownMounts()
	for _, want := range l.Outside {
		l.use(want.Path, want.Held)
		got, s, there := l.describeUsed(want.Path, mounts)
		if want.Digest != "" && got.Digest != want.Digest {
			decline("%s is missing or differs on this machine", want.Path)
		}
		if there {
			l.disguises.dress(lookOf(s), want.Look)
			l.keepOrder(lookOf(s), want.Order)
		}
	}
}
