package job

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
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/site/sandbox"
)

// CVMFSRoot is where jobs find repositories.
const CVMFSRoot = "/cvmfs/"

var errNoRepository = errors.New("this machine cannot read a CVMFS repository")

// CheckRepository says whether the CVMFS repository in dir can be read. Looking inside has an automounter bring it.
// An empty folder is only the mount point.
func CheckRepository(dir string) error {
	f, err := os.Open(dir + "/.")
	if err == nil {
		defer f.Close()
		_, err = f.Readdirnames(1)
	}
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%s is empty, so nothing is mounted there", dir)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errNoRepository, err)
	}
	return nil
}

// tenant says what the attempt's sandbox must show, apart from its image.
func (a *Attempt) tenant() (sandbox.Tenant, error) {
	t := sandbox.Tenant{User: a.b.GetUser(), Mounts: map[string]string{}}
	for _, tag := range a.b.GetNeeds().GetTags() {
		repo, wanted := strings.CutPrefix(tag, api.CVMFSTag)
		if !wanted {
			continue
		}
		dir, offered := a.runner.cfg.CVMFS[repo]
		if !offered {
			return t, fmt.Errorf("this machine does not offer CVMFS repository %s", repo)
		}
		if _, err := unlessSilent(a, dir, func() (string, error) { return dir, CheckRepository(dir) }, nil); err != nil {
			return t, err
		}
		t.Mounts[CVMFSRoot+repo] = dir
		if rest, ok := strings.CutPrefix(a.b.GetProgram().GetImagePath(), CVMFSRoot+repo+"/"); ok {
			a.imageRoot = dir + "/" + rest
		}
	}
	if a.hasImage() {
		software := maps.Clone(a.b.GetSoftware().GetEnv())
		maps.DeleteFunc(software, func(name, _ string) bool { return isShellFunction(name) })
		if err := cmp.Or(api.CheckImageEnv(a.b.GetProgram().GetEnv()), api.CheckImageEnv(software)); err != nil {
			return t, blame("%v", err)
		}
		if a.runner.cfg.Apptainer == "" {
			return t, errors.New("this machine has no Apptainer, which --image needs")
		}
		files, err := unlessSilent(a, "Apptainer's folders, or its account's home", func() ([]string, error) {
			return apptainerFiles(a.runner.cfg.Apptainer, homes()), nil
		}, nil)
		if err != nil {
			return t, err
		}
		for _, path := range files {
			t.Mounts[path] = path
		}
	}
	return t, nil
}

func (a *Attempt) hasImage() bool {
	return a.b.GetImage() != nil || a.b.GetProgram().GetImagePath() != ""
}

// unpackImage replaces an image's file by its tree, once for all the jobs that
// use it here. A tree needs neither FUSE nor unpacking at each start.
func (a *Attempt) unpackImage(ctx context.Context, t sandbox.Tenant, it *item) error {
	name, file := a.b.GetImage().GetFile().GetPath(), it.path
	check := func() error { return intact(it.stamp) }
	if tree := it.tree; tree != nil && name != "image.sif"+filetree.Suffix {
		return nil // a root directory, which is unpacked already
	} else if tree != nil {
		if len(tree.Files) != 1 || tree.Files[0].Size == 0 {
			return blame("the image is not one file")
		}
		file, check = filepath.Join(tree.Dir, tree.Files[0].Name), func() error { return tree.Check(tree.Files[0]) }
	}
	t.Image = file
	box, err := a.buildBox(t)
	if err != nil {
		return err
	}
	defer a.runner.cfg.Sandboxes.Discard(box)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	diskFull, signalled := a.runner.disk.watch(ctx, box), box.WatchSignals()
	if strings.HasSuffix(name, ".tar") {
		err = untarImage(box, file)
	} else {
		err = a.unpackSIF(ctx, box)
		time.Sleep(sandbox.SignalSkew) // its probation: every later job would get what it has left
	}
	switch a.runner.disk.look(box, true); {
	case diskFull():
		return errDiskFull
	case signalled():
		return errSignalled
	}
	if err := cmp.Or(check(), err); err != nil {
		return err
	}
	it.path = filepath.Join(it.dir, "image")
	if it.size, err = box.DiskUsed(); err != nil {
		return blame("in the image, %v", err)
	}
	if err := os.Remove(file); err != nil {
		return err
	}
	tree := filepath.Join(box.Work(), "tree")
	if info, err := os.Lstat(tree); err != nil || !info.IsDir() {
		return blame("the image does not unpack to a folder")
	}
	return os.Rename(tree, it.path)
}

func untarImage(box *sandbox.Sandbox, file string) error {
	work, err := openWork(box)
	if err != nil {
		return err
	}
	defer work.Close()
	if err := work.mkdirs("tree"); err != nil {
		return err
	}
	tree, err := work.OpenRoot("tree")
	if err != nil {
		return err
	}
	defer tree.Close()
	_, err = workdir{tree, box}.unpack(file)
	return err
}

// unpackSIF has Apptainer read the user's file inside the sandbox, never in the pilot.
func (a *Attempt) unpackSIF(ctx context.Context, box *sandbox.Sandbox) error {
	var complaint bytes.Buffer
	result, err := box.Run(ctx, sandbox.Command{
		Args:   []string{a.runner.cfg.Apptainer, "--silent", "build", "--sandbox", "--fix-perms", "tree", box.Image()},
		Env:    []string{"PATH=" + filepath.Dir(a.runner.cfg.Apptainer) + ":/usr/sbin:/usr/bin:/sbin:/bin"},
		Stdout: writerFunc(func(p []byte) (int, error) { return len(p), nil }),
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

// inImage has Apptainer run the command, if the job has an image. Apptainer
// passes on the environment, signals and the exit code.
func (a *Attempt) inImage(cmd sandbox.Command) (sandbox.Command, error) {
	if !a.hasImage() {
		return cmd, nil
	}
	return unlessSilent(a, "the image at "+a.imageRoot, func() (sandbox.Command, error) { return a.byApptainer(cmd), nil }, nil)
}

func (a *Attempt) byApptainer(cmd sandbox.Command) sandbox.Command {
	image := a.b.GetProgram().GetImagePath()
	if image == "" {
		image = a.box.Image()
	}
	args := []string{a.runner.cfg.Apptainer, "--silent", "exec", "--userns", "--no-eval", "--home", a.box.Home(), "--pwd", a.box.Inside(a.box.Work())}
	// By itself Apptainer binds the temporary folders only if the image has them.
	temporary := slices.DeleteFunc([]string{"/tmp", "/var/tmp"}, func(path string) bool { return missing(path) || !isVacant(a.imageRoot, path) })
	for _, path := range append(temporary, a.binds(a.box.Shown())...) {
		args = append(args, "--bind", path)
	}
	cmd.Env = append(slices.Clone(cmd.Env), a.imageEnv(cmd)...)
	cmd.Args, cmd.Contained = slices.Concat(args, []string{image}, cmd.Args), true
	return cmd
}

// binds picks what a program in an image gets of the paths that its sandbox shows, of which the first is the job's own.
// What the task asked for takes the place of the image's files. What the machine adds never does.
func (a *Attempt) binds(shown []string) []string {
	software := a.b.GetSoftware()
	return slices.DeleteFunc(slices.Clone(shown), func(path string) bool {
		asked := path == shown[0] || strings.HasPrefix(path, CVMFSRoot) || path == software.GetPath() || path == software.GetPythonPath()
		return !asked && !isVacant(a.imageRoot, path)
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
func (a *Attempt) imageEnv(cmd sandbox.Command) (env []string) {
	const prefix = "APPTAINERENV_"
	var search string
	env = []string{prefix + "TMPDIR=" + a.box.Temp()}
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
	if len(cmd.Args) > 0 && !strings.Contains(cmd.Args[0], "/") && a.sent.has(cmd.Args[0]) {
		last = a.box.Inside(a.box.Work())
	}
	if _, own := a.b.GetProgram().GetEnv()["PATH"]; own {
		if last != "" {
			search += ":" + last
		}
		return append(env, prefix+"PATH="+search)
	}
	if software := a.b.GetSoftware(); software != nil {
		env = append(env, prefix+"PREPEND_PATH="+softwarePath(software))
	}
	if last != "" {
		env = append(env, prefix+"APPEND_PATH="+last)
	}
	return env
}
