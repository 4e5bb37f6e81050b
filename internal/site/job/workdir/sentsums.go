package workdir

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"syscall"
	"time"

	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/trace"
)

// A sent file's date tells whether a program has changed it, but not whether the disk has. So each copy is read
// before a program gets it again, and after that has run. On tmpfs a write through a memory map may change no date either.
// There a copy that has changed during a run is the program's work, and is dated as a disk would have done.

// reread returns the files that look untouched, and yet lack the bytes that were sent. The error is one of the machine's.
func (s Sent) reread(work *os.Root) (changed []string, err error) {
	names := slices.Collect(maps.Keys(s))
	err = filetree.InFolders(context.Background(), len(names), func(i int) error {
		err := s.rereadOne(work, names[i])
		if !errors.Is(err, local.ErrDamaged) {
			names[i] = ""
		}
		if errno, _ := errors.AsType[syscall.Errno](err); fault.OfMachine(err) || trace.IsFault(errno) {
			return err
		}
		return nil // a program may remove a file, or lock it away
	})
	return slices.DeleteFunc(names, func(name string) bool { return name == "" || err != nil }), err
}

func (s Sent) rereadOne(work *os.Root, name string) error {
	if !s[name].Mode().IsRegular() {
		return nil
	}
	f, err := work.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0) // a running program may have put a pipe there
	if err != nil {
		return err
	}
	defer f.Close()
	if now, err := f.Stat(); err != nil || !s.Untouched(name, now) {
		return err
	}
	return s[name].sums.Check(f, name)
}

// NoteState has CheckCopies read a file of a saved state too, which has just been put in.
func (b *Box) NoteState(work Dir, name string, sums local.Sums) error {
	info, err := work.Lstat(name)
	if err == nil {
		b.state[name] = sentFile{FileInfo: info, sums: sums}
	}
	return err
}

// A RewrittenError names files whose bytes have changed while their sizes and dates have not. A program may have done that
// and set the dates back, or the disk beside a chmod. Only the program will do it again to fresh copies.
type RewrittenError []string

func (e RewrittenError) Error() string { return e[0] + " has changed, perhaps by a fault of the disk" }

// CheckCopies fails if a file that was put in for a program has changed on the disk, and not by a program's doing.
// rewrites lists those of earlier runs' RewrittenErrors.
func (b *Box) CheckCopies(rewrites ...string) error {
	if !b.DatesEveryWrite() {
		return nil
	}
	var doubts RewrittenError
	check := func(files Sent) error {
		return b.eachChanged(files, func(work Dir, name string) error {
			now, err := work.Lstat(name)
			if err != nil {
				return nil //nolint:nilerr // a program has just removed it
			} else if changed := ctime(files[name]); now.ModTime().UnixNano() == changed.Nano() {
				return nil // a program may have written to it before the file system's clock went on
			} else if ctime(now) != changed && b.maySetDates() {
				if !slices.Contains(rewrites, name) {
					doubts = append(doubts, name)
				}
				return nil
			}
			return local.Stamp{Path: name}.Damaged()
		})
	}
	if err := cmp.Or(check(b.Sent), check(b.state)); err != nil || doubts == nil {
		return err
	}
	return doubts
}

// maySetDates reports false if the program is known to have set no date, so that a new ctime can only be of chmod, ln or the like.
func (b *Box) maySetDates() bool { return !b.Traces() || b.SeenOfProgram().Has(trace.Dated) }

// DateChanges comes before any use of untouched or pristine on files that a program has had.
func (b *Box) DateChanges() error {
	if b.DatesEveryWrite() {
		return nil
	}
	return b.eachChanged(b.Sent, func(work Dir, name string) error { return work.Chtimes(name, time.Time{}, time.Now()) })
}

func (b *Box) eachChanged(files Sent, do func(work Dir, name string) error) error {
	if len(files) == 0 {
		return nil
	}
	work, err := b.OpenWork()
	if err != nil {
		return err
	}
	defer work.Close()
	changed, err := files.reread(work.Root)
	for _, name := range changed {
		err = cmp.Or(err, do(work, name))
	}
	return err
}

func ctime(info fs.FileInfo) syscall.Timespec { return info.Sys().(*syscall.Stat_t).Ctim }
