package trace

import (
	"bytes"
	"debug/elf"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Software is gigabytes, of which a program uses little, so the tracer lists what it uses, and only that is checked.
//
// The invariant: unless Unlisted has been told, every entry of the software that has had a part in the result of a call
// is on the list before the thread goes on. A name is followed link by link, from wherever it starts, so each folder and
// link on its way is listed too. An open file is known by what the kernel calls it. An exec reads files with no call,
// so the tracer reads their first bytes itself, to find their interpreters. A program that changes its mounts may have
// other names for anything, and is Unlisted. See journal/checking-what-was-used.md.

// A Use is the first byte of a record of that list. A full path with no links follows, and then a zero byte.
type Use byte

const (
	// Absent is a name that led nowhere.
	Absent Use = 'a'
	// Passed is an entry of which a program may know the kind and the size.
	Passed Use = 'p'
	// Read is one of which it may know the bytes, the target or the names.
	Read Use = 'r'
)

// A place's state is what readlink has said of it. Software does not change, so it is asked once.
type placeState struct {
	target string
	err    error
	read   bool
}

func usedCalls() []call {
	changes := func(t *tracer, _ *thread) bool {
		const why = "the program changes its mounts"
		if t.unlisted(why); t.Sums != "" {
			t.tell(Unchecked, why) // an overlay may give an input another inode
		}
		return t.Passed != nil
	}
	isWanted := func(t *tracer, _ *thread) bool { return t.Passed != nil }
	const setString, setFile = 1, 5 // FSCONFIG_SET_STRING and FSCONFIG_SET_FD
	return []call{
		{names: strings.Fields("mount"), leave: (*tracer).mounted, enter: func(t *tracer, th *thread) bool {
			if t.Passed != nil && th.text(2) == "overlay" {
				t.passLayers(th, th.text(4))
			}
			return changes(t, th)
		}},
		{names: strings.Fields("pivot_root chroot open_tree open_tree_attr fsopen"), enter: changes, leave: (*tracer).mounted},
		{names: strings.Fields("move_mount umount umount2 setns"), enter: isWanted, leave: (*tracer).mounted},
		{names: strings.Fields("fsconfig"), enter: func(t *tracer, th *thread) bool {
			if t.Passed != nil && th.int(1) == setString {
				t.passLayers(th, th.text(2)+"="+th.text(3))
			} else if t.Passed != nil && th.int(1) == setFile {
				t.passLayers(th, th.text(2)+"=/proc/self/fd/"+strconv.Itoa(th.int(4)))
			}
			return false
		}},
	}
}

func (t *tracer) lists() bool { return len(t.Software) > 0 && !t.told[Unlisted] }

func (t *tracer) unlisted(why string) {
	if t.lists() {
		t.tell(Unlisted, "%s", why)
	}
}

// folderOf returns a folder of the software with which a name begins, if any.
func (t *tracer) folderOf(name string) string {
	for _, folder := range t.Software {
		if strings.HasPrefix(name, folder) && (len(name) == len(folder) || name[len(folder)] == '/') {
			return folder
		}
	}
	return ""
}

func (t *tracer) inSoftware(name string) bool { return t.folderOf(name) != "" }

// findSoftware makes sure that the kernel knows each folder by the same name. It may lie behind a link, or in one that the program has moved.
func (t *tracer) findSoftware() {
	for _, folder := range t.Software {
		if found, _ := filepath.EvalSymlinks(folder); found != folder {
			t.unlisted(folder + " has another name")
		}
	}
}

func (t *tracer) list(use Use, name string) {
	if _, err := io.WriteString(t.Used, string(use)+name+"\x00"); err != nil {
		t.unlisted(err.Error())
	}
}

// look is readlink for a name whose folders are no links. It gives EINVAL for what is no link.
func (t *tracer) look(name string) (target string, _ error) {
	if s := t.places[name]; s != nil {
		return s.target, s.err
	}
	target, err := os.Readlink(name)
	if !t.inSoftware(name) {
		return target, err
	}
	t.places[name] = &placeState{target: target, err: err, read: err == nil}
	switch {
	case err == nil:
		t.list(Read, name)
	case errors.Is(err, unix.EINVAL):
		t.list(Passed, name)
	default:
		t.list(Absent, name)
	}
	return target, err
}

// listRead lists a file or a folder as read, if it is of the software. Its name has no links.
func (t *tracer) listRead(name string) {
	if !t.inSoftware(name) {
		return
	}
	if _, _ = t.look(name); !t.places[name].read {
		t.places[name].read = true
		t.list(Read, name)
	}
}

// interpreterOf returns what a script's first line or a binary's header names, if anything.
func interpreterOf(name string) (string, error) {
	if info, err := os.Lstat(name); err != nil || !info.Mode().IsRegular() {
		return "", err
	}
	f, err := os.OpenFile(name, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return "", err
	}
	defer f.Close()
	head := make([]byte, 256) // as much as the kernel reads
	n, err := f.Read(head)
	if line, isScript := bytes.CutPrefix(head[:n], []byte("#!")); isScript {
		line = bytes.TrimLeft(line, " \t")
		return string(line[:bytes.IndexAny(append(line, 0), " \t\n\x00")]), nil
	} else if errors.Is(err, io.EOF) {
		return "", nil
	} else if !bytes.HasPrefix(head, []byte(elf.ELFMAG)) {
		return "", err
	}
	binary, err := elf.NewFile(f)
	if err != nil {
		return "", err
	}
	for _, part := range binary.Progs {
		if part.Type == elf.PT_INTERP {
			loader, err := io.ReadAll(io.LimitReader(part.Open(), unix.PathMax))
			return unix.ByteSliceToString(loader), err
		}
	}
	return "", nil
}
