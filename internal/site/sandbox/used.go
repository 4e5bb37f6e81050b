package sandbox

import (
	"bytes"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/site/trace"
)

// Used is an entry of a program's software, as the pilot knows it, and what the program has done with it.
type Used struct {
	Path string
	Use  trace.Use
}

// uses is what the tracer knows of one program's use of its software and its inputs. It is safe for concurrent use.
type uses struct {
	seen     func() Seen // since the program began
	software map[string]string
	summed   bool // the tracer has the inputs' sums

	mu     sync.Mutex
	list   *os.File // in memory, since a pipe would wake the pilot for each record; nil once the program has ended
	offset int64
	listed bool // so far, all that the program has used
	all    []Used
}

// startUses adds to a launch, and returns the files to send with it.
func (c *Sandbox) startUses(run *launch, contained bool) (u *uses, files []*os.File) {
	u = &uses{seen: c.Watch(), software: c.tenant.Software, summed: run.Traced && c.summed.Load()}
	if u.summed {
		run.Sums = c.Inside(c.sums())
	}
	if run.Traced && !contained && len(u.software) > 0 {
		if fd, err := unix.MemfdCreate("used", unix.MFD_CLOEXEC); err == nil { // or all will be checked
			u.list, u.listed = os.NewFile(uintptr(fd), "used"), true
			run.Software, files = slices.Collect(maps.Keys(u.software)), []*os.File{u.list}
		}
	}
	c.uses.Store(u)
	return u, files
}

// end follows the program's. One that did not start may have lacked anything.
func (u *uses) end(started bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.update()
	u.list.Close()
	u.list, u.listed = nil, u.listed && started
}

// update needs u.mu.
func (u *uses) update() {
	if u.list == nil {
		return
	}
	records, err := io.ReadAll(io.NewSectionReader(u.list, u.offset, 1<<62))
	u.listed = u.listed && err == nil
	for {
		record, rest, whole := bytes.Cut(records, []byte{0})
		if !whole || len(record) == 0 {
			return
		}
		records, u.offset = rest, u.offset+int64(len(record))+1
		name, folder := string(record[1:]), ""
		for shown := range u.software {
			if within(name, shown) && len(shown) > len(folder) {
				folder = shown
			}
		}
		u.all = append(u.all, Used{u.software[folder] + name[len(folder):], trace.Use(record[0])})
	}
}

func (u *uses) lacks(e trace.Event) bool {
	seen := u.seen()
	return !seen.Has(e) && !seen.Has(trace.Unseen) && !seen.Has(trace.Lent)
}

// SoftwareUsed returns all that the last program has used of its software by now, if that is known. It may be called during Run.
func (c *Sandbox) SoftwareUsed() (_ []Used, known bool) {
	u := c.uses.Load()
	if u == nil {
		return nil, false
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.update()
	return slices.Clip(u.all), u.listed && u.lacks(trace.Unlisted)
}

// ReadsChecked reports whether every byte that the last program has had by now of an input was held to the sums given to CheckReads.
func (c *Sandbox) ReadsChecked(input string) bool {
	u := c.uses.Load()
	name, err := trace.SumsName(input)
	return u != nil && u.summed && u.lacks(trace.Unchecked) && err == nil && c.hasSums(name)
}

// ReadFailed reports whether one of the last program's files has given an error of the machine's, or wrong bytes.
func (c *Sandbox) ReadFailed() bool {
	u := c.uses.Load()
	return u != nil && (u.seen().Has(trace.FileFailed) || u.seen().Has(trace.DiskFailed))
}

// searched lists the names that findProgram has tried before it came to found.
func searched(name, searchPath, work, found string) (tried []string) {
	if strings.Contains(name, "/") {
		return nil
	}
	for _, dir := range filepath.SplitList(searchPath) {
		if tried = append(tried, inFolder(work, dir, name)); tried[len(tried)-1] == found {
			break
		}
	}
	return tried
}
