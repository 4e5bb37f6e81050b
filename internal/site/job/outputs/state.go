package outputs

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/workdir"
	"example.org/tess/internal/site/sandbox"
)

// A program may note its place with an empty folder, a link, a mode or a date, so its state comes back as it was left.

// Shape is what a piece of state is, besides a file's bytes.
type Shape struct {
	Mode fs.FileMode `json:"mode"` // with the type
	Date int64       `json:"date_ns"`
	// Target is where a symbolic link leads, or the earlier name of a file that has several.
	Target []byte `json:"target,omitempty"`
	// InWork is set if Target follows the full path of the working directory, which differs between machines.
	InWork bool `json:"in_work,omitempty"`
	// Sent is set for what was sent and is untouched, and so is no output.
	Sent bool `json:"sent,omitempty"`
}

// ShapeOf takes a mode and a date.
func ShapeOf(info fs.FileInfo) *Shape {
	return &Shape{Mode: info.Mode() & (fs.ModeType | fs.ModePerm | fs.ModeSticky), Date: info.ModTime().UnixNano()}
}

// removed is the mode of a name that was sent, and that the program has removed from behind a link.
const removed = fs.ModeIrregular

// HasBytes is false for a folder, a symbolic link or what is removed.
func (s *Shape) HasBytes() bool { return s == nil || s.Mode.IsRegular() }

// differs leaves dates aside, since a program that writes the same state again has not got anywhere.
func (s *Shape) differs(o *Shape) bool {
	return s != nil && o != nil && (s.Mode != o.Mode || string(s.Target) != string(o.Target))
}

// stateLister takes a program's state out of its sandbox.
type stateLister struct {
	*gathering
	whole  map[string]bool   // the folders of which everything is taken
	inodes map[uint64]string // the first name of each file that has several
	links  []string          // that have yet to be followed
	broken map[string]bool   // the missing names at which links end
}

// ListState takes what is at the checkpoint's path, in name order. What its links lead to in the working directory comes with it.
func (s *Spool) ListState(box *workdir.Box, at string) ([]File, error) {
	g, err := s.newGathering(box)
	if err != nil {
		return nil, err
	}
	defer g.close()
	l := &stateLister{gathering: g, whole: map[string]bool{}, inodes: map[uint64]string{}, broken: map[string]bool{}}
	at = path.Clean(at)
	if _, err := l.view.Stat(at); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for err = l.reach(at, false); err == nil && len(l.links) > 0; l.links = l.links[1:] {
		err = l.reach(l.links[0], true)
	}
	if err == nil && at != "." {
		err = l.takeRemoved(at)
	}
	return l.sorted(), err
}

// takeRemoved notes what was sent and is now missing behind a link, since the next start gets all sent files again.
// The checkpoint's own path needs no such notes: it is replaced whole.
func (l *stateLister) takeRemoved(checkpoint string) error {
	seen := map[string]bool{".": true}
	for name := range l.sent {
		for ; !seen[name]; name = path.Dir(name) { // a bundle need not list its folders
			seen[name] = true
			if !l.broken[name] && !l.whole[path.Dir(name)] || strings.HasPrefix(name, checkpoint+"/") {
				continue
			}
			if _, err := l.work.Lstat(name); errors.Is(err, fs.ErrNotExist) {
				l.found[name] = File{Name: name, Shape: &Shape{Mode: removed}}
			} else if err != nil {
				return l.unreadable(name, err)
			}
		}
	}
	return nil
}

// reach takes the folders and links on the way to a name, and all that is there. Behind a link, that leaves out what was sent and is untouched.
func (l *stateLister) reach(name string, behindLink bool) error {
	way := map[string]fs.FileInfo{}
	end, info, err := l.view.Resolve(name, func(at string, info fs.FileInfo) {
		if at, ok := l.view.InWork(at); ok && at != "." {
			way[at] = info
		}
	})
	at, inWork := l.view.InWork(end)
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.ENOTDIR), errors.Is(err, syscall.ELOOP), errors.Is(err, syscall.ENAMETOOLONG):
		info = nil // a link may be no more than a note
		if inWork && errors.Is(err, fs.ErrNotExist) {
			l.broken[at] = true
		}
	case errors.Is(err, sandbox.ErrReadOnly), err == nil && !inWork:
		return errOutside(name)
	case err != nil:
		return l.unreadable(name, err)
	}
	for _, passed := range slices.Sorted(maps.Keys(way)) {
		if !way[passed].Mode().IsRegular() {
			if err := l.take(passed, way[passed]); err != nil {
				return err
			}
		}
	}
	if info == nil {
		return nil
	}
	return l.takeAll(at, info, behindLink)
}

func (l *stateLister) takeAll(at string, info fs.FileInfo, behindLink bool) error {
	if err := workdir.CheckPath(at); err != nil {
		return err
	}
	switch {
	case info.Mode()&fs.ModeSymlink != 0:
		l.links = append(l.links, at)
		return nil
	case behindLink && l.sent.AsSent(at, info), l.whole[at]:
		return nil
	}
	if err := l.take(at, info); err != nil || !info.IsDir() {
		return err
	}
	l.whole[at] = true
	entries, err := l.view.ReadDir(at)
	if err != nil {
		return l.unreadable(at, err)
	}
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	for _, entry := range entries {
		name := path.Join(at, entry.Name())
		info, err := l.work.Lstat(name)
		if err != nil {
			return l.unreadable(name, err)
		}
		if err := l.takeAll(name, info, behindLink); err != nil {
			return err
		}
	}
	return nil
}

// take keeps one file, link or folder, without what the folder holds.
func (l *stateLister) take(at string, info fs.FileInfo) error {
	if _, ok := l.found[at]; ok || at == "." {
		return nil
	}
	s := ShapeOf(info)
	s.Sent = l.sent.Untouched(at, info)
	switch {
	case len(l.found) >= parcel.MaxFiles:
		return errTooManyFiles()
	case info.IsDir():
	case info.Mode()&fs.ModeSymlink != 0:
		target, err := l.work.Readlink(at)
		if err != nil {
			return l.unreadable(at, err)
		}
		rest, inWork := strings.CutPrefix(target+"/", l.work.Inside()+"/")
		if s.Target, s.InWork = []byte(target), inWork; inWork {
			s.Target = []byte(strings.TrimSuffix("/"+rest, "/"))
		}
	default:
		if err := l.keep(at, at, info, true); err != nil {
			return err
		}
		inode := info.Sys().(*syscall.Stat_t).Ino
		s.Target = []byte(l.inodes[inode])
		l.inodes[inode] = cmp.Or(l.inodes[inode], at)
	}
	f := l.found[at]
	f.Name, f.Shape = at, s
	l.found[at] = f
	return nil
}

// Restore puts a program's saved state at the path where it keeps it, in place of any that was sent.
func Restore(box *workdir.Box, at string, state []File) error {
	w, err := box.OpenWork()
	if err != nil {
		return err
	}
	defer w.Close()
	at = path.Clean(at)
	if len(state) == 0 {
		return fault.BadName("--checkpoint", at, w.Mkdirs(path.Dir(at)))
	}
	if at == "." {
		err = box.ClearWork()
	} else if err = w.RemoveAll(at); errors.Is(err, syscall.ENOTDIR) {
		err = nil // what is in the way goes below
	}
	if err != nil {
		return fault.BadName("--checkpoint", at, err)
	}
	// In name order a folder is there before what it holds, and nothing is written through a link of the state's.
	for _, f := range state {
		if err := put(w, f); err != nil {
			return err
		}
	}
	for _, f := range state {
		if s := f.Shape; s != nil && s.Mode.IsRegular() && len(s.Target) > 0 {
			if err := cmp.Or(w.Remove(f.Name), w.Link(string(s.Target), f.Name)); err != nil {
				return err
			}
		}
	}
	// A folder gets its mode and date once all in it is done.
	for _, f := range slices.Backward(state) {
		if err := reshape(w, f.Name, f.Shape); err != nil {
			return err
		}
	}
	for _, f := range state {
		if f.Shape.HasBytes() {
			if err := box.NoteState(w, f.Name, f.Sums); err != nil && !errors.Is(err, fs.ErrPermission) { // a program may have locked its folder
				return err
			}
		}
		if f.Shape != nil && f.Shape.Sent && box.Sent.Has(f.Name) {
			if err := box.Sent.Recognise(w, f.Name, f.Sums); err != nil {
				return err
			}
		}
	}
	return nil
}

// put makes one piece of state, in place of whatever else has its name.
func put(w workdir.Dir, f File) error {
	folder := f.Shape != nil && f.Shape.Mode.IsDir()
	if old, err := w.Lstat(f.Name); err == nil && (!folder || !old.IsDir()) {
		if err := w.RemoveAll(f.Name); err != nil {
			return err
		}
	}
	switch {
	case folder:
		return w.Mkdirs(f.Name)
	case f.Shape != nil && f.Shape.Mode == removed:
		return nil
	case !f.Shape.HasBytes():
		target := string(f.Shape.Target)
		if f.Shape.InWork {
			target = w.Inside() + target
		}
		if err := w.Symlink(target, f.Name); err != nil {
			return err
		}
		return w.Give(f.Name)
	}
	content, err := f.Open()
	if err != nil {
		return err
	}
	return errors.Join(w.Write(f.Name, f.Executable, content), content.Close())
}

// reshape gives a piece of state its mode and date. An earlier release's save has neither.
func reshape(w workdir.Dir, name string, s *Shape) error {
	if s == nil || s.Mode == removed {
		return nil
	}
	dir, err := w.OpenFile(path.Dir(name), os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer dir.Close()
	date, err := unix.TimeToTimespec(time.Unix(0, s.Date))
	if err == nil {
		err = unix.UtimesNanoAt(int(dir.Fd()), path.Base(name), []unix.Timespec{date, date}, unix.AT_SYMLINK_NOFOLLOW)
	}
	if err != nil || s.Mode&fs.ModeSymlink != 0 {
		return err
	}
	return w.Chmod(name, s.Mode&(fs.ModePerm|fs.ModeSticky))
}
