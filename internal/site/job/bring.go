package job

import (
	"context"
	"path/filepath"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/site/sandbox"
)

func (a *Attempt) bringsSoftware() bool {
	return a.b.GetBundle() != nil || a.b.GetImage() != nil || a.b.GetSoftware() != nil
}

// bringSoftware gets the job's sent files, image and software onto this machine, and has its sandbox show the last two.
func (a *Attempt) bringSoftware(ctx context.Context, tenant *sandbox.Tenant) (err error) {
	if a.opts.Bringing != nil && a.bringsSoftware() {
		defer a.opts.Bringing()()
	}
	large := filetree.Limits{Bytes: api.MaxSoftwareBytes, Files: api.MaxSoftwareFiles}
	// A retry may add to what was sent.
	if a.bundle, err = a.bring(ctx, a.b.GetBundle(), use{name: "sent files", copied: true, limits: filetree.Limits{Bytes: 2 * api.MaxSendBytes, Files: 2 * api.MaxSendFiles}}); err != nil {
		return err
	}
	plain := *tenant
	unpack := func(ctx context.Context, it *item, dir string) error { return a.unpackImage(ctx, plain, it, dir) }
	unpacked, err := a.bring(ctx, a.b.GetImage(), use{name: "image", limits: large, transform: unpack})
	if err != nil {
		return err
	}
	if unpacked != nil {
		tenant.Image, a.image.root = unpacked.path, unpacked.path
	}
	software, err := a.bring(ctx, a.b.GetSoftware().GetTree(), use{name: "software", limits: large})
	if software == nil {
		return err
	}
	tenant.Software = map[string]string{a.b.GetSoftware().GetPath(): software.path}
	if at := a.b.GetSoftware().GetPythonPath(); at != "" {
		isPython := func(f filetree.File) bool { return f.Name == api.PythonFolder && f.Kind == filetree.Entry_KIND_FOLDER }
		if software.tree == nil || !slices.ContainsFunc(software.tree.Files, isPython) { // a link would show what it leads to on this machine
			return blame("the software lacks the Python that it names")
		}
		tenant.Software[at] = filepath.Join(software.path, api.PythonFolder)
	}
	return nil
}

// bring returns the item for in, which the attempt holds until its end, or nil if in is.
func (a *Attempt) bring(ctx context.Context, in *api.Input, u use) (*item, error) {
	if in == nil {
		return nil, nil
	}
	u.yields = a.b.GetYieldAfterS() > 0
	it, err := a.runner.store.bring(ctx, in, a.meter.software(), u)
	if err == nil {
		a.held = append(a.held, it)
	}
	return it, err
}
