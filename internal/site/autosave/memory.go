//go:build amd64

package autosave

import (
	"cmp"
	"encoding/binary"
	"maps"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// An area is one mapping.
type area struct {
	From, To, Offset uint64
	Protection       uint64
	Flags            []string // as smaps has them
	// It maps a file by its Path, or else the Object with that index, or else -1 and nothing.
	Path   string
	Object int
	// Inherited says that it comes with the fork, so that only the pages which differ from the parent's are saved.
	Inherited bool

	device, inode uint64
	own           bool // some of its pages are not its file's
}

func (a area) has(flag string) bool { return slices.Contains(a.Flags, flag) }
func (a area) shared() bool         { return a.has("ms") }

// isPlain reports whether it is ordinary memory, which a fork shares until it is written to.
func (a area) isPlain() bool {
	return a.Path == "" && a.Object < 0 && a.Protection == unix.PROT_READ|unix.PROT_WRITE && !a.shared() && !a.has("gd") && !a.has("dc") && !a.has("wf")
}

func (a area) isKernels() bool {
	return slices.Contains([]string{"[vvar]", "[vvar_vclock]", "[vsyscall]", "[vdso]"}, a.Path)
}

func areasOf(process int) (all []area) {
	for line := range strings.Lines(read(proc(process, "smaps"))) {
		name, rest, _ := strings.Cut(line, " ")
		switch from, to, isHead := strings.Cut(name, "-"); {
		case isHead:
			f := strings.SplitN(strings.TrimSuffix(rest, "\n"), " ", 5)
			a := area{From: number(from, 16), To: number(to, 16), Offset: number(f[1], 16), inode: number(f[3], 10), Path: strings.TrimLeft(f[4], " "), Object: -1}
			major, minor, _ := strings.Cut(f[2], ":")
			a.device = unix.Mkdev(uint32(number(major, 16)), uint32(number(minor, 16)))
			for i := range 3 {
				if f[0][i] != '-' {
					a.Protection |= 1 << i
				}
			}
			all = append(all, a)
		case name == "Anonymous:" || name == "Swap:":
			all[len(all)-1].own = all[len(all)-1].own || strings.TrimSpace(rest) != "0 kB"
		case name == "VmFlags:":
			all[len(all)-1].Flags = strings.Fields(rest)
		}
	}
	return all
}

// surveyMemory lists a process's areas, less the pad, and declines those of unknown kinds.
func (s *saving) surveyMemory(p *process, pad uint64) {
	vdso := vdsoOf(p.ID)
	p.Forked = p.parent != nil && p.parent.Program == p.Program && vdsoOf(p.Parent) == vdso
	for _, a := range areasOf(p.ID) {
		switch {
		case a.From == pad, a.isKernels() && a.From != vdso:
			continue
		case a.isKernels():
			a.To, a.Path, a.Flags = a.From+page, "", nil
		case a.has("io") || a.has("pf") || a.has("ht") || a.has("um") || a.has("uw") || a.has("ss") || a.has("dp") || strings.HasPrefix(a.Path, "/SYSV"):
			decline("the program has mapped a device, or special memory (%s)", a.Path)
		case !a.shared() && (slices.Contains([]string{"", "[heap]", "[stack]", "/dev/zero"}, a.Path) || strings.HasPrefix(a.Path, "[anon:")):
			a.Path = ""
		case strings.HasPrefix(a.Path, "[anon_shmem:"):
			a.Path += deleted
		case !strings.HasPrefix(a.Path, "/") || within(a.Path, "/proc", "/sys") || strings.Contains(a.Path, `\012`):
			decline("the program has mapped %s", a.Path)
		case !strings.HasSuffix(a.Path, deleted):
			s.hold(a.Path)
		}
		a.Inherited = p.Forked && a.isPlain() && slices.ContainsFunc(p.parent.Areas, func(o area) bool { return o.isPlain() && o.From <= a.From && a.To <= o.To })
		p.Areas = append(p.Areas, a)
	}
}

// memoryOf reads a frozen process's.
type memoryOf struct{ pagemap, all *os.File }

func openMemory(id int) memoryOf {
	return memoryOf{must(os.Open(proc(id, "pagemap"))), must(os.Open(proc(id, "mem")))}
}

func (m memoryOf) close() { _, _ = m.pagemap.Close(), m.all.Close() }

// read does without process_vm_readv. That pins pages, for which the kernel gives a process its own copy of each that it shares.
func (m memoryOf) read(into []byte, at uint64) { must(m.all.ReadAt(into, int64(at))) }

// ownPages lists those of an area that any of some processes has, and that are not a file's.
func ownPages(a *area, into *windows, of ...memoryOf) {
	const batch, present, swapped, ofFile, guard = 4096, 1 << 63, 1 << 62, 1 << 61, 1 << 58
	entries := make([]byte, 8*batch)
	for at := a.From; at < a.To; at += batch * page {
		var own, guarded [batch]bool
		some := entries[:8*min(batch, (a.To-at)/page)]
		for _, m := range of {
			must(m.pagemap.ReadAt(some, int64(at/page*8)))
			for i := range len(some) / 8 {
				e := binary.LittleEndian.Uint64(some[8*i:])
				own[i], guarded[i] = own[i] || e&(present|swapped) != 0 && e&ofFile == 0, guarded[i] || e&guard != 0
			}
		}
		for i := range own {
			if own[i] && !guarded[i] {
				into.add(at+uint64(i)*page, a.Path != "" || a.Object >= 0)
			}
		}
	}
}

// saveMemory takes the pages that are the process's own, and those of files that have no name.
func (s *saving) saveMemory(p *process) {
	own, parents := openMemory(p.ID), memoryOf{}
	defer own.close()
	if p.Forked {
		parents = openMemory(p.Parent)
		defer parents.close()
	}
	for i := range p.Areas {
		a := &p.Areas[i]
		if strings.HasSuffix(a.Path, deleted) {
			s.saveMapped(p, a, own.read)
		}
		if a.Inherited {
			ownPages(a, &p.Changes, own, parents)
		} else if a.own && !a.shared() {
			ownPages(a, &p.Memory, own)
		}
	}
	p.Memory, p.Changes = s.store.keep(p.Memory, own.read, nil), s.store.keep(p.Changes, own.read, parents.read)
	if s.memory += p.Memory.size() + p.Changes.size(); s.Memory > 0 && s.memory > s.Memory {
		decline("the program's processes share memory that they would each have once resumed, and would then pass its --memory")
	}
}

// saveMapped finds the file of an area that has lost its name. If no process has that open, only what is mapped of it can be read.
func (s *saving) saveMapped(p *process, a *area, read func([]byte, uint64)) {
	const most = 1 << 40
	key := s.nameless(a.Path, a.device, a.inode)
	if name := s.names[a.inode]; key.kind == onDisk && name != "" {
		a.Path = name
		return
	}
	name, size := a.Path, a.To-a.From
	var isNew bool
	a.Object, isNew = s.object(key)
	if a.Path = ""; isNew {
		s.mapped[a.Object] = map[[2]uint64]bool{}
	}
	taken := s.mapped[a.Object]
	if taken == nil || taken[[2]uint64{a.Offset, size}] {
		return
	}
	if !a.shared() || size > most {
		decline("the program has mapped %s", name)
	}
	taken[[2]uint64{a.Offset, size}] = true
	if end := a.Offset + size; p.mapsLessThanAll(a) {
		s.last = append(s.last, func() {
			if !slices.ContainsFunc(slices.Collect(maps.Keys(taken)), func(part [2]uint64) bool { return part[0] <= end && end < part[0]+part[1] }) {
				decline("the program has mapped only a part of %s", name)
			}
		})
	}
	var part windows
	if s.isMemory(key, name) {
		part = p.residentPages(a)
	} else {
		part.addRange(a.Offset, a.Offset+size)
	}
	c := &s.Objects[a.Object].Content
	c.Size = max(c.Size, int64(a.Offset+size))
	c.Windows = append(c.Windows, s.store.keep(part, func(into []byte, at uint64) { read(into, at-a.Offset+a.From) }, nil)...)
}

// mapsLessThanAll reports whether the file of a shared area goes on after it, so that the program could grow the area over bytes that
// no image holds. It looks through a second mapping of the area's last page and the next, which mremap makes if the old size is zero.
func (p *process) mapsLessThanAll(a *area) bool {
	q := p.puppet
	at := q.call(unix.SYS_MREMAP, a.To-page, 0, 2*page, unix.MREMAP_MAYMOVE)
	defer q.call(unix.SYS_MUNMAP, at, 2*page)
	m := openMemory(p.ID)
	defer m.close()
	_, err := m.all.ReadAt(make([]byte, 1), int64(at+page))
	return err == nil
}

// isMemory reports whether a file with no name has its pages there, so that to read one which it lacks would use one up.
func (s *saving) isMemory(key objectKey, name string) bool {
	var disk unix.Statfs_t
	if key.kind == onDisk {
		return unix.Statfs(s.Folders[0], &disk) == nil && disk.Type == unix.TMPFS_MAGIC
	}
	return name == "/dev/zero"+deleted || strings.HasPrefix(name, "/memfd:") || strings.HasPrefix(name, "[anon_shmem:")
}

// residentPages lists those that such a file has, by their offsets, whichever process has written them.
func (p *process) residentPages(a *area) (all windows) {
	for at := a.From; at < a.To; at += padSize * page {
		size := min(a.To-at, padSize*page)
		resident := ask[[padSize]byte](p.puppet, unix.SYS_MINCORE, at, size, p.puppet.pad)
		for i := range size / page {
			if resident[i]&1 != 0 {
				all.add(a.Offset+at-a.From+i*page, false)
			}
		}
	}
	if slices.ContainsFunc(areasOf(p.ID), func(now area) bool { return now.From == a.From && now.own }) {
		decline("some shared memory has been swapped out")
	}
	return all
}

// freePlace returns an address for a pad, where neither a blank process nor any that is to be made has anything.
func freePlace(blank []area, all []*process) uint64 {
	for _, p := range all { // which may inherit it
		blank = append(blank, p.Areas...)
	}
	const step = 1 << 36
	for at := uint64(step); ; at += step {
		if !slices.ContainsFunc(blank, func(a area) bool { return a.From < at+page+padSize && at < a.To }) {
			return at
		}
	}
}

// fillMemory gives a process that has just had its exec or its fork the image's areas, in place of its own.
func (l *loaded) fillMemory(q puppet, p *process) {
	kept := append(slices.DeleteFunc(slices.Clone(p.Areas), func(a area) bool { return !a.Inherited }), area{From: q.gadget, To: q.pad + padSize})
	slices.SortFunc(kept, func(a, b area) int { return cmp.Compare(a.From, b.From) })
	for _, a := range areasOf(q.id) {
		for _, k := range append(kept, area{From: a.To, To: a.To}) {
			if end := min(k.From, a.To); a.From < end {
				q.try(unix.SYS_MUNMAP, a.From, end-a.From) // the kernel may have sealed its own, which is in the way only by chance
			}
			a.From = max(a.From, k.To)
		}
	}
	advice := map[string]uint64{"dc": unix.MADV_DONTFORK, "wf": unix.MADV_WIPEONFORK, "dd": unix.MADV_DONTDUMP, "hg": unix.MADV_HUGEPAGE, "nh": unix.MADV_NOHUGEPAGE}
	var closed []area // to writes, once they are filled
	for _, a := range p.Areas {
		if a.Inherited {
			continue
		}
		flags, protection, mode, fd := uint64(unix.MAP_FIXED_NOREPLACE|unix.MAP_PRIVATE), a.Protection, unix.O_RDONLY, none
		if a.shared() {
			flags = unix.MAP_FIXED_NOREPLACE | unix.MAP_SHARED
		} else if protection&unix.PROT_WRITE == 0 && p.Memory.touch(a) {
			protection, closed = unix.PROT_READ|unix.PROT_WRITE, append(closed, a)
		}
		for flag, bit := range map[string]uint64{"gd": unix.MAP_GROWSDOWN, "nr": unix.MAP_NORESERVE} {
			if a.has(flag) {
				flags |= bit
			}
		}
		if a.has("sh") {
			mode = unix.O_RDWR
		}
		switch {
		case a.Path != "":
			fd = q.open(a.Path, mode)
		case a.Object >= 0:
			fd = q.open(l.objectPath(a.Object), mode)
		default:
			flags, a.Offset = flags|unix.MAP_ANONYMOUS, 0
		}
		if q.call(unix.SYS_MMAP, a.From, a.To-a.From, protection, flags, fd, a.Offset); fd != none {
			q.call(unix.SYS_CLOSE, fd)
		}
		for _, flag := range a.Flags {
			if how, advised := advice[flag]; advised && q.try(unix.SYS_MADVISE, a.From, a.To-a.From, how) < 0 && (flag == "dc" || flag == "wf") {
				decline("madvise %d has failed", how)
			}
		}
	}
	l.store.fill(slices.Concat(p.Memory, p.Changes), func(data []byte, at uint64) { poke(q.id, at, data) })
	for _, a := range closed {
		q.call(unix.SYS_MPROTECT, a.From, a.To-a.From, a.Protection)
	}
	layout := struct {
		bounds      [11]uint64
		auxv        uint64
		size, noExe uint32
	}{p.Layout, q.pad + 104, uint32(len(p.Auxv)), ^uint32(0)}
	q.call(unix.SYS_PRCTL, unix.PR_SET_MM, unix.PR_SET_MM_MAP, q.put(append(bytesOf(&layout), p.Auxv...)), 104)
}

// touch reports whether they hold a page of an area.
func (all windows) touch(a area) bool {
	first, _ := slices.BinarySearchFunc(all, a.From&^(windowSize-1), func(w window, at uint64) int { return int(int64(w.At - at)) })
	for _, w := range all[first:] {
		if w.At >= a.To {
			break
		}
		for from, to := range w.runs() {
			if w.At+from < a.To && w.At+to > a.From {
				return true
			}
		}
	}
	return false
}
