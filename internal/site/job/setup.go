package job

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/image"
	"example.org/tess/internal/site/job/inputs"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/workdir"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
)

// setup is all that an attempt's programs need besides their data: sent files, software, an image, and sandboxes that show them.
type setup struct {
	runner *Runner
	b      *api.Binding
	notice Notice
	source stream.Source

	tenant   sandbox.Tenant // what a sandbox must show
	image    image.Launcher
	bundle   *local.Item // what was sent, if anything
	software *local.Item // if it is a tree
	held     local.Items // to release at the end
}

// findFolders notes what a sandbox must show of the machine's own folders.
func (s *setup) findFolders() error {
	s.tenant = sandbox.Tenant{User: s.b.GetUser(), Mounts: map[string]string{}}
	copies := s.b.GetProgram().StreamsUnasked() && s.b.GetId().GetAttempt() > 1 && s.b.GetId().GetHandout() == 0 // the first may have been held up, and so might this
	mounts := s.b.GetProgram().StreamsFiles() && !copies || inputs.WantsMount(s.b.GetProgram(), s.runner.cfg.Sandboxes.Tracing() == nil)
	s.tenant.Fuse = mounts && len(s.b.GetInputs()) > 0 && s.runner.cfg.Sandboxes.Fuse() == nil
	for _, tag := range s.b.GetNeeds().GetTags() {
		repo, wanted := strings.CutPrefix(tag, api.CVMFSTag)
		if !wanted {
			continue
		}
		dir, offered := s.runner.cfg.CVMFS[repo]
		if !offered {
			return fmt.Errorf("this machine does not offer CVMFS repository %s", repo)
		}
		if _, err := unlessSilent(s, dir, func() (string, error) { return dir, CheckRepository(dir) }, nil); err != nil {
			return err
		}
		s.tenant.Mounts[CVMFSRoot+repo] = dir
		if rest, ok := strings.CutPrefix(s.b.GetProgram().GetImagePath(), CVMFSRoot+repo+"/"); ok {
			s.image.Root = dir + "/" + rest
		}
	}
	if s.hasImage() {
		if err := s.image.CheckEnv(); err != nil {
			return err
		}
		if s.runner.cfg.Apptainer == "" {
			return errors.New("this machine has no Apptainer, which --image needs")
		}
		files, err := unlessSilent(s, "Apptainer's folders, or its account's home", func() ([]string, error) {
			return image.Files(s.runner.cfg.Apptainer, image.Homes()), nil
		}, nil)
		if err != nil {
			return err
		}
		for _, path := range files {
			s.tenant.Mounts[path] = path
		}
	}
	return nil
}

func (s *setup) bringsSoftware() bool {
	return s.b.GetBundle() != nil || s.b.GetImage() != nil || s.b.GetSoftware() != nil
}

// bringSoftware gets the job's sent files, image and software onto this machine, and has its sandbox show the last two.
func (s *setup) bringSoftware(ctx context.Context) (err error) {
	large := filetree.Limits{Bytes: api.MaxSoftwareBytes, Files: api.MaxSoftwareFiles}
	// A retry may add to what was sent.
	if s.bundle, err = s.bring(ctx, s.b.GetBundle(), local.Use{Name: "sent files", Copied: true, Limits: filetree.Limits{Bytes: 2 * api.MaxSendBytes, Files: 2 * api.MaxSendFiles}}); err != nil {
		return err
	}
	plain := s.tenant
	unpack := func(ctx context.Context, it *local.Item, dir string) error { return s.unpackImage(ctx, plain, it, dir) }
	unpacked, err := s.bring(ctx, s.b.GetImage(), local.Use{Name: "image", Limits: large, Transform: unpack})
	if err != nil {
		return err
	}
	if unpacked != nil {
		s.tenant.Image, s.image.Root = unpacked.Path, unpacked.Path
	}
	software, err := s.bring(ctx, s.b.GetSoftware().GetTree(), local.Use{Name: "software", Limits: large})
	if software == nil {
		return err
	}
	if software.Tree != nil {
		s.software = software
	}
	s.tenant.Software = map[string]string{s.b.GetSoftware().GetPath(): software.Path}
	if at := s.b.GetSoftware().GetOtherPath(); at != "" {
		s.tenant.Software[at] = software.Path
	}
	if at := s.b.GetSoftware().GetPythonPath(); at != "" {
		isPython := func(f filetree.File) bool { return f.Name == api.PythonFolder && f.Kind == filetree.Entry_KIND_FOLDER }
		if software.Tree == nil || !slices.ContainsFunc(software.Tree.Files, isPython) { // a link would show what it leads to on this machine
			return fault.Blame("the software lacks the Python that it names")
		}
		s.tenant.Software[at] = filepath.Join(software.Path, api.PythonFolder)
	}
	return nil
}

// bring returns the item for in, which the attempt holds until its end, or nil if in is.
func (s *setup) bring(ctx context.Context, in *api.Input, u local.Use) (*local.Item, error) {
	if in == nil {
		return nil, nil
	}
	u.Yields = s.b.GetYieldAfterS() > 0
	it, err := s.runner.store.Bring(ctx, in, s.source, u)
	if err == nil {
		s.held = append(s.held, it)
	}
	return it, err
}

// buildBox returns a sandbox that is ready to run programs.
func (s *setup) buildBox(t sandbox.Tenant) (*workdir.Box, error) {
	folders := slices.Concat([]string{"each --mount"}, slices.Sorted(maps.Values(t.Mounts)), slices.Sorted(maps.Keys(t.Software)))
	return unlessSilent(s, "a sandbox that shows "+strings.Join(folders, ", "), func() (*workdir.Box, error) { return s.runner.boxes.Acquire(t) }, (*workdir.Box).Discard)
}
