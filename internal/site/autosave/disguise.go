//go:build amd64

package autosave

import (
	"hash/maphash"
	"math"
	"os"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

// A file that has moved has another inode and new dates, and its old number may be another file's here. The dynamic linker takes two
// libraries with one number for the same. So a resumed program sees the files that it knew as they were, and all others under hashed numbers.

// A look is what stat says of a file that differs between machines.
type look struct {
	Device, Inode uint64
	Dates         [4]int64 // of its last access, its contents, its inode and its birth
}

// noDate stands for one that nanoseconds cannot hold, and that is left as it is.
const noDate = math.MinInt64

type disguise struct{ real, shown look }

type disguises struct {
	files   map[[2]uint64]disguise // by the real device and inode
	devices map[uint64]uint64
	seed    *maphash.Seed // nil until the program has moved
}

func statOf(dir int, path string, flags int) (s unix.Statx_t) {
	if err := unix.Statx(dir, path, flags, unix.STATX_BASIC_STATS|unix.STATX_BTIME|unix.STATX_MNT_ID, &s); err != nil {
		check(&os.PathError{Op: "stat", Path: path, Err: err})
	}
	return s
}

func dateOf(seconds, nanoseconds int64) int64 {
	if !isDate(seconds) {
		return noDate
	}
	return seconds*1e9 + nanoseconds
}

func datesIn(s *unix.Statx_t) []*unix.StatxTimestamp {
	return []*unix.StatxTimestamp{&s.Atime, &s.Mtime, &s.Ctime, &s.Btime}
}

func lookOf(s unix.Statx_t) look {
	l := look{Device: unix.Mkdev(s.Dev_major, s.Dev_minor), Inode: s.Ino}
	for i, t := range datesIn(&s) {
		l.Dates[i] = dateOf(t.Sec, int64(t.Nsec))
	}
	return l
}

func (l look) id() [2]uint64 { return [2]uint64{l.Device, l.Inode} }

// dress has a file look as it did.
func (d *disguises) dress(real, shown look) {
	if d.files == nil {
		d.files, d.devices = map[[2]uint64]disguise{}, map[uint64]uint64{}
	}
	d.files[real.id()] = disguise{real, shown}
	if _, known := d.devices[real.Device]; !known {
		d.devices[real.Device] = shown.Device
	}
}

// shown returns how the program is to see a file.
func (k *Keeper) shown(real look) look {
	l := real
	known, dressed := k.disguises.files[real.id()]
	if dressed {
		l.Device, l.Inode = known.shown.Device, known.shown.Inode
	} else if seed := k.disguises.seed; seed != nil {
		l.Inode = maphash.Comparable(*seed, real.id())>>2 | 1<<62
		if device, mapped := k.disguises.devices[real.Device]; mapped {
			l.Device = device
		}
	}
	for i, date := range real.Dates {
		if l.Dates[i] = k.clocks.shownDate(date); dressed && date == known.real.Dates[i] {
			l.Dates[i] = known.shown.Dates[i]
		}
	}
	return l
}

// describes is for a call that puts a struct stat where an argument says.
func describes(arg int) handler {
	return whenShifted(func(k *Keeper, c *trace.Call, _ int64) {
		edit(c.Thread, c.Args[arg], func(s *unix.Stat_t) {
			l, dates := look{Device: s.Dev, Inode: s.Ino}, []*unix.Timespec{&s.Atim, &s.Mtim, &s.Ctim}
			for i, t := range dates {
				l.Dates[i] = dateOf(t.Sec, t.Nsec)
			}
			l = k.shown(l)
			s.Dev, s.Ino = l.Device, l.Inode
			for i, t := range dates {
				if l.Dates[i] != noDate {
					*t = unix.NsecToTimespec(l.Dates[i])
				}
			}
		})
	})
}

// describesInFull follows statx.
func (k *Keeper) describesInFull(c *trace.Call, _ int64) {
	edit(c.Thread, c.Args[4], func(s *unix.Statx_t) {
		l := k.shown(lookOf(*s))
		s.Dev_major, s.Dev_minor, s.Ino = unix.Major(l.Device), unix.Minor(l.Device), l.Inode
		for i, t := range datesIn(s) {
			if date := unix.NsecToTimespec(l.Dates[i]); l.Dates[i] != noDate {
				t.Sec, t.Nsec = date.Sec, uint32(date.Nsec)
			}
		}
	})
}

// setsDates comes before utimensat.
func (k *Keeper) setsDates(c *trace.Call) bool {
	dates, ok := peek[[2]unix.Timespec](c.Thread, c.Args[2])
	if !ok || !k.clocks.shifted() {
		return false
	}
	var words []uintptr
	for _, t := range dates {
		if isDate(t.Sec) && uint64(t.Nsec) < 1e9 { // or it says "now" or "as it is"
			t = unix.NsecToTimespec(k.clocks.realDate(t.Nano()))
		}
		words = append(words, uintptr(t.Sec), uintptr(t.Nsec))
	}
	k.replace(c, 2, words...)
	return true
}

// setsDatesCoarsely is for utimensat's forerunners, which are given two times of so many words, and are too coarse for an offset.
func setsDatesCoarsely(arg int, words uint64) handler {
	return handler{enter: func(k *Keeper, c *trace.Call) bool {
		for i := range uint64(2) {
			if second, ok := peek[int64](c.Thread, c.Args[arg]+8*words*i); ok && isDate(second) && k.clocks.realDate((second+1)*1e9) != (second+1)*1e9 {
				k.expose("has dated a file with utime or utimes")
			}
		}
		return false
	}}
}
