//go:build amd64

package autosave

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

// A resumed program looks its names up again, and must get what it got before: a link such as "current" must lead to the same
// version, and a search along PATH must end at the same folder. So an image has every link that the program has passed outside its
// own folders, and whether each name at the end of a way was there. outside.go compares the files themselves.

// An answer is what a name was when the program last looked: one of these, or a link's target after linkTo.
type answer string

const (
	absent  answer = "nothing"
	present answer = "no link"
	linkTo  answer = "-> "
)

func answerFor(path string) answer {
	target, err := os.Readlink(path)
	switch {
	case err == nil:
		return linkTo + answer(target)
	case err.(*os.PathError).Err == unix.EINVAL: //nolint:errorlint // that is its only type of error
		return present
	}
	return absent
}

// tellsOfMachine reports whether a name says only which machine this is, whom that knows, or how it finds others.
// No two machines need agree on those, nor on where they lead.
func tellsOfMachine(path string) bool {
	return within(path, "/etc/hostname", "/etc/machine-id", "/etc/hosts", "/etc/resolv.conf", "/etc/passwd", "/etc/group", "/etc/grid-security/certificates")
}

// pythonCache is a folder that comes and goes, and changes no result.
const pythonCache = "__pycache__"

func isKernels(path string) bool {
	return within(path, "/proc", "/sys", "/dev") && !within(path, "/dev/shm")
}

// isOutside reports whether a name, which need not exist, is neither the kernel's nor in the folders that an image holds.
// Those may have others mounted in them.
func (k *Keeper) isOutside(path string) bool {
	if !strings.HasPrefix(path, "/") || isKernels(path) {
		return false
	}
	for ; within(path, k.Folders...); path = filepath.Dir(path) {
		var s unix.Statx_t
		if unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &s) == nil {
			return !slices.Contains(k.mounts, s.Mnt_id)
		}
	}
	return true
}

// Passed is the tracer's.
func (k *Keeper) Passed(w trace.Way) {
	if w.Unknown != "" {
		k.spoil("tess cannot tell which files the program has used: "+w.Unknown, false)
		return
	}
	for _, link := range w.Links {
		if tellsOfMachine(link.At) {
			k.excused = w.End // which the same call may go on to open
			return
		}
		k.saw(link.At, linkTo+answer(link.Target))
	}
	switch {
	case tellsOfMachine(w.End), w.Opened && w.End == k.excused:
	case w.Opened:
		k.use(w.End)
	case strings.Contains(w.End, pythonCache):
	case w.Missing:
		k.saw(w.End, absent)
	default:
		k.saw(w.End, present)
	}
}

func (k *Keeper) saw(path string, a answer) {
	if k.answers[path] != a && !within(path, k.Inputs) && k.isOutside(path) {
		if k.answers[path] = a; len(k.answers) > mostNames {
			k.spoil(fmt.Sprintf("the program has looked up over %d names", mostNames), false)
			clear(k.answers)
		}
	}
}

// isFlag reports whether a name is an empty file that has been made since the image was taken. A program may be waiting
// for that, and would have seen it come if it had stayed.
func (l *loaded) isFlag(path string) bool {
	var s unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BASIC_STATS, &s)
	taken := time.Unix(0, l.Clocks.Clocks[unix.CLOCK_REALTIME]).Add(-2 * tick)
	return err == nil && kindOf(s.Mode) == unix.S_IFREG && s.Size == 0 && isSince(s.Mtime, taken)
}

// checkNames has the tracer's rights, as the walks had.
func (l *loaded) checkNames() {
	for path, want := range l.Answers {
		got := answerFor(path)
		if got != want && (want != absent || !l.isFlag(path)) {
			decline("%s is missing or differs on this machine", path)
		}
		l.answers[path] = got
	}
}

// checkListing declines a folder that has other names than those which the program may have read.
func (l *loaded) checkListing(folder string, had order) {
	var now listing
	now.refresh(folder)
	for name := range had {
		if _, has := now.order[name]; !has && name != pythonCache {
			decline("%s is missing on this machine", filepath.Join(folder, name))
		}
	}
	for name := range now.order {
		if _, was := had[name]; !was && name != pythonCache && !l.isFlag(filepath.Join(folder, name)) {
			decline("%s is new on this machine", filepath.Join(folder, name))
		}
	}
}
