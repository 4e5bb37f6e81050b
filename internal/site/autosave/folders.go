//go:build amd64

package autosave

import (
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// An entry is a name in one of the program's folders.
type entry struct {
	Path string
	Mode uint16 // with its type
	Look look
	// Target is where a symbolic link leads, and Same the first name of a file that has several.
	Target, Same string
	// Given, if set, is the digest of a file that is as the program found it, under the name From. The next machine has it there too.
	// It must stay that very file, by which the pilot tells what was sent from what the program has made.
	Given, From string
	Content     content
	Order       order
}

func (e entry) isMoved() bool { return e.Given != "" && e.From != e.Path }

type content struct {
	Size    int64
	Data    []byte // if it is small
	Windows windows
}

// given is such a file at the start.
type given struct {
	path   string
	stamp  stamp
	digest string
}

type stamp struct {
	inode, size uint64
	modified    unix.StatxTimestamp
}

func stampOf(s unix.Statx_t) stamp { return stamp{s.Ino, s.Size, s.Mtime} }

func kindOf(mode uint16) uint16 { return mode & unix.S_IFMT }

func lstat(path string) unix.Statx_t { return statOf(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW) }

// walk visits all that is in the program's folders, each folder before what it holds, and passes over what is mounted there.
// visit reports whether the name is still there.
func (k *Keeper) walk(visit func(path string, s unix.Statx_t) bool) {
	var below func(path string, mount uint64)
	below = func(path string, mount uint64) {
		if s := lstat(path); s.Mnt_id == mount && visit(path, s) && kindOf(s.Mode) == unix.S_IFDIR {
			dir := openQuietly(path)
			names, err := dir.Readdirnames(0)
			check(errors.Join(err, dir.Close()))
			slices.Sort(names)
			for _, name := range names {
				below(path+"/"+name, mount)
			}
		}
	}
	for _, folder := range k.Folders {
		below(folder, lstat(folder).Mnt_id)
	}
}

// openQuietly leaves the date of the last access alone, if the file is the caller's.
func openQuietly(path string) *os.File {
	f, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOATIME|unix.O_NONBLOCK, 0)
	if errors.Is(err, unix.EPERM) {
		f, err = os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	}
	return must(f, err)
}

// digestOf is for a regular file or a link.
func digestOf(path string, s unix.Statx_t) string {
	if kindOf(s.Mode) == unix.S_IFLNK {
		return "-> " + must(os.Readlink(path))
	}
	// Two sums tell versions apart as well as a hash would, and ROOT's libraries then take a tenth of the time.
	f, one, other := openQuietly(path), crc32.NewIEEE(), crc32.New(crc32.MakeTable(crc32.Castagnoli))
	defer f.Close()
	size := must(io.Copy(io.MultiWriter(one, other), f))
	return fmt.Sprint(size, one.Sum32(), other.Sum32())
}

func (k *Keeper) takeInventory() {
	k.given = map[[2]uint64]given{}
	k.walk(func(path string, s unix.Statx_t) bool {
		if kind := kindOf(s.Mode); kind == unix.S_IFREG || kind == unix.S_IFLNK {
			k.given[[2]uint64{s.Mnt_id, s.Ino}] = given{path, stampOf(s), digestOf(path, s)}
		}
		return true
	})
}

// saveFolders reads every file, since a date does not show each write.
func (s *saving) saveFolders() {
	const mostEntries = 500_000
	firsts := map[[2]uint64]string{} // each file's first name
	s.walk(func(path string, stat unix.Statx_t) bool {
		e := entry{Path: path, Mode: stat.Mode, Look: s.remember(stat), Order: s.orderOf(path, stat)}
		id := [2]uint64{stat.Mnt_id, stat.Ino}
		if e.Same = firsts[id]; e.Same == "" {
			firsts[id], s.names[stat.Ino] = path, path
			if g, has := s.given[id]; has && g.stamp == stampOf(stat) && g.digest == digestOf(path, stat) {
				e.Given, e.From = g.digest, g.path
			}
		}
		list := make([]byte, 4096)
		if n, err := unix.Llistxattr(path, list); errors.Is(err, unix.ERANGE) || n > 0 && strings.Contains("\x00"+string(list[:n]), "\x00user.") {
			decline("%s has extended attributes", path)
		}
		switch kind := kindOf(stat.Mode); {
		case e.Given != "" || e.Same != "":
		case kind == unix.S_IFLNK:
			e.Target = must(os.Readlink(path))
		case kind == unix.S_IFREG:
			f := openQuietly(path)
			defer f.Close()
			e.Content = s.saveContent(f, int64(stat.Size))
		}
		if s.Entries = append(s.Entries, e); len(s.Entries) > mostEntries {
			decline("the program's folders hold over %d names", mostEntries)
		}
		return true
	})
}

func (s *saving) saveContent(f *os.File, size int64) content {
	const small, mostInline = 32 << 10, 32 << 20
	c := content{Size: size}
	read := func(into []byte, at uint64) {
		n := min(int64(len(into)), size-int64(at))
		must(f.ReadAt(into[:n], int64(at)))
		clear(into[n:])
	}
	if size <= small && s.inline < mostInline {
		c.Data, s.inline = make([]byte, size), s.inline+size
		read(c.Data, 0)
	}
	for at := int64(0); c.Data == nil && at < size; {
		from, err := f.Seek(at, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			break
		}
		at = must(f.Seek(must(from, err), unix.SEEK_HOLE))
		c.Windows.addRange(uint64(from), uint64(at))
	}
	c.Windows = s.store.keep(c.Windows, read, nil)
	// A failed write-back may have dropped pages, and is told to whoever waits for the file next.
	check(os.NewSyscallError("write back "+f.Name(), unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_AFTER)))
	return c
}

func (l *loaded) fillContent(f *os.File, c content) {
	check(f.Truncate(c.Size))
	must(f.WriteAt(c.Data, 0))
	l.store.fill(c.Windows, func(data []byte, at uint64) {
		must(f.WriteAt(data[:min(int64(len(data)), c.Size-int64(at))], int64(at)))
	})
}

// makeFolders turns what the program would have found into what it had. Modes and dates come later, once its files are open.
func (l *loaded) makeFolders() {
	digests := map[string]string{}
	for _, g := range l.given {
		digests[g.path] = g.digest
	}
	wanted, aside := map[string]entry{}, map[string]bool{}
	for _, e := range l.Entries {
		if wanted[e.Path] = e; e.Given != digests[e.From] {
			decline("%s is not the file that was sent before", e.From)
		}
	}
	spare := rand.Text()
	asideOf := func(i int) string { // where a sent file that the program has moved waits for its new folder
		top := slices.IndexFunc(l.Folders, func(folder string) bool { return within(l.Entries[i].From, folder) })
		return fmt.Sprint(l.Folders[top], "/", spare, i)
	}
	for i, e := range l.Entries {
		if e.isMoved() {
			aside[asideOf(i)] = true
			check(os.Rename(e.From, asideOf(i)))
		}
	}
	kept := map[string]bool{}
	l.walk(func(path string, s unix.Statx_t) bool {
		e := wanted[path]
		bothFolders := kindOf(e.Mode) == unix.S_IFDIR && kindOf(s.Mode) == unix.S_IFDIR
		if kept[path] = e.From == path || aside[path] || bothFolders; !kept[path] {
			check(os.RemoveAll(path))
		}
		return kept[path]
	})
	for i, e := range l.Entries {
		switch kind := kindOf(e.Mode); {
		case kept[e.Path] || e.Same != "":
		case e.isMoved():
			check(os.Rename(asideOf(i), e.Path))
		case kind == unix.S_IFDIR:
			check(os.Mkdir(e.Path, 0o700))
		case kind == unix.S_IFLNK:
			check(os.Symlink(e.Target, e.Path))
		case kind == unix.S_IFREG:
			f := must(os.OpenFile(e.Path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o700))
			l.fillContent(f, e.Content)
			check(f.Close())
		default:
			check(unix.Mknod(e.Path, uint32(kind)|0o600, 0))
		}
	}
	for _, e := range l.Entries {
		if e.Same != "" {
			check(os.Link(e.Same, e.Path))
		}
	}
}

func (l *loaded) finishFolders() {
	const permissions = 0o7777
	for _, e := range slices.Backward(l.Entries) {
		now := lstat(e.Path)
		if e.Given == "" && e.Same == "" && (l.Account == 0 || int(now.Uid) == l.Account) { // a sent file that is untouched must stay so
			dates := make([]unix.Timespec, 2)
			for i := range dates {
				if dates[i] = unix.NsecToTimespec(e.Look.Dates[i]); e.Look.Dates[i] == noDate {
					dates[i] = unix.Timespec{Nsec: unix.UTIME_OMIT}
				}
			}
			check(unix.UtimesNanoAt(unix.AT_FDCWD, e.Path, dates, unix.AT_SYMLINK_NOFOLLOW))
		}
		if kindOf(e.Mode) != unix.S_IFLNK && now.Mode != e.Mode {
			check(unix.Chmod(e.Path, uint32(e.Mode&permissions)))
		}
	}
	for _, e := range l.Entries {
		real := lookOf(lstat(e.Path))
		l.disguises.dress(real, e.Look)
		l.keepOrder(real, e.Order)
	}
}
