package image

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/workdir"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/trace"
)

// If an image has a folder of scripts that set its variables, Apptainer sets the caller's only after the one of this name.
const (
	scriptFolder = "/.singularity.d/env"
	baseScript   = "99-base.sh"
)

// completeScripts returns a copy of that folder with such a script, if the image has the folder and lacks the script.
func (l Launcher) completeScripts(box *workdir.Box) (dir string, _ error) {
	root, err := os.OpenRoot(l.Root)
	if err != nil {
		return "", nil //nolint:nilerr // Apptainer says what is wrong with such an image
	}
	defer root.Close()
	scripts, err := root.OpenRoot("." + scriptFolder + "/")
	if err != nil {
		return "", unlessAbsent(err)
	}
	defer scripts.Close()
	if _, err := scripts.Lstat(baseScript); !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	dir = filepath.Join(box.Inputs(), "image-scripts")
	entries, err := fs.ReadDir(scripts.FS(), ".")
	if err := cmp.Or(err, os.RemoveAll(dir), sandbox.MkdirAll(dir)); err != nil {
		return "", err
	}
	for _, e := range entries {
		if err := copyScript(scripts, e, filepath.Join(dir, e.Name())); err != nil {
			return "", err
		}
	}
	_, err = local.Download(filepath.Join(dir, baseScript), func(io.Writer) error { return nil })
	return dir, err
}

// unlessAbsent keeps only the errors that are the machine's.
func unlessAbsent(err error) error {
	if errno, _ := errors.AsType[syscall.Errno](err); trace.IsFault(errno) {
		return err
	}
	return nil
}

func copyScript(scripts *os.Root, e fs.DirEntry, to string) error {
	if e.Type() == fs.ModeSymlink {
		target, err := scripts.Readlink(e.Name())
		return cmp.Or(err, os.Symlink(target, to))
	} else if !e.Type().IsRegular() {
		return nil
	}
	from, err := scripts.Open(e.Name())
	if err != nil {
		return err
	}
	defer from.Close()
	_, err = local.Download(to, func(w io.Writer) error {
		_, err := io.Copy(w, from)
		return err
	})
	return err
}
