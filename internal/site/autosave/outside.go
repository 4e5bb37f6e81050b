//go:build amd64

package autosave

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// An image leaves out the files that a program can only read. The next machine must have the same of all that it has opened, or it
// might go on with half of one version of a library and half of another. They are taken as they are at the save, since that is
// how the program would find them if it stayed: an update of its machine must not leave it unsaved for good.

// usedFiles are those, by names that have no links.
type usedFiles map[string]usedFile

type usedFile struct {
	by proof
	// Its digest is taken once, for as long as it keeps its stamp.
	stamp  stamp
	digest string
}

// A proof is how two machines are found to have the same file. A size and a date are none: copies get the dates that they are given.
type proof int

const (
	undecided proof = iota
	byBytes
	byInode // it is the very same file, as on a shared disk, and the kernel has noted no change to it
)

const mostNames = 500_000

type outsideFile struct {
	Path   string
	By     proof
	Digest string // empty if it is no regular file
	Look   look
	Order  order
}

func within(path string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(dir string) bool { return path == dir || strings.HasPrefix(path, dir+"/") })
}

func (k *Keeper) use(path string) {
	if !k.isOutside(path) || strings.HasSuffix(path, deleted) { // an image holds those that have no name
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.used) >= mostNames {
		k.spoilt = fmt.Sprintf("the program has opened over %d files", mostNames)
	} else if _, known := k.used[path]; !known {
		k.used[path] = usedFile{}
	}
}

// hold notes a file that is open or mapped.
func (s *saving) hold(path string) {
	s.use(path)
	s.held[path] = true
}

// decide settles a file's proof for good. Large ones are read only up to a total, since a program may have opened terabytes of a site's data.
func (k *Keeper) decide(path string, size uint64, by proof) usedFile {
	const large, mostRead = 64 << 20, 4 << 30
	k.mu.Lock()
	defer k.mu.Unlock()
	u := k.used[path]
	if u.by != undecided {
		return u
	}
	if u.by = cmp.Or(by, byBytes); by == undecided && size > large && k.large+size > mostRead {
		u.by = byInode
	}
	if u.by == byBytes && size > large {
		k.large += size
	}
	k.used[path] = u
	return u
}

// describeUsed returns false for an input that has gone, or a file that the program could only try to run.
// by is undecided, unless an image has decided it.
func (k *Keeper) describeUsed(path string, by proof) (outsideFile, unix.Statx_t, bool) {
	var s unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &s); err != nil {
		if !errors.Is(err, unix.EACCES) && !within(path, k.Inputs) {
			decline("%s is missing or differs on this machine", path)
		}
		return outsideFile{}, s, false
	}
	f := outsideFile{Path: path}
	switch {
	case kindOf(s.Mode) != unix.S_IFREG:
		return f, s, true
	case within(path, k.Inputs):
		f.Digest = fmt.Sprint("an input of ", s.Size)
		return f, s, true
	}
	u := k.decide(path, s.Size, by)
	if u.by == byInode {
		u.digest = fmt.Sprint(s.Ino, s.Size, s.Mtime, s.Ctime)
	} else if u.digest == "" || u.stamp != stampOf(s) {
		u.stamp, u.digest = stampOf(s), digestOf(path, s)
		k.mu.Lock()
		k.used[path] = u
		k.mu.Unlock()
	}
	f.By, f.Digest = u.by, u.digest
	return f, s, true
}

func isSince(date unix.StatxTimestamp, began time.Time) bool {
	t := time.Unix(date.Sec, int64(date.Nsec))
	return t.After(began) && t.Before(time.Now())
}

func (k *Keeper) eachUsed(visit func(outsideFile, unix.Statx_t)) {
	k.mu.Lock()
	paths := slices.Sorted(maps.Keys(k.used))
	k.mu.Unlock()
	for _, path := range paths {
		if f, s, there := k.describeUsed(path, undecided); there {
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
		isCompared, isNew := f.By != undecided, isSince(stat.Mtime, s.began) || isSince(stat.Btime, s.began)
		if isCompared && isNew && s.held[f.Path] { // its name may by now stand for another file than the program has
			decline("%s has changed while the program ran", f.Path)
		}
		f.Look, f.Order = s.remember(stat), s.orderOf(f.Path, stat)
		s.Outside = append(s.Outside, f)
	})
}

func (l *loaded) checkOutside() {
	for _, want := range l.Outside {
		l.use(want.Path)
		got, s, there := l.describeUsed(want.Path, want.By)
		if got.Digest != want.Digest {
			decline("%s is missing or differs on this machine", want.Path)
		}
		if there && want.Order != nil && !within(want.Path, l.Inputs) {
			l.checkListing(want.Path, want.Order)
		}
		if there {
			l.disguises.dress(lookOf(s), want.Look)
			l.keepOrder(lookOf(s), want.Order)
		}
	}
}
