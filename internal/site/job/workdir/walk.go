package workdir

import (
	"io/fs"
	"os"
	"strings"

	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/sandbox"
)

// CheckPath refuses a name that a recursion without end has made, since the work on a path grows with its square.
func CheckPath(name string) error {
	const longest = 4096
	if strings.Count(name, "/") > sandbox.MaxDepth {
		return fault.Blame("%v, at %.100s", sandbox.ErrTooDeep, name)
	} else if len(name) > longest {
		return fault.Blame("a path is longer than %d bytes: %.100s", longest, name)
	}
	return nil
}

// Walk visits all that is below a folder, in no order, and enters the folders for which visit says so. Each name
// is looked up in its own folder alone, which over many files is several times quicker than fs.WalkDir.
func Walk(dir *os.Root, prefix string, visit func(name string, info fs.FileInfo) (enter bool, err error)) error {
	f, err := dir.Open(".")
	if err != nil {
		return err
	}
	entries, err := f.Readdir(-1)
	f.Close()
	if err != nil {
		return err
	}
	for _, info := range entries {
		enter, err := visit(prefix+info.Name(), info)
		if enter && info.IsDir() && err == nil {
			if err := CheckPath(prefix + info.Name()); err != nil {
				return err
			}
			var inner *os.Root
			if inner, err = dir.OpenRoot(info.Name()); err == nil {
				err = Walk(inner, prefix+info.Name()+"/", visit)
				inner.Close()
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
