package image

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/workdir"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/trace"
)

// If an image has a folder of scripts that set its variables, Apptainer sets the caller's only after baseScript.
const (
	scriptFolder = "/.singularity.d/env"
	baseScript   = "99-base.sh"
	pathScript   = "99-runtimevars.sh" // which is Apptainer's too
)

// completeScripts returns a copy of that folder with which the caller's variables would win, if they would not with the image's.
func (l Launcher) completeScripts(box *workdir.Box, env []string) (dir string, _ error) {
	root, err := os.OpenRoot(l.Root)
	if err != nil {
		return "", nil //nolint:nilerr // Apptainer says what is wrong with such an image
	}
	defer root.Close()
	scripts, err := root.OpenRoot("." + inImage(root, scriptFolder) + "/")
	if err != nil {
		return "", unlessAbsent(err)
	}
	defer scripts.Close()
	entries, err := fs.ReadDir(scripts.FS(), ".")
	added := missingScripts(entries, env)
	if err != nil || len(added) == 0 {
		return "", err
	}
	dir = filepath.Join(box.Inputs(), ".image-scripts") // which /job/in/*/* does not match
	if err := cmp.Or(os.RemoveAll(dir), sandbox.MkdirAll(dir)); err != nil {
		return "", err
	}
	for _, e := range entries {
		if err := copyScript(scripts, e, filepath.Join(dir, e.Name())); err != nil {
			return "", err
		}
	}
	for name, text := range added {
		if err := writeScript(filepath.Join(dir, name), strings.NewReader(text)); err != nil {
			return "", err
		}
	}
	return dir, nil
}

// inImage follows a path's links as a program in the image would. os.Root refuses an absolute one.
func inImage(root *os.Root, path string) string {
	const mostLinks = 40 // as in Linux
	at, left := "/", strings.Split(path, "/")
	for links := 0; len(left) > 0; {
		next := filepath.Join(at, left[0])
		left = left[1:]
		target, err := root.Readlink("." + next)
		if err != nil || links == mostLinks {
			at = next
			continue
		} else if filepath.IsAbs(target) {
			at = "/"
		}
		links, left = links+1, append(strings.Split(target, "/"), left...)
	}
	return at
}

// missingScripts has a baseScript if there is none, and one that sets the variables again if others come after that.
func missingScripts(entries []fs.DirEntry, env []string) map[string]string {
	added, last := map[string]string{baseScript: ""}, baseScript
	for _, e := range entries {
		if delete(added, e.Name()); strings.HasSuffix(e.Name(), ".sh") && e.Name() != pathScript {
			last = max(last, e.Name())
		}
	}
	for _, setting := range env {
		name, value, _ := strings.Cut(strings.TrimPrefix(setting, prefix), "=")
		if last != baseScript && name != "PREPEND_PATH" && name != "APPEND_PATH" {
			if name == "LD_LIBRARY_PATH" && value != "" {
				value += ":" + lentLibraries
			}
			added[last+"z.sh"] += "export " + name + "='" + strings.ReplaceAll(value, "'", `'"'"'`) + "'\n" // Apptainer's own shell would keep a backslash
		}
	}
	return added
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
	return writeScript(to, from)
}

func writeScript(to string, from io.Reader) error {
	_, err := local.Download(to, func(w io.Writer) error {
		_, err := io.Copy(w, from)
		return err
	})
	return err
}
