package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/platform/localpath"
	"example.org/tess/internal/syntax/units"
)

// File is a file or folder to send.
type File struct {
	Path string // on this machine
	Name string // where it arrives; the default is Path's last element, and "." spreads a folder's contents
	Data []byte // if Path is empty, the contents, which arrive executable
}

func (f File) name() string {
	if f.Name != "" {
		return path.Clean(f.Name)
	}
	if base := filepath.Base(f.Path); base != ".." {
		return base
	}
	return "."
}

// tree is a set of local files by the names under which they arrive.
type tree struct {
	entries map[string]entry
	bytes   int64
	limits  filetree.Limits
	links   linkRule
	roots   []File   // the task's folders, the file that is being added, and the links in it that have been followed to here
	skip    []string // local paths that are left out of their folders

	earlier  map[string]*filetree.Entry // the task's files, if these are laid over them
	inFolder map[string]bool            // names that are sent as they would be with their folders, so that links stay links
}

type entry struct {
	filetree.Source
	size int64
}

func newEntry(name string, kind filetree.Entry_Kind, local string) entry {
	return entry{Source: filetree.Source{Entry: &filetree.Entry{Name: []byte(name), Kind: kind}, Local: local}}
}

// dataEntry is a file that is in memory.
func dataEntry(name string, executable bool, data []byte, modified time.Time) entry {
	e := newEntry(name, fileKind(executable), "")
	e.Data, e.size, e.ModifiedNs = data, int64(len(data)), modified.UnixNano()
	return e
}

func fileKind(executable bool) filetree.Entry_Kind {
	if executable {
		return filetree.Entry_KIND_EXECUTABLE
	}
	return filetree.Entry_KIND_FILE
}

// undated stands for the date of a file that has none.
func undated() time.Time { return time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC) }

func (e entry) isFolder() bool { return e.GetKind() == filetree.Entry_KIND_FOLDER }

func (e entry) open() (io.ReadCloser, error) {
	if e.Local == "" {
		return io.NopCloser(bytes.NewReader(e.Data)), nil
	}
	return os.Open(e.Local)
}

// linkRule says which symbolic links inside a folder are sent as links. The rest are followed.
type linkRule int

const (
	keepNoLinks linkRule = iota
	keepInnerLinks
	keepAllLinks
)

func (t *tree) addAll(files []File) error {
	t.entries = map[string]entry{}
	earlier := slices.Clip(t.roots)
	// A folder goes before what is named inside it, since it says which of that are links.
	files = slices.SortedStableFunc(slices.Values(files), func(a, b File) int { return cmp.Compare(depth(a.name()), depth(b.name())) })
	for _, f := range files {
		name := f.name()
		if !fs.ValidPath(name) {
			return fmt.Errorf("%q is not a relative UTF-8 path to send a file under", name)
		}
		var err error
		if f.Path == "" && f.Name == "" {
			err = errors.New("a path to send is empty: is a variable not set?")
		} else if f.Path == "" {
			err = t.put(dataEntry(name, true, f.Data, undated()))
		} else if info, missing := os.Lstat(f.Path); t.inFolder[name] && missing == nil {
			t.roots = append(earlier, File{Path: filepath.Dir(localpath.Clean(f.Path)), Name: path.Dir(name)})
			err = t.addChild(localpath.Clean(f.Path), name, info.Mode().Type(), nil)
		} else if !t.hasBehindLink(f) {
			t.roots = append(earlier, f)
			err = t.follow(f.Path, name, nil)
		}
		if missing, ok := errors.AsType[*fs.PathError](err); ok {
			return fmt.Errorf("cannot send %s: %w", missing.Path, missing.Err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func depth(name string) int { return strings.Count(path.Clean("/"+name+"/x"), "/") }

// hasBehindLink reports whether a file arrives already, through a link within a folder that has been added.
func (t *tree) hasBehindLink(f File) bool {
	local := localpath.Clean(f.Path)
	for name := f.name(); strings.Contains(name, "/") && path.Base(name) == filepath.Base(local); {
		name, local = path.Dir(name), filepath.Dir(local)
		if e := t.entries[name]; e.GetTarget() != nil && !path.IsAbs(string(e.GetTarget())) {
			return physical(f.Path) != "" && physical(e.Local) == physical(local)
		}
	}
	return false
}

// follow adds what local is or points to. above holds the folders being walked, outermost first.
func (t *tree) follow(local, name string, above []fs.FileInfo) error {
	info, err := os.Stat(local)
	if err != nil {
		if target, notLink := os.Readlink(local); notLink == nil {
			return fmt.Errorf("cannot send %s: it is a link to %s: %w", local, target, errors.Unwrap(err))
		}
		return err
	}
	switch {
	case info.Mode().IsRegular():
		e := newEntry(name, fileKind(info.Mode()&0o100 != 0), local)
		e.size, e.ModifiedNs = info.Size(), info.ModTime().UnixNano()
		return t.put(e)
	case !info.IsDir() && t.links == keepAllLinks:
		return nil // an image's devices and sockets mean nothing on another machine
	case !info.IsDir():
		return fmt.Errorf("cannot send %s: it is neither a file nor a folder", local)
	case slices.ContainsFunc(above, func(dir fs.FileInfo) bool { return os.SameFile(dir, info) }):
		return fmt.Errorf("cannot send %s: it links to a folder that contains it", local)
	}
	if name != "." {
		if err := t.put(newEntry(name, filetree.Entry_KIND_FOLDER, local)); err != nil {
			return err
		}
	}
	children, err := os.ReadDir(local)
	for i := 0; i < len(children) && err == nil; i++ {
		childLocal, childName := localpath.From(local, children[i].Name()), path.Join(name, children[i].Name())
		old := t.entries[childName]
		if slices.Contains(t.skip, childLocal) || old.GetTarget() != nil && localpath.Clean(old.Local) == localpath.Clean(childLocal) {
			continue
		}
		err = t.addChild(childLocal, childName, children[i].Type(), append(above, info))
	}
	return err
}

// addChild adds an entry of a folder.
func (t *tree) addChild(local, name string, kind fs.FileMode, above []fs.FileInfo) error {
	if kind != fs.ModeSymlink {
		return t.follow(local, name, above)
	}
	if target := t.keptLink(local, name); target != "" {
		e := newEntry(name, filetree.Entry_KIND_LINK, local)
		e.Target = []byte(target)
		return t.put(e)
	}
	roots := t.roots
	t.roots = append(t.roots, File{Path: local, Name: name})
	defer func() { t.roots = roots }()
	return t.follow(local, name, above)
}

// keptLink returns the target of a link that is sent as a link, or "". An inner link points into the
// folder that is sent, as lib.so does to lib.so.1, so it arrives with its target. One that leads
// nowhere here, or into CVMFS, is meant for what the grid's machines have.
func (t *tree) keptLink(local, name string) string {
	if t.links == keepNoLinks {
		return ""
	}
	target, _ := os.Readlink(local)
	_, err := os.Stat(local)
	was, folder := t.earlier[name], path.Dir(name)
	switch {
	case t.links == keepAllLinks || errors.Is(err, fs.ErrNotExist) || strings.HasPrefix(target, "/cvmfs/"):
		return target
	case isInput(folder) && (was != nil && was.GetTarget() == nil || !filepath.IsLocal(target)):
		return ""
	case filepath.IsLocal(target):
		return target
	}
	return t.wayWithin(local, folder, target)
}

// wayWithin returns a relative target for a link that arrives in a folder, if it leads to something that is sent with it.
// A copy in its place would miss what a job writes there.
func (t *tree) wayWithin(local, folder, target string) string {
	for i, root := range slices.Backward(t.roots) {
		below := func(local string) string {
			way, _ := filepath.Rel(physical(root.Path), physical(local))
			return way
		}
		from, to := below(filepath.Dir(local)), below(local)
		arrives := path.Join(root.name(), to)
		switch {
		case filepath.IsLocal(to) && (arrives == "." || strings.HasPrefix(folder+"/", arrives+"/")): // a loop
			return ""
		case i == len(t.roots)-1 && !path.IsAbs(target) && target == path.Clean(target) && filepath.IsLocal(path.Join(from, target)):
			return target
		case filepath.IsLocal(to):
			way, _ := filepath.Rel(folder, arrives)
			return way
		}
	}
	return ""
}

// physical returns the absolute path to a file that has no link in it, or "".
func physical(local string) string {
	abs, _ := localpath.Abs(local)
	resolved, _ := filepath.EvalSymlinks(abs)
	return resolved
}

func (t *tree) put(e entry) error {
	old, taken := t.entries[e.Path()]
	same := taken && e.Local != "" && localpath.Clean(old.Local) == localpath.Clean(e.Local)
	switch {
	case same && old.GetKind() == filetree.Entry_KIND_LINK: // what is named by itself is followed
	case same, taken && old.isFolder() && e.isFolder():
		return nil
	case taken:
		return fmt.Errorf("%s and %s would both arrive as %s: rename one, or send their folders", old.Local, e.Local, e.Path())
	}
	t.entries[e.Path()] = e
	t.bytes += e.size
	if t.bytes > t.limits.Bytes || len(t.entries) > t.limits.Files {
		return fmt.Errorf("too much to send at %s: the limit is %s in %d files; see tess software add for software, and tess dataset upload for data",
			e.Local, units.Size(t.limits.Bytes), t.limits.Files)
	}
	return nil
}

// clone returns a copy that can be scanned by itself.
func (t *tree) clone() *tree {
	copied := *t
	copied.entries = map[string]entry{}
	for name, e := range t.entries {
		e.Entry = proto.CloneOf(e.Entry)
		copied.entries[name] = e
	}
	return &copied
}

func (t *tree) has(name string) bool { return t.entries[name].Entry != nil }

func (t *tree) sorted() (entries []entry) {
	for _, name := range slices.Sorted(maps.Keys(t.entries)) {
		entries = append(entries, t.entries[name])
	}
	return entries
}

// sources lists the entries in name order, with the folders that their names imply.
func (t *tree) sources() ([]filetree.Source, error) {
	all := &tree{entries: maps.Clone(t.entries)}
	for name := range t.entries {
		dir := path.Dir(name)
		for ; dir != "." && !all.has(dir); dir = path.Dir(dir) {
			implied := newEntry(dir, filetree.Entry_KIND_FOLDER, "")
			implied.Origin, implied.SameAs = t.earlier[dir].GetOrigin(), t.earlier[dir].GetSameAs()
			all.entries[dir] = implied
		}
		if dir != "." && !all.entries[dir].isFolder() {
			return nil, fmt.Errorf("cannot send %s, since %s arrives as a file or a link: send the one or the other", name, dir)
		}
	}
	var sources []filetree.Source
	for _, e := range all.sorted() {
		sources = append(sources, e.Source)
	}
	return sources, nil
}

// scan reads and hashes the tree's sources.
func (t *tree) scan(ctx context.Context) ([]filetree.Source, *filetree.Draft, error) {
	sources, err := t.sources()
	if err != nil {
		return nil, nil, err
	}
	draft, err := filetree.Scan(ctx, sources)
	return sources, draft, err
}

// covers reports whether the tree has something at a name or at a folder above it.
func (t *tree) covers(name string) bool {
	for name = path.Clean(name); name != "." && name != "/"; name = path.Dir(name) {
		if t.has(name) {
			return true
		}
	}
	return false
}
