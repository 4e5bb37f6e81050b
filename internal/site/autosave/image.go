//go:build amd64

package autosave

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"hash/crc32"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

// format changes with anything in an image, or in the vDSO that its memory holds. An image of another is refused.
const format = "tess image 6\n"

const imageName = "image"

// An image is all of a program but its pages.
type image struct {
	Class      string
	Clocks     reading
	Generation uint64
	Host       host
	Booted     int64
	LastID     int
	Inherited  limits

	Processes []*process // the first, and then each after its parent
	Files     []description
	Objects   []object
	Entries   []entry
	Outside   []outsideFile
	Answers   map[string]answer
	Sums      [workers][]Sum
}

type process struct {
	ID, Parent, Group, Session int
	Spent                      spent
	// Ended is set for one that only waits to be reaped, with that Status.
	Ended  bool
	Status unix.WaitStatus

	Program, Folder string
	Umask           uint64
	Limits          limits
	Traits          traits
	Descriptors     []descriptor

	// Forked says that it runs its parent's program, and so can share that one's pages again. Changes has those that it does not.
	Forked  bool
	Changes windows
	Areas   []area
	Memory  windows
	Layout  [11]uint64 // as PR_SET_MM_MAP takes it
	Auxv    []byte

	Actions [64]action
	Signals []signal
	Alarms  [3]unix.Itimerval
	Timers  []timer
	Threads []*thread // the first first

	puppet puppet
	parent *process // nil for the first, and for an orphan
}

type thread struct {
	ID        int
	Name      string
	Registers unix.PtraceRegs
	Extended  []byte // as xsave has them
	Mask      uint64
	Signals   []signal
	Notes     trace.Notes
	Spent     usage
	Pin       *unix.CPUSet
	Started   int64

	ClearedAtExit, RobustList uint64
	SignalStack               [3]uint64
	Sequence                  sequence
}

// sequence is the kernel's struct ptrace_rseq_configuration.
type sequence struct {
	At                          uint64
	Size, Signature, Flags, Pad uint32
}

// write ends the image with its digest, which covers the sums of all its pages.
func (im *image) write(dir *os.File) File {
	text := bytes.NewBufferString(format)
	check(gob.NewEncoder(text).Encode(im))
	digest := sha256.Sum256(text.Bytes())
	text.Write(digest[:])
	f := openIn(dir, imageName, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	defer f.Close()
	must(f.Write(text.Bytes()))
	return File{imageName, []Sum{{int64(text.Len()), crc32.ChecksumIEEE(text.Bytes())}}}
}

func (im *image) read(dir *os.File) {
	f := openIn(dir, imageName, os.O_RDONLY)
	defer f.Close()
	text := must(io.ReadAll(f))
	end := max(len(text)-sha256.Size, 0)
	if digest := sha256.Sum256(text[:end]); !bytes.Equal(digest[:], text[end:]) {
		decline("the image is damaged")
	}
	body, ours := bytes.CutPrefix(text[:end], []byte(format))
	if !ours {
		decline("the image is of another release of tess")
	}
	check(gob.NewDecoder(bytes.NewReader(body)).Decode(im))
}
