//go:build amd64

package autosave

import (
	"encoding/binary"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// An area is one mapping.
type area struct {
	From, To, Offset uint64
	Protection       uint64
	Flags            []string // as smaps has them
	// It maps a file by its Path, or else the Object with that index, or else -1 and nothing.
	Path   string
	Object int

	inode uint64
	own   bool // some of its pages are not its file's
}

func (a area) has(flag string) bool { return slices.Contains(a.Flags, flag) }
func (a area) shared() bool         { return a.has("ms") }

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
	for _, a := range areasOf(p.ID) {
		switch {
		case a.From == pad, a.isKernels() && a.From != vdso:
			continue
		case a.From == vdso:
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
			s.use(a.Path, true)
		}
		p.Areas = append(p.Areas, a)
	}
}

// saveMemory takes the pages that are the process's own, and those of files that have no name.
func (s *saving) saveMemory(p *process) {
	const batch, present, swapped, ofFile, guard = 4096, 1 << 63, 1 << 62, 1 << 61, 1 << 58
	pagemap, memory := must(os.Open(proc(p.ID, "pagemap"))), must(os.Open(proc(p.ID, "mem")))
	defer pagemap.Close()
	defer memory.Close()
	read := func(into []byte, at uint64) {
		if n := len(seccomp.Peek(p.ID, at, into)); n < len(into) { // which is quicker, but heeds the pages' protection
			must(memory.ReadAt(into[n:], int64(at)+int64(n)))
		}
	}
	entries := make([]byte, 8*batch)
	for i := range p.Areas {
		a := &p.Areas[i]
		if strings.HasSuffix(a.Path, deleted) {
			s.saveMapped(a, read)
		}
		for at := a.From; at < a.To && a.own && !a.shared(); at += batch * page {
			some := entries[:8*min(batch, (a.To-at)/page)]
			must(pagemap.ReadAt(some, int64(at/page*8)))
			for j := 0; j < len(some); j += 8 {
				if e := binary.LittleEndian.Uint64(some[j:]); e&(present|swapped) != 0 && e&(ofFile|guard) == 0 {
					p.Memory.add(at+uint64(j/8)*page, a.Path != "" || a.Object >= 0)
				}
			}
		}
	}
	p.Memory = s.store.keep(p.Memory, read)
	if s.memory += p.Memory.size(); s.Memory > 0 && s.memory > s.Memory {
		decline("the program's processes share so much memory that, resumed apart, they would pass its --memory")
	}
}

// saveMapped finds the file of an area that has lost its name. If no process has that open, what is mapped of it is all that can matter.
func (s *saving) saveMapped(a *area, read func([]byte, uint64)) {
	const most = 16 << 30 // to read a page of it may use one up
	key := s.nameless(a.Path, a.inode)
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
	if !a.shared() || size > most || s.Memory > 0 && int64(size) > s.Memory {
		decline("the program has mapped %s", name)
	}
	taken[[2]uint64{a.Offset, size}] = true
	var part windows
	part.addRange(a.Offset, a.Offset+size)
	c := &s.Objects[a.Object].Content
	c.Size = max(c.Size, int64(a.Offset+size))
	c.Windows = append(c.Windows, s.store.keep(part, func(into []byte, at uint64) { read(into, at-a.Offset+a.From) })...)
}

// freePlace returns an address for a pad, where neither a blank process nor the one that it is to become has anything.
func freePlace(areas ...[]area) uint64 {
	const step = 1 << 36
	for at := uint64(step); ; at += step {
		if !slices.ContainsFunc(slices.Concat(areas...), func(a area) bool { return a.From < at+page+padSize && at < a.To }) {
			return at
		}
	}
}

// fillMemory gives a process that has just had its exec the image's areas, in place of its own.
func (l *loaded) fillMemory(q puppet, p *process) {
	for _, a := range areasOf(q.id) {
		if a.From != q.gadget && a.From != q.pad && a.Path != "[vsyscall]" {
			q.try(unix.SYS_MUNMAP, a.From, a.To-a.From) // the kernel may have sealed its own, which is in the way only by chance
		}
	}
	advice := map[string]uint64{"dc": unix.MADV_DONTFORK, "wf": unix.MADV_WIPEONFORK, "dd": unix.MADV_DONTDUMP, "hg": unix.MADV_HUGEPAGE, "nh": unix.MADV_NOHUGEPAGE}
	var closed []area // to writes, once they are filled
	for _, a := range p.Areas {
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
	l.store.fill(p.Memory, func(data []byte, at uint64) { poke(q.id, at, data) })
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
