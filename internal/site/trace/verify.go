package trace

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/seccomp"
)

// A device may give wrong bytes once, and the right ones to whoever checks later. So what a program has read of an input is checked
// before the program goes on, while the kernel still has those pages. The program's own buffer will not do: its threads may share that.
//
// The invariant: unless Unchecked has been told, every byte that a program has got of a file with sums has been held to them.
// The caller then need not read the file again. A map, or a read from a place that is in doubt, is Unchecked.
// So is word of a hole, for which a program takes zeros with no read: a disk that has lost some blocks may give that.

// block is how many bytes have one sum.
const block = 16 << 10

// BlockSums are the contents of a file for Options.Sums.
type BlockSums []byte

// NewBlockSums has room for those of a file of the size.
func NewBlockSums(size int64) BlockSums { return make(BlockSums, (size+block-1)/block*crc32.Size) }

// WriteAt takes some of the file's bytes. Those of one block must come in order, and once.
func (s BlockSums) WriteAt(p []byte, offset int64) (int, error) {
	for left := p; len(left) > 0; {
		n, sum := min(int64(len(left)), block-offset%block), s[offset/block*crc32.Size:]
		binary.LittleEndian.PutUint32(sum, crc32.Update(binary.LittleEndian.Uint32(sum), crc32.IEEETable, left[:n]))
		left, offset = left[n:], offset+n
	}
	return len(p), nil
}

// An identity is the same by whichever path a file is reached.
type identity struct {
	inode, size uint64
	modified    unix.StatxTimestamp
}

// identify returns zero for what is no regular file. It asks no file system: see thread.file.
func identify(folder int, path string) (identity, error) {
	var s unix.Statx_t
	if err := unix.Statx(folder, path, unix.AT_STATX_DONT_SYNC|unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS, &s); err != nil || s.Mode&unix.S_IFMT != unix.S_IFREG {
		return identity{}, err
	}
	return identity{s.Ino, s.Size, s.Mtime}, nil
}

func (id identity) String() string {
	return strconv.FormatUint(id.inode, 10) + "-" + strconv.FormatUint(id.size, 10) + "-" + strconv.FormatInt(id.modified.Sec, 10) + "." + strconv.Itoa(int(id.modified.Nsec))
}

// SumsName returns the name of a file's sums.
func SumsName(path string) (string, error) {
	id, err := identify(unix.AT_FDCWD, path)
	if err != nil {
		return "", &os.PathError{Op: "statx", Path: path, Err: err}
	}
	return id.String(), nil
}

func verifyCalls() []call {
	const listExtents = 0xC020660B // FS_IOC_FIEMAP
	mayTellOfHoles := func(names string, when seccomp.Test) call {
		return call{names: strings.Fields(names), scope: scope{inputs: true}, when: []seccomp.Test{when}, enter: func(t *tracer, th *thread) bool {
			if in := t.inputAt(th, th.int(0)); in != nil && !in.solid() {
				t.took(in, int64(in.size))
				t.tell(Unchecked, "a hole")
			}
			return false
		}}
	}
	return []call{
		mayTellOfHoles("lseek", seccomp.AtLeast(2, unix.SEEK_DATA)),
		mayTellOfHoles("_llseek", seccomp.AtLeast(4, unix.SEEK_DATA)),
		mayTellOfHoles("ioctl", seccomp.Is(1, listExtents)),
		// The caller may learn from the kernel's cache what a map has read, so the program must not empty that. The call is only advice.
		{names: strings.Fields("fadvise64"), scope: scope{inputs: true}, when: []seccomp.Test{seccomp.Is(3, unix.FADV_DONTNEED)}, enter: func(t *tracer, th *thread) bool {
			in := t.inputAt(th, th.int(0))
			if th.refused = in != nil && !th.narrow && in.summed < int64(in.size); th.refused {
				setArgument(th, 3, unix.FADV_NORMAL)
			}
			return th.refused
		}, leave: func(_ *tracer, th *thread, _ int64) { setArgument(th, 3, th.args[3]) }},
		// These come before the rule for a site's limit on memory, and so do its work too. An i386 program's mmap has its arguments in memory.
		{names: strings.Fields("mmap mmap2"), scope: scope{inputs: true}, when: []seccomp.Test{seccomp.Not(seccomp.Has(3, unix.MAP_ANONYMOUS))}, enter: func(t *tracer, th *thread) bool {
			if th.narrow || t.inputAt(th, th.int(4)) != nil {
				t.tell(Unchecked, "a map")
			}
			return t.scope.maps
		}, leave: on(unix.ENOMEM, (*tracer).noMemory)},
	}
}

// An input is the file with sums that was used last. It is open only until another file is, or the pilot could not free its room.
type input struct {
	identity
	file, sums int
	summed     int64 // the bytes that have sums, in whole blocks

	// info is the file in /proc that describes the reader's.
	info, thread, fd int
}

func (t *tracer) closeInput() {
	if in := t.input; in != nil {
		_, _, _, t.input = unix.Close(in.file), unix.Close(in.sums), unix.Close(in.info), nil
	}
}

// inputAt returns what a thread has open, if that has sums.
func (t *tracer) inputAt(th *thread, fd int) *input {
	if t.Sums == "" {
		return nil
	}
	link := "/proc/" + strconv.Itoa(th.id) + "/fd/" + strconv.Itoa(fd)
	id, err := identify(unix.AT_FDCWD, link)
	if err == nil && t.input != nil && t.input.identity == id {
		return t.input
	}
	if t.closeInput(); err == nil && id != (identity{}) {
		err = t.openInput(id, link)
	}
	if err != nil && !errors.Is(err, unix.ENOENT) { // which is for a closed file, or one with no sums
		t.tell(Unchecked, "%v", err)
	}
	return t.input
}

var errSwapped = errors.New("a thread has closed a file that another was using")

func (t *tracer) openInput(id identity, link string) error {
	sums, err := unix.Open(t.Sums+"/"+id.String(), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	size, _ := unix.Seek(sums, 0, unix.SEEK_END) // cannot fail
	file, _ := unix.Open(link, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	t.input = &input{identity: id, file: file, sums: sums, summed: size / crc32.Size * block, info: -1}
	if opened, _ := identify(file, ""); opened != id {
		t.closeInput()
		return errSwapped
	}
	return nil
}

// solid reports whether the file system has data for all of the file.
func (in *input) solid() bool {
	hole, _ := unix.Seek(in.file, 0, unix.SEEK_HOLE) // or the file is empty
	return max(hole, 0) == int64(in.size)
}

// position returns that of a thread's open file, or a negative one.
func (in *input) position(th *thread, fd int) int64 {
	if in.thread != th.id || in.fd != fd {
		_ = unix.Close(in.info)
		in.info, _ = unix.Open("/proc/"+strconv.Itoa(th.id)+"/fdinfo/"+strconv.Itoa(fd), unix.O_RDONLY|unix.O_CLOEXEC, 0)
		in.thread, in.fd = th.id, fd
	}
	var text [32]byte
	_, _ = unix.Pread(in.info, text[:], 0)
	line, _, _ := bytes.Cut(text[:], []byte("\n"))
	if at, err := strconv.ParseInt(string(bytes.TrimPrefix(line, []byte("pos:\t"))), 10, 64); err == nil {
		return at
	}
	return -1
}

// An origin returns the offset from which a call would read now, and whether the call advances that.
type origin func(in *input, th *thread, fd int) (offset int64, advances bool)

func atPosition(in *input, th *thread, fd int) (int64, bool) { return in.position(th, fd), true }

func atOffset(in *input, th *thread, fd int) (int64, bool) {
	if offset := int64(th.args[3]); offset >= 0 {
		return offset, false
	}
	return atPosition(in, th, fd)
}

// atPointer is for a call whose given argument may be the address of an offset.
func atPointer(arg int) origin {
	return func(in *input, th *thread, fd int) (int64, bool) {
		if th.args[arg] == 0 {
			return atPosition(in, th, fd)
		}
		return peek[int64](th, th.args[arg]), true
	}
}

// A reading is a call's read of an input. It is zero for any other file.
type reading struct {
	of   identity
	from int64
}

// verified adds the check to a call that reads the file in the given argument.
func verified(arg int, from origin, c call) call {
	enter, leave := c.enter, c.leave
	c.enter = func(t *tracer, th *thread) bool {
		th.reading = reading{}
		in := t.inputAt(th, th.int(arg))
		if in == nil {
			return enter == nil || enter(t, th)
		}
		th.reading.of = in.identity
		if th.reading.from, _ = from(in, th, th.int(arg)); th.narrow { // whose offsets take two arguments, in an order of each call's own
			t.tell(Unchecked, "a read by a 32-bit program")
		}
		return enter == nil || enter(t, th)
	}
	c.leave = func(t *tracer, th *thread, result int64) {
		if th.reading != (reading{}) && result > 0 {
			t.verify(th, th.int(arg), from, result)
		}
		leave(t, th, result)
	}
	return c
}

func (t *tracer) verify(th *thread, fd int, from origin, count int64) {
	in, offset := t.input, th.reading.from
	if in == nil || in.identity != th.reading.of { // another thread has used another
		in = t.inputAt(th, fd)
	}
	if in == nil || in.identity != th.reading.of {
		t.tell(Unchecked, "%v", errSwapped)
		return
	}
	if now, advances := from(in, th, fd); offset < 0 || advances && now != offset+count {
		t.tell(Unchecked, "threads have moved one position in a file together")
	}
	t.took(in, offset+count)
	if t.pages == nil {
		t.pages = make([]byte, 8*block) // which fit a core's own cache
	}
	if offset >= 0 && !in.intact(offset/block*block, min((offset+count+block-1)/block*block, in.summed), t.pages) {
		t.tell(FileFailed, "%s has changed on this machine's disk", th.file(fd))
	}
}

// intact reports whether some blocks have their sums.
func (in *input) intact(at, end int64, buffer []byte) bool {
	var sums [1024 * crc32.Size]byte
	for want := sums[:0]; at < min(end, int64(in.size)); {
		if len(want) == 0 {
			n, _ := unix.Pread(in.sums, sums[:min(int64(len(sums)), (end-at)/block*crc32.Size)], at/block*crc32.Size)
			want = sums[:max(n, 0)]
		}
		n, _ := unix.Pread(in.file, buffer[:min(len(buffer), len(want)/crc32.Size*block)], at)
		if n <= 0 {
			return false
		}
		for got := range slices.Chunk(buffer[:n], block) {
			if crc32.ChecksumIEEE(got) != binary.LittleEndian.Uint32(want) {
				return false
			}
			at, want = at+block, want[crc32.Size:]
		}
	}
	return true
}
