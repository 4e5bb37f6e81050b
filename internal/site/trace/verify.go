package trace

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// A device may give wrong bytes once, and the right ones to whoever checks later. So what a program has read of an input is checked
// before the program goes on, while the kernel still has those pages. The program's own buffer will not do: its threads may share that.

// block is how many bytes have one sum.
const block = 16 << 10

// SumBlocks returns the contents of a file for Options.Sums.
func SumBlocks(r io.Reader) (sums []byte, _ error) {
	for buffer := make([]byte, block); ; {
		n, err := io.ReadFull(r, buffer)
		if errors.Is(err, io.EOF) {
			return sums, nil
		} else if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, err
		}
		sums = binary.LittleEndian.AppendUint32(sums, crc32.ChecksumIEEE(buffer[:n]))
	}
}

// SumsName returns its name, which is the same by whichever path the summed file is reached.
func SumsName(path string) (string, error) {
	var s unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &s); err != nil {
		return "", &os.PathError{Op: "statx", Path: path, Err: err}
	}
	return fmt.Sprintf("%d-%d-%d.%d", s.Ino, s.Size, s.Mtime.Sec, s.Mtime.Nsec), nil
}

// An origin returns the offset from which a call has just read count bytes of a file, or a negative one if that is unknown.
type origin func(th *thread, fd int, count int64) int64

func atPosition(th *thread, fd int, count int64) int64 {
	end, _ := strconv.ParseInt(fieldOf(th.id, "fdinfo/"+strconv.Itoa(fd), "pos"), 10, 64)
	return end - count
}

func atOffset(th *thread, fd int, count int64) int64 {
	if offset := int64(th.args[3]); offset >= 0 {
		return offset
	}
	return atPosition(th, fd, count)
}

// atPointer is for a call whose given argument may be the address of an offset, which it advances.
func atPointer(arg int) origin {
	return func(th *thread, fd int, count int64) int64 {
		if th.args[arg] == 0 {
			return atPosition(th, fd, count)
		}
		return peek[int64](th, th.args[arg]) - count
	}
}

// verified wraps what follows a call that reads the file in the given argument.
func verified(arg int, from origin, then func(*tracer, *thread, int64)) func(*tracer, *thread, int64) {
	return func(t *tracer, th *thread, result int64) {
		if t.Sums != "" && result > 0 && !t.intact(th, th.int(arg), from, result) {
			t.tell(FileFailed, "%s has changed on this machine's disk", th.file(th.int(arg)))
		}
		then(t, th, result)
	}
}

// intact also reports true for a file that has no sums, or that the thread has closed or hidden.
func (t *tracer) intact(th *thread, fd int, from origin, count int64) bool {
	link := fmt.Sprintf("/proc/%d/fd/%d", th.id, fd)
	name, err := SumsName(link)
	if err != nil {
		return true
	}
	sums, err := os.Open(t.Sums + "/" + name)
	if err != nil {
		return true
	}
	defer sums.Close()
	file, err := os.OpenFile(link, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return true
	}
	defer file.Close()
	offset := from(th, fd, count)
	if offset < 0 {
		return true
	}
	first, blocks := offset/block, (offset%block+count+block-1)/block
	want := make([]byte, blocks*crc32.Size)
	if _, err := sums.ReadAt(want, first*crc32.Size); errors.Is(err, io.EOF) { // another thread has moved the position, or the file ends in a hole
		t.noteStray(name, sums, offset+count)
		return true
	}
	if got, _ := SumBlocks(io.NewSectionReader(file, first*block, blocks*block)); bytes.Equal(got, want) {
		return true
	}
	opened, _ := SumsName("/proc/self/fd/" + strconv.Itoa(int(file.Fd()))) // another thread may have put another file at that number
	return opened != name
}
