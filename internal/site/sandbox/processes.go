package sandbox

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A Process is one of a running program's.
type Process struct {
	ID     int
	Parent *Process // nil for the first, and for an orphan
	First  bool
	Args   []string
	Open   map[int]string // by descriptor
	// Piped says that it prints to a pipe that is not its Command's.
	Piped bool
}

func (c supervised) Processes() (all []*Process) {
	first, _ := c.program()
	byID := map[int]*Process{}
	for _, pid := range below(c.supervisor.Pid) {
		status, _ := readFields(pid, "status")
		args, _ := readFields(pid, "cmdline")
		parent := int(status.number("PPid:"))
		p := &Process{ID: pid, Parent: byID[parent], First: pid == first, Args: strings.Split(strings.TrimSuffix(string(args), "\x00"), "\x00"), Open: map[int]string{}}
		if p.Parent == nil && !p.First && c.contained.Load() {
			continue
		}
		for _, fd := range numbered(fmt.Sprintf("/proc/%d/fd", pid)) {
			p.Open[fd], _ = os.Readlink(p.link(fd)) // it may have been closed
		}
		p.Piped = c.isOtherPipe(p.link(1)) || c.isOtherPipe(p.link(2))
		all, byID[pid] = append(all, p), p
	}
	return all
}

func (p *Process) link(fd int) string { return fmt.Sprintf("/proc/%d/fd/%d", p.ID, fd) }

func (c *Sandbox) isOtherPipe(link string) bool {
	file, err := os.Stat(link)
	return err == nil && file.Mode()&fs.ModeNamedPipe != 0 && !slices.ContainsFunc(*c.outlets.Load(), func(o *outputCopier) bool {
		own, err := o.pipe.Stat()
		return err == nil && os.SameFile(own, file)
	})
}

// Script returns the text of a small file that a shell has been given by a name, and keeps open. It is empty if there is none.
func (p *Process) Script(name string) string {
	const firstOwn, most = 10, 1 << 20 // a shell leaves the lower descriptors to its script
	for fd, file := range p.Open {
		if fd < firstOwn || filepath.Base(file) != filepath.Base(name) {
			continue
		}
		f, err := os.OpenFile(p.link(fd), os.O_RDONLY|unix.O_NONBLOCK, 0)
		if err != nil {
			return ""
		}
		defer f.Close()
		if text, err := io.ReadAll(io.NewSectionReader(f, 0, most)); err == nil && len(text) < most {
			return string(text)
		}
	}
	return ""
}
