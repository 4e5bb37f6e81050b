package pilot

import (
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// An idle pilot shrinks this long after its last job, and after each renewal of its lease.
	shrinkAfterWork    = 2 * time.Second
	shrinkAfterRenewal = 50 * time.Millisecond

	// piece is the most of the binary that one page fault brings back.
	piece = 32 << 10
)

// shrinker gives back what an idle pilot does not need: its free heap, and its
// hold on the pages of the binary. The binary has every role in it, the kernel
// maps it in large pieces, and a site that polices resident memory counts them
// all. The few that waiting needs come back from the page cache.
type shrinker struct {
	timer   *time.Timer
	clean   []region
	worked  bool // since the heap was last freed
	divided bool
}

type region struct{ start, end uintptr }

func newShrinker() *shrinker {
	return &shrinker{timer: time.NewTimer(shrinkAfterRenewal), clean: cleanRegions()}
}

// divide makes each piece of r a mapping of its own. A fault maps all that the page cache holds around
// it, up to 2 MB, but stops at a mapping's edge. Core dumps leave clean mappings out anyway, so saying
// so of every other piece does nothing but keep neighbours from merging.
func (r region) divide() {
	for at := r.start; at < r.end; at += 2 * piece {
		region{at, min(at+piece, r.end)}.advise(unix.MADV_DONTDUMP)
	}
}

// advise may fail, and the pilot then only stays larger.
func (r region) advise(advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, r.start, r.end-r.start, advice)
}

// note is told after each request whether the pilot holds a job.
func (s *shrinker) note(busy bool) {
	if s.worked = s.worked || busy; s.worked {
		s.timer.Reset(shrinkAfterWork)
	} else {
		s.timer.Reset(shrinkAfterRenewal)
	}
}

func (s *shrinker) shrink() {
	if s.worked {
		debug.FreeOSMemory()
		debug.FreeOSMemory() // pools are emptied by the second collection
		s.worked = false
	}
	for _, r := range s.clean {
		if !s.divided {
			r.divide()
		}
		r.advise(unix.MADV_DONTNEED)
	}
	s.divided = true
}

// wake joins the pieces before work, since each cell's fork would copy them all.
func (s *shrinker) wake() {
	if s.divided {
		for _, r := range s.clean {
			r.advise(unix.MADV_DODUMP)
		}
	}
	s.divided = false
}

// cleanRegions lists the read-only mappings of the binary in which no page
// differs from the file, as one with relocations would.
func cleanRegions() (clean []region) {
	maps, _ := os.ReadFile("/proc/self/smaps") // without it the pilot only stays larger
	self, _ := os.Executable()
	var current *region
	for line := range strings.Lines(string(maps)) {
		if strings.HasSuffix(line, " "+self+"\n") {
			var r region
			var permissions string
			if _, err := fmt.Sscanf(line, "%x-%x %s", &r.start, &r.end, &permissions); err == nil && !strings.Contains(permissions, "w") {
				current = &r
			}
		} else if strings.HasPrefix(line, "Anonymous:") {
			if current != nil && strings.HasSuffix(line, " 0 kB\n") {
				clean = append(clean, *current)
			}
			current = nil
		}
	}
	return clean
}
