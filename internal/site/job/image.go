package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/site/sandbox"
)

// CVMFSRoot is where jobs find repositories.
const CVMFSRoot = repositories

const errNoRepository = hostError("this machine cannot read a CVMFS repository")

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
			a.image.root = dir + "/" + rest
		}
	}
	if a.hasImage() {
		if err := a.image.checkEnv(); err != nil {
			return t, err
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
func (a *Attempt) unpackImage(ctx context.Context, t sandbox.Tenant, it *item, dir string) error {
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
	defer box.discard()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	diskFull := a.runner.disk.watch(ctx, box.Sandbox)
	if strings.HasSuffix(name, ".tar") {
		err = box.untar(file, "tree")
	} else {
		err = a.image.unpackSIF(ctx, box)
		time.Sleep(sandbox.SignalSkew) // its probation: every later job would get what it has left
	}
	switch a.runner.disk.look(box.Sandbox, true); {
	case diskFull():
		return errDiskFull
	case box.signalled():
		return errSignalled
	}
	if err := cmp.Or(check(), err); err != nil {
		return err
	}
	it.path = filepath.Join(dir, "image")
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

// inImage has Apptainer run the command, if the job has an image.
func (a *Attempt) inImage(cmd sandbox.Command) (sandbox.Command, error) {
	if !a.hasImage() {
		return cmd, nil
	}
	return unlessSilent(a, "the image at "+a.image.root, func() (sandbox.Command, error) { return a.image.wrap(a.box, cmd), nil }, nil)
}
