package job

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"example.org/tess/api"
	"example.org/tess/internal/site/sandbox"
)

// repositories is where jobs find those of CVMFS.
const repositories = "/cvmfs/"

// A launcher has Apptainer run a job's programs in its image.
type launcher struct {
	apptainer string // the program's full path
	binding   *api.Binding
	root      string // where this machine has the image
}

// checkEnv blames the task for a variable that Apptainer would drop.
func (l launcher) checkEnv() error {
	software := maps.Clone(l.binding.GetSoftware().GetEnv())
	maps.DeleteFunc(software, func(name, _ string) bool { return isShellFunction(name) })
	if err := cmp.Or(api.CheckImageEnv(l.binding.GetProgram().GetEnv()), api.CheckImageEnv(software)); err != nil {
		return blame("%v", err)
	}
	return nil
}

// wrap returns the command that runs cmd in the image. Apptainer passes on the environment, signals and the exit code.
func (l launcher) wrap(box *cell, cmd sandbox.Command) sandbox.Command {
	image := l.binding.GetProgram().GetImagePath()
	if image == "" {
		image = box.Image()
	}
	args := []string{l.apptainer, "--silent", "exec", "--userns", "--no-eval", "--home", box.Home(), "--pwd", box.Inside(box.Work())}
	// By itself Apptainer binds the temporary folders only if the image has them.
	temporary := slices.DeleteFunc([]string{"/tmp", "/var/tmp"}, func(path string) bool { return missing(path) || !isVacant(l.root, path) })
	for _, path := range append(temporary, l.binds(box.Shown())...) {
		args = append(args, "--bind", path)
	}
	cmd.Env = append(slices.Clone(cmd.Env), l.imageEnv(box, cmd)...)
	cmd.Args, cmd.Contained = slices.Concat(args, []string{image}, cmd.Args), true
	return cmd
}

// binds picks what a program in an image gets of the paths that its sandbox shows, of which the first is the job's own.
// What the task asked for takes the place of the image's files. What the machine adds never does.
func (l launcher) binds(shown []string) []string {
	software := l.binding.GetSoftware()
	return slices.DeleteFunc(slices.Clone(shown), func(path string) bool {
		asked := path == shown[0] || strings.HasPrefix(path, repositories) || path == software.GetPath() || path == software.GetPythonPath()
		return !asked && !isVacant(l.root, path)
	})
}

// isVacant reports whether an image is known to have nothing at a path, or only an empty folder.
func isVacant(image, path string) bool {
	root, err := os.OpenRoot(image)
	if err != nil {
		return false
	}
	defer root.Close()
	f, err := root.OpenFile("."+path, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err == nil {
		defer f.Close()
		_, err = f.Readdirnames(1)
	}
	return errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist)
}

// isShellFunction reports whether a variable is a function that an activation script exported. Apptainer cannot set one.
func isShellFunction(name string) bool { return strings.HasPrefix(name, "BASH_FUNC_") }

// imageEnv repeats a command's variables in the way that makes them win over the image's. The image's PATH
// stays, behind the software's, unless the task has its own. So does a count of threads that the task has set to nothing.
func (l launcher) imageEnv(box *cell, cmd sandbox.Command) (env []string) {
	const prefix = "APPTAINERENV_"
	var search string
	env = []string{prefix + "TMPDIR=" + box.Temp()}
	for _, setting := range cmd.Env {
		if name, value, _ := strings.Cut(setting, "="); name == "PATH" {
			search = value
		} else if value == "" && slices.Contains(threadVariables(), name) {
			env = slices.DeleteFunc(env, func(earlier string) bool { return strings.HasPrefix(earlier, prefix+setting) })
		} else if !isShellFunction(setting) {
			env = append(env, prefix+setting)
		}
	}
	var last string // a program is looked up among the files sent, too
	if len(cmd.Args) > 0 && !strings.Contains(cmd.Args[0], "/") && box.sent.has(cmd.Args[0]) {
		last = box.Inside(box.Work())
	}
	if _, own := l.binding.GetProgram().GetEnv()["PATH"]; own {
		if last != "" {
			search += ":" + last
		}
		return append(env, prefix+"PATH="+search)
	}
	if software := l.binding.GetSoftware(); software != nil {
		env = append(env, prefix+"PREPEND_PATH="+softwarePath(software))
	}
	if last != "" {
		env = append(env, prefix+"APPEND_PATH="+last)
	}
	return env
}

// unpackSIF has Apptainer read the user's file inside the sandbox, never in the pilot.
func (l launcher) unpackSIF(ctx context.Context, box *cell) error {
	var complaint bytes.Buffer
	result, err := box.Run(ctx, sandbox.Command{
		Args:   []string{l.apptainer, "--silent", "build", "--sandbox", "--fix-perms", "tree", box.Image()},
		Env:    []string{"PATH=" + filepath.Dir(l.apptainer) + ":/usr/sbin:/usr/bin:/sbin:/bin"},
		Stdout: io.Discard,
		Stderr: writerFunc(func(p []byte) (int, error) { return complaint.Write(p[:min(len(p), 4096-complaint.Len())]) }),
	})
	switch {
	case err != nil || ctx.Err() != nil:
		return errors.Join(err, ctx.Err())
	case result.StartError != "":
		return errors.New(result.StartError)
	case result.ExitCode != 0:
		return blame("Apptainer cannot unpack the image: %s", strings.TrimSpace(complaint.String()))
	}
	return nil
}
