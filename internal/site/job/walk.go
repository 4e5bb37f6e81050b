package job

import (
	"io/fs"
	"os"
)

// walk visits all that is below a folder, in no order, and enters the folders for which visit says so. Each name
// is looked up in its own folder alone, which over many files is several times quicker than fs.WalkDir.
func walk(dir *os.Root, prefix string, visit func(name string, info fs.FileInfo) (enter bool, err error)) error {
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
			var inner *os.Root
			if inner, err = dir.OpenRoot(info.Name()); err == nil {
				err = walk(inner, prefix+info.Name()+"/", visit)
				inner.Close()
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
