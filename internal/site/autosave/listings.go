//go:build amd64

package autosave

import (
	"cmp"
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
	"example.org/tess/internal/site/trace"
)

// Each disk lists a folder in an order of its own, and programs count on getting the same twice: they pair one glob with the results
// of another. So an image has the order of each folder that the program has listed, and after a move the keeper answers in the
// kernel's place. Each name has a rank for good, and a listing's position is the rank at which it goes on. New names come first,
// so that no listing which is under way meets them: a loop that writes a file beside each that it reads would never end.

// An order has the ranks of a folder's names, and under lowest the last that has been given out.
type order map[string]int64

const lowest = "/"

// Ranks lie between these positions, which every file system takes, and none is likely to have given out.
const leastRank, endRank = 1 << 30, 1<<31 - 2

// A listing is a folder that the program has listed.
type listing struct {
	order order    // nil until it has moved
	names []listed // as at the start of its last listing
}

type listed struct {
	name   string
	record []byte // a struct linux_dirent64
}

// namesFrom lists a folder from a position of its disk's.
func namesFrom(path string, position int64) (all []listed) {
	const lengthAt, nameAt = 16, 19
	dir := openQuietly(path)
	defer dir.Close()
	must(unix.Seek(int(dir.Fd()), position, unix.SEEK_SET))
	for {
		records := make([]byte, 8*page)
		n, err := unix.Getdents(int(dir.Fd()), records)
		if err == unix.ENOENT || must(n, err) == 0 { //nolint:errorlint // it is a bare errno, for a folder that has been removed
			return all
		}
		for records = records[:n]; len(records) > 0; {
			size := binary.LittleEndian.Uint16(records[lengthAt:])
			all, records = append(all, listed{unix.ByteSliceToString(records[nameAt:size]), records[:size]}), records[size:]
		}
	}
}

// refresh ranks the names that are new, and forgets those that have gone.
func (l *listing) refresh(path string) {
	now := order{lowest: cmp.Or(l.order[lowest], endRank)}
	l.names = namesFrom(path, 0)
	for _, n := range slices.Backward(l.names) {
		if now[n.name] = l.order[n.name]; now[n.name] == 0 {
			now[lowest]--
			now[n.name] = now[lowest]
		}
	}
	if l.order = now; now[lowest] < leastRank {
		decline("a folder has had too many names")
	}
	slices.SortFunc(l.names, func(a, b listed) int { return cmp.Compare(now[a.name], now[b.name]) })
}

// orderOf is nil for a folder that the program has not listed.
func (s *saving) orderOf(path string, stat unix.Statx_t) order {
	l := s.listings[lookOf(stat).id()]
	if l == nil || kindOf(stat.Mode) != unix.S_IFDIR {
		return nil
	}
	taken := listing{order: l.order}
	taken.refresh(path)
	return taken.order
}

// positionIn turns that of an open folder into a rank.
func (s *saving) positionIn(path string, stat unix.Statx_t, position int64) int64 {
	ranks := s.orderOf(path, stat)
	if ranks == nil {
		decline("the program has moved about in a folder that it has not listed")
	}
	if s.listings[lookOf(stat).id()].order != nil {
		return position
	}
	if rest := namesFrom(path, position); len(rest) > 0 {
		return ranks[rest[0].name]
	}
	return endRank
}

func (l *loaded) keepOrder(real look, o order) {
	if o != nil {
		l.listings[real.id()] = &listing{order: o}
	}
}

func openFolder(c *trace.Call) (path string, _ look) {
	path = proc(c.Thread, "fd/", int32(c.Args[0]))
	var s unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &s) // the call will fail too
	if kindOf(s.Mode) != unix.S_IFDIR {
		return "", look{}
	}
	return path, lookOf(s)
}

// willList comes before getdents and getdents64. If the keeper is to answer, the kernel is given no folder.
func (k *Keeper) willList(c *trace.Call) bool {
	path, folder := openFolder(c)
	if path == "" {
		return false
	}
	switch l := k.listings[folder.id()]; {
	case l == nil:
		k.listings[folder.id()] = &listing{}
	case l.order != nil && c.Number == unix.SYS_GETDENTS:
		k.expose("lists a folder with the old getdents")
	case l.order != nil:
		c.SetArgument(0, none)
	}
	return k.disguises.seed != nil
}

// lists follows them. The records of both begin with an inode, and have their length at byte 16.
func (k *Keeper) lists(c *trace.Call, result int64) {
	c.SetArgument(0, c.Args[0])
	path, folder := openFolder(c)
	records := make([]byte, max(result, 0))
	if l := k.listings[folder.id()]; l != nil && l.order != nil {
		records = k.answer(c, l, path)
	} else {
		records = seccomp.Peek(c.Thread, c.Args[1], records)
	}
	for at := 0; at+18 <= len(records); at += max(int(binary.LittleEndian.Uint16(records[at+16:])), 18) {
		binary.LittleEndian.PutUint64(records[at:], k.shown(look{Device: folder.Device, Inode: binary.LittleEndian.Uint64(records[at:])}).Inode)
	}
	poke(c.Thread, c.Args[1], records)
}

func (k *Keeper) answer(c *trace.Call, l *listing, path string) (records []byte) {
	fd := borrow(k.processOf(c.Thread), int(int32(c.Args[0])))
	defer unix.Close(fd)
	position := must(unix.Seek(fd, 0, unix.SEEK_CUR))
	if position != 0 && (position < leastRank || position > endRank) {
		decline("it has gone back to a place in a folder on another disk")
	}
	if position == 0 || l.names == nil {
		l.refresh(path)
	}
	from, _ := slices.BinarySearchFunc(l.names, position, func(n listed, rank int64) int { return cmp.Compare(l.order[n.name], rank) })
	for _, n := range l.names[from:] {
		if len(records)+len(n.record) > int(uint32(c.Args[2])) {
			break
		}
		position = l.order[n.name] + 1
		binary.LittleEndian.PutUint64(n.record[8:], uint64(position))
		records = append(records, n.record...)
	}
	must(unix.Seek(fd, position, unix.SEEK_SET))
	if c.SetResult(int64(len(records))); len(records) == 0 && from < len(l.names) {
		c.SetResult(-int64(unix.EINVAL))
	}
	return records
}
