package trace

import (
	"errors"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A name says little of what a program has got by it: that depends on each link on the way, and links change. So whoever must know
// what a program has used, be it to check software, to reuse a result or to resume an image, goes by one walk, which the tracer
// makes while the thread is stopped at its call.

// A Way is what one lookup has passed. Its paths are the tracer's, and none has a link or a dot before its last part.
type Way struct {
	Links []Link
	// End is where it has led, or with Missing set the first name that was not there.
	End     string
	Missing bool
	// Opened says that the program may know End's bytes, and Listed that it has read its names.
	Opened, Listed bool
	// Layer says that an overlay shows all that lies in End, and that no way will tell of that.
	Layer bool
	// Unknown, if set, says why the program may have used names of which nothing is told.
	Unknown string
}

// A Link is one on a way. Rest is what was left of the name after it.
type Link struct{ At, Target, Rest string }

// follows reports whether anybody wants the ways of names.
func (t *tracer) follows() bool { return t.lists() || t.Passed != nil }

// attend says whose ways are passed, until what it returns is called.
func (t *tracer) attend(th *thread) func() {
	t.attended = th
	return func() { t.attended = nil }
}

func (t *tracer) pass(w Way) {
	if w.Unknown != "" && t.attended != nil {
		// One that has been killed at its stop has no memory, files or mounts to look at, and gets nothing by its call.
		if _, err := infoOf(t.attended); errors.Is(err, unix.ESRCH) {
			return
		}
	}
	if w.Unknown != "" {
		t.unlisted(w.Unknown)
	}
	if t.Passed != nil {
		t.Passed(w)
	}
}

// follow walks a name as a thread's lookup does. denied says that the thread was kept out of a folder, as the tracer then may be.
func (t *tracer) follow(thread int, name string, denied bool) (w Way) {
	const mostLinks = 40 // as in Linux
	s, err := t.sightOf(thread)
	if err != nil {
		return Way{Unknown: err.Error()}
	}
	defer func() { w.End = s.ours(w.End) }()
	if folder := t.folderOf(name); folder != "" && s.theirs == nil { // the way there has no links
		w.End = folder[:strings.LastIndexByte(folder, '/')]
		name = name[len(w.End):]
	}
	for name != "" && len(w.Links) <= mostLinks {
		var part string
		switch part, name, _ = strings.Cut(name, "/"); {
		case part == "" || part == ".":
			continue
		case part == "..":
			w.End = w.End[:max(strings.LastIndexByte(w.End, '/'), 0)]
			continue
		case w.End == "/proc" && (part == "self" || part == "thread-self"):
			part = strconv.Itoa(thread)
		}
		next := w.End + "/" + part
		at, target, err := s.ours(next), "", error(unix.EINVAL)
		if s.mayAsk(at) {
			target, err = t.look(at)
		}
		switch {
		case err == nil:
			if w.Links, name = append(w.Links, Link{at, target, name}), target+"/"+name; path.IsAbs(target) {
				w.End = ""
			}
		case errors.Is(err, unix.EINVAL):
			w.End = next
		case errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || denied && errors.Is(err, unix.EACCES):
			w.End, w.Missing = next, true
			return w
		default:
			return Way{Unknown: err.Error()}
		}
	}
	return w
}

// followOpen follows a call that has opened a file. Another thread may have changed a link since, so the kernel is asked too.
func (t *tracer) followOpen(th *thread, fd int) {
	if name := th.file(fd); name == "" {
		t.pass(Way{Unknown: "a process has hidden a file that it has opened"})
	} else {
		t.trees.served = t.trees.served || name == "/dev/fuse"
		t.opened(t.wayTo(th.id, Way{End: name}))
	}
}

// wayTo gives a way that ends at the kernel's name for a thread's open file the tracer's name for that.
func (t *tracer) wayTo(thread int, w Way) Way {
	s, err := t.sightOf(thread)
	if err != nil {
		return Way{Unknown: err.Error()}
	}
	w.End = s.ours(w.End)
	return w
}

// opened notes a file by a name that has no links.
func (t *tracer) opened(w Way) {
	t.listRead(w.End)
	t.pass(Way{End: w.End, Opened: true, Unknown: w.Unknown})
}

// followProgram notes what the kernel reads to run a file.
func (t *tracer) followProgram(thread int, name string) {
	const mostInterpreters = 6 // as in Linux, and the loader
	for range mostInterpreters + 1 {
		w := t.follow(thread, name, true)
		if t.pass(w); w.End == "" || w.Missing {
			return
		}
		t.opened(w)
		if s, _ := t.sightOf(thread); !s.mayAsk(w.End) {
			return
		}
		next, err := interpreterOf(w.End)
		if err != nil {
			t.pass(Way{Unknown: err.Error()})
		}
		if name = next; name == "" {
			return
		} else if !path.IsAbs(name) {
			name = "/proc/self/cwd/" + name
		}
	}
}
