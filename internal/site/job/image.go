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

	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/image"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/workdir"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/trace"
)

// CVMFSRoot is where jobs find repositories.
const CVMFSRoot = image.Repositories

const errNoRepository = fault.Host("this machine cannot read a CVMFS repository")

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

func (s *setup) hasImage() bool {
	return s.b.GetImage() != nil || s.b.GetProgram().GetImagePath() != ""
}

// unpackImage replaces an image's file by its tree, once for all the jobs that
// use it here. A tree needs neither FUSE nor unpacking at each start.
func (s *setup) unpackImage(ctx context.Context, t sandbox.Tenant, it *local.Item, dir string) error {
	name, original := s.b.GetImage().GetFile().GetPath(), it.Stamp
	if tree := it.Tree; tree != nil && name != "image.sif"+filetree.Suffix {
		return nil // a root directory, which is unpacked already
	} else if tree != nil {
		if len(tree.Files) != 1 || tree.Files[0].Size == 0 {
			return fault.Blame("the image is not one file")
		}
		original = local.StampIn(tree, tree.Files[0])
	}
	file := original.Path
	t.Image = file
	box, err := s.buildBox(t)
	if err != nil {
		return err
	}
	defer box.Discard()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	disk := s.runner.disk.watch(ctx, box)
	if strings.HasSuffix(name, ".tar") {
		err = box.Untar(original, "tree")
	} else {
		err = s.image.UnpackSIF(ctx, box)
		time.Sleep(skewOf(box)) // its probation: every later job would get what it has left
	}
	disk.lookAgain(err != nil)
	if err := cmp.Or(disk.failure(), signalled(box, trace.Signalled), local.Reread(original), err); err != nil {
		return err
	}
	it.Path = filepath.Join(dir, "image")
	if it.Size, err = box.DiskUsed(); err != nil {
		return fault.Blame("in the image, %v", err)
	}
	if err := os.Remove(file); err != nil {
		return err
	}
	tree := filepath.Join(box.Work(), "tree")
	if info, err := os.Lstat(tree); err != nil || !info.IsDir() {
		return fault.Blame("the image does not unpack to a folder")
	}
	return os.Rename(tree, it.Path)
}

// inImage has Apptainer run the command, if the job has an image.
func (s *setup) inImage(box *workdir.Box, cmd sandbox.Command) (sandbox.Command, error) {
	if !s.hasImage() {
		return cmd, nil
	}
	return unlessSilent(s, "the image at "+s.image.Root, func() (sandbox.Command, error) { return s.image.Wrap(box, cmd) }, nil)
}
