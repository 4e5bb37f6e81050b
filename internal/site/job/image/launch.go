// Package image has Apptainer unpack a job's image and run programs in it.
package image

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
	"example.org/tess/internal/site/gpu"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/plan"
	"example.org/tess/internal/site/job/workdir"
	"example.org/tess/internal/site/sandbox"
)

// Repositories is where jobs find those of CVMFS.
const Repositories = "/cvmfs/"

// lentLibraries is the folder that Apptainer adds to an image's or a task's LD_LIBRARY_PATH.
const lentLibraries = "/.singularity.d/libs"

// prefix marks a variable for Apptainer to set in the image.
const prefix = "APPTAINERENV_"

// A Launcher has Apptainer run a job's programs in its image.
type Launcher struct {
	Apptainer string // the program's full path
	Binding   *api.Binding
	Root      string // where this machine has the image
}

// CheckEnv blames the task for a variable that Apptainer would drop.
func (l Launcher) CheckEnv() error {
	software := maps.Clone(l.Binding.GetSoftware().GetEnv())
	maps.DeleteFunc(software, func(name, _ string) bool { return isShellFunction(name) })
	if err := cmp.Or(api.CheckImageEnv(l.Binding.GetProgram().GetEnv()), api.CheckImageEnv(software)); err != nil {
		return fault.Blame("%v", err)
	}
	return nil
}

// Wrap returns the command that runs cmd in the image. Apptainer passes on the environment, signals and the exit code.
func (l Launcher) Wrap(box *workdir.Box, cmd sandbox.Command) (sandbox.Command, error) {
	image := l.Binding.GetProgram().GetImagePath()
	if image == "" {
		image = box.Image()
	}
	args := []string{l.Apptainer, "--silent", "exec", "--userns", "--no-eval", "--home", box.Home(), "--pwd", box.Inside(box.Work())}
	// By itself Apptainer binds the temporary folders only if the image has them.
	temporary := slices.DeleteFunc([]string{"/tmp", "/var/tmp"}, func(path string) bool { return missing(path) || !isVacant(l.Root, path) })
	for _, path := range append(temporary, l.binds(box.Shown())...) {
		if name, ok := strings.CutPrefix(path, gpu.Libraries+"/"); ok {
			path += ":" + lentLibraries + "/" + name
		}
		args = append(args, "--bind", path)
	}
	if l.Binding.GetNeeds().WantsGPUs() && isVacant(l.Root, scriptFolder+"/"+baseScript) { // a plain tree sets no variables
		cmd.Env = append([]string{"LD_LIBRARY_PATH=" + lentLibraries}, cmd.Env...)
	}
	env := l.imageEnv(box, cmd)
	scripts, err := l.completeScripts(box, env)
	if err != nil {
		return cmd, err
	} else if scripts != "" {
		args = append(args, "--bind", box.Inside(scripts)+":"+scriptFolder)
	}
	cmd.Env = slices.Concat(cmd.Env, env)
	cmd.Args, cmd.Contained = slices.Concat(args, []string{image}, cmd.Args), true
	return cmd, nil
}

// binds picks what a program in an image gets of the paths that its sandbox shows, of which the first is the job's own.
// What the task asked for takes the place of the image's files. What the machine adds never does.
func (l Launcher) binds(shown []string) []string {
	software := l.Binding.GetSoftware()
	return slices.DeleteFunc(slices.Clone(shown), func(path string) bool {
		asked := path == shown[0] || strings.HasPrefix(path, Repositories) || strings.HasPrefix(path, gpu.Driver+"/") ||
			path == software.GetPath() || path == software.GetPythonPath() || path == software.GetOtherPath()
		return !asked && !isVacant(l.Root, path)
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
func (l Launcher) imageEnv(box *workdir.Box, cmd sandbox.Command) (env []string) {
	var search string
	env = []string{prefix + "TMPDIR=" + box.Temp()}
	for _, setting := range cmd.Env {
		if name, value, _ := strings.Cut(setting, "="); name == "PATH" {
			search = value
		} else if value == "" && slices.Contains(plan.ThreadVariables(), name) {
			env = slices.DeleteFunc(env, func(earlier string) bool { return strings.HasPrefix(earlier, prefix+setting) })
		} else if !isShellFunction(setting) {
			env = append(env, prefix+setting)
		}
	}
	var last string // a program is looked up among the files sent, too
	if len(cmd.Args) > 0 && !strings.Contains(cmd.Args[0], "/") && box.Sent.Has(cmd.Args[0]) {
		last = box.Inside(box.Work())
	}
	if _, own := l.Binding.GetProgram().GetEnv()["PATH"]; own {
		if last != "" {
			search += ":" + last
		}
		return append(env, prefix+"PATH="+search)
	}
	if software := l.Binding.GetSoftware(); software != nil {
		env = append(env, prefix+"PREPEND_PATH="+plan.SoftwarePath(software))
	}
	if last != "" {
		env = append(env, prefix+"APPEND_PATH="+last)
	}
	return env
}

// UnpackSIF has Apptainer read the user's file inside the sandbox, never in the pilot.
func (l Launcher) UnpackSIF(ctx context.Context, box *workdir.Box) error {
	var complaint bytes.Buffer
	result, err := box.Run(ctx, sandbox.Command{
		Args:   []string{l.Apptainer, "--silent", "build", "--sandbox", "--fix-perms", "tree", box.Image()},
		Env:    []string{"PATH=" + filepath.Dir(l.Apptainer) + ":/usr/sbin:/usr/bin:/sbin:/bin"},
		Stdout: io.Discard,
		Stderr: local.WriterFunc(func(p []byte) (int, error) { return complaint.Write(p[:min(len(p), 4096-complaint.Len())]) }),
	})
	switch {
	case err != nil || ctx.Err() != nil:
		return errors.Join(err, ctx.Err())
	case result.StartError != "":
		return errors.New(result.StartError)
	case result.ExitCode != 0:
		return fault.Blame("Apptainer cannot unpack the image: %s", strings.TrimSpace(complaint.String()))
	}
	return nil
}
