package trace

import (
	"errors"
	"fmt"
	"os"
	"path"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// A program that has mounted something, as a container does, has other names for files than the tracer, and other links.
// So its names are walked in its own tree of mounts, and each place on the way is then told by the tracer's name for it.
// Two names mean one place if they lead to the same path within the same file system. What the tracer has no name for is the
// program's own, and is reached through /proc. An overlay may show anything, so its layers are told as a whole.

// A tree is the mounts of one namespace.
type tree struct {
	root *mountinfo.Info
	all  []*mountinfo.Info
	on   map[mountPlace]*mountinfo.Info
}

type mountPlace struct {
	parent int
	at     string
}

// trees is what a tracer knows of those.
type trees struct {
	changed bool // a program has mounted something
	served  bool // one may serve a file system, which the tracer must then not ask: see thread.file
	own     *tree
	others  map[string]*tree // by namespace, since the last change
}

func readTree(process string) (*tree, error) {
	f, err := os.Open("/proc/" + process + "/mountinfo")
	if err != nil {
		return nil, err
	}
	defer f.Close()
	tr, ids := &tree{on: map[mountPlace]*mountinfo.Info{}}, map[int]bool{}
	if tr.all, err = mountinfo.GetMountsFromReader(f, nil); err != nil {
		return nil, err
	}
	for _, m := range tr.all {
		tr.on[mountPlace{m.Parent, m.Mountpoint}], ids[m.ID] = m, true
	}
	for _, m := range tr.all {
		if m.Mountpoint == "/" && (!ids[m.Parent] || m.Parent == m.ID) {
			tr.root = m
			return tr, nil
		}
	}
	return nil, errors.New("a process has its root in a folder that is no mount")
}

// locate returns the mount that a name with no links lies in, and its path within that file system.
func (tr *tree) locate(name string) (*mountinfo.Info, string) {
	m := tr.root
	for end := 2; end <= len(name); end++ {
		for (end == len(name) || name[end] == '/') && tr.on[mountPlace{m.ID, name[:end]}] != nil {
			m = tr.on[mountPlace{m.ID, name[:end]}]
		}
	}
	return m, path.Join(m.Root, strings.TrimPrefix(name, m.Mountpoint))
}

// nameOf returns the tree's name for a path within a mount's file system, which is likely if that will do.
func (tr *tree) nameOf(of *mountinfo.Info, inner, likely string) (found string) {
	leads := func(name string) bool {
		m, at := tr.locate(name)
		return m.Major == of.Major && m.Minor == of.Minor && at == inner
	}
	if leads(likely) {
		return likely
	}
	longest := -1
	for _, m := range tr.all {
		if rest, within := strings.CutPrefix(inner, m.Root); within && m.Minor == of.Minor && len(m.Root) > longest && leads(path.Join(m.Mountpoint, rest)) {
			found, longest = path.Join(m.Mountpoint, rest), len(m.Root)
		}
	}
	return found
}

// A sight turns one thread's names into the tracer's. The zero one leaves them as they are.
type sight struct {
	*trees
	theirs *tree
	root   string // the thread's, in /proc
}

func (t *tracer) sightOf(thread int) (s sight, err error) {
	if !t.trees.changed {
		return s, nil
	}
	id := strconv.Itoa(thread)
	s.trees, s.root = &t.trees, "/proc/"+id+"/root"
	namespace, err := os.Readlink("/proc/" + id + "/ns/mnt")
	if root, _ := os.Readlink(s.root); err == nil && root != "/" {
		err = fmt.Errorf("a process has its root in %q", root)
	}
	if err == nil && s.own == nil {
		s.own, err = readTree("self")
	}
	if s.theirs = s.others[namespace]; err == nil && s.theirs == nil {
		s.theirs, err = readTree(id)
		s.others[namespace] = s.theirs
	}
	return s, err
}

// ours returns the tracer's name for one of the thread's that has no links.
func (s sight) ours(name string) string {
	if s.theirs == nil || !path.IsAbs(name) || strings.HasPrefix(name+"/", "/proc/") {
		return name
	}
	m, inner := s.theirs.locate(name)
	if found := s.own.nameOf(m, inner, name); found != "" {
		return found
	}
	return s.root + name
}

// mayAsk reports whether a name that ours has given can be looked up without waiting for the program.
func (s sight) mayAsk(name string) bool {
	return s.theirs == nil || !s.served || !strings.HasPrefix(name, s.root+"/")
}

// mounted follows a call that may have changed some tree.
func (t *tracer) mounted(*thread, int64) {
	t.trees.changed, t.trees.own, t.trees.others = true, nil, map[string]*tree{}
}

// passLayers tells of the folders that an overlay's options name, before it is made.
func (t *tracer) passLayers(th *thread, options string) {
	for option := range strings.SplitSeq(options, ",") {
		if key, folders, _ := strings.Cut(option, "="); key == "lowerdir" || key == "lowerdir+" || key == "datadir+" {
			for folder := range strings.SplitSeq(folders, ":") {
				t.passLayer(th, folder)
			}
		}
	}
}

func (t *tracer) passLayer(th *thread, folder string) {
	if !path.IsAbs(folder) {
		folder = "/proc/self/cwd/" + folder
	}
	w := t.follow(th.id, folder, false)
	if w.Layer = true; w.Missing { // as if its name had a comma or a colon
		w.Unknown = "an overlay has a layer that cannot be found"
	}
	t.pass(w)
}
