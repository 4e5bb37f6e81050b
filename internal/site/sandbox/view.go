package sandbox

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path"
	"strings"
	"syscall"
)

// scratchMounts says where an isolated program finds each of the sandbox's writable folders.
func scratchMounts() map[string]string {
	return map[string]string{
		"work": jobRoot + "/work", "home": jobRoot + "/home", "tmp": jobRoot + "/tmp",
		"systmp": "/tmp", "vartmp": "/var/tmp", "shm": "/dev/shm",
	}
}

// A View lists what a program may have written, wherever that is, and follows symbolic links as the program would.
// What it could only read does not exist here. Names are the program's own, from the directory in which it starts.
// A View gives no file's content.
type View struct {
	root   *os.Root
	work   string
	mounts map[string]string // from a folder of root to its name for programs
}

// View returns a view of the sandbox, which the caller must close.
func (c *Sandbox) View() (*View, error) {
	v, top := &View{work: c.Inside(c.Work()), mounts: scratchMounts()}, c.dir
	if !c.isolated {
		v.mounts, top = map[string]string{".": "/"}, "/"
	}
	var err error
	v.root, err = os.OpenRoot(top)
	return v, err
}

// Close frees the view.
func (v *View) Close() { v.root.Close() }

// locate returns the name in root of a path that has no links. A folder that only leads to the mounts is root itself.
func (v *View) locate(at string) (string, error) {
	above := false
	for dir, target := range v.mounts {
		if at == target || strings.HasPrefix(at, strings.TrimSuffix(target, "/")+"/") {
			return path.Join(dir, at[len(target):]), nil
		}
		above = above || at == "/" || strings.HasPrefix(target, at+"/")
	}
	if above {
		return ".", nil
	}
	return "", &fs.PathError{Op: "stat", Path: at, Err: ErrReadOnly}
}

// ErrReadOnly says that a path leads to where programs cannot write.
var ErrReadOnly = errors.New("it lies outside the job's own folders")

// Resolve returns the full path, with no links in it, to which a name leads. If passed is set, it is told
// of each folder, link and file on the way, the last included.
func (v *View) Resolve(name string, passed func(at string, info fs.FileInfo)) (at string, info fs.FileInfo, err error) {
	const mostLinks = 40 // as in Linux
	at, rest, links := v.work, "./"+name, 0
	for more := true; more; {
		var element string
		element, rest, more = strings.Cut(rest, "/")
		next := path.Join(at, element)
		if strings.Count(next, "/") > strings.Count(v.work, "/")+MaxDepth {
			return next, nil, &fs.PathError{Op: "stat", Path: "..." + next[len(next)-100:], Err: ErrTooDeep}
		}
		located, err := v.locate(next)
		if err == nil {
			info, err = v.root.Lstat(located)
		}
		if err != nil {
			return next, nil, err
		}
		if passed != nil {
			passed(next, info)
		}
		if info.Mode()&fs.ModeSymlink == 0 {
			at = next
			continue
		}
		target, err := v.root.Readlink(located)
		if links++; err != nil || links > mostLinks {
			return next, nil, cmp.Or(err, error(&fs.PathError{Op: "stat", Path: name, Err: syscall.ELOOP}))
		}
		if path.IsAbs(target) {
			at = "/"
		}
		rest, more = target+"/"+rest, true
	}
	return at, info, nil
}

// InWork returns a full path as a name in the directory in which programs start, if it lies there.
func (v *View) InWork(at string) (string, bool) {
	if at == v.work {
		return ".", true
	}
	return strings.CutPrefix(at, v.work+"/")
}

// Open is there for fs.FS, and always fails.
func (v *View) Open(name string) (fs.File, error) {
	return nil, &fs.PathError{Op: "open", Path: name, Err: errors.ErrUnsupported}
}

// Stat describes what a name leads to. For a link that leads nowhere in the view, that is the link.
func (v *View) Stat(name string) (fs.FileInfo, error) {
	_, info, err := v.Resolve(name, nil)
	if !leadsNowhere(err) {
		return info, err
	}
	dir, _, err := v.Resolve(path.Dir(name), nil)
	if err == nil {
		dir, err = v.locate(path.Join(dir, path.Base(name)))
	}
	if err == nil {
		info, err = v.root.Lstat(dir)
	}
	if leadsNowhere(err) {
		return nil, fs.ErrNotExist
	}
	return info, err
}

// ReadDir lists the folder that a name leads to.
func (v *View) ReadDir(name string) ([]fs.DirEntry, error) {
	at, info, err := v.Resolve(name, nil)
	if leadsNowhere(err) || err == nil && !info.IsDir() {
		return nil, fs.ErrNotExist
	} else if err != nil {
		return nil, err
	}
	located, err := v.locate(at)
	if err != nil {
		return nil, err
	}
	dir, err := v.root.OpenFile(located, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return dir.ReadDir(-1)
}

func leadsNowhere(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrReadOnly) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP) || errors.Is(err, syscall.ENAMETOOLONG)
}
