package binding

import (
	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// brought is what all of a task's jobs bring to a machine.
type brought struct {
	bundle, image *api.Input
	software      *api.Shown
}

func (b *Builder) brings(info *queue.Info) (all brought, err error) {
	if all, known := b.brought[info]; known {
		return all, nil
	}
	spec := info.GetSpec()
	if all.bundle, err = b.tree(info.GetBundle(), spec.GetBundle()); err != nil {
		return all, err
	}
	if all.image, err = b.tree(info.GetImage(), spec.GetImage()); err != nil {
		return all, err
	}
	if spec.GetSoftware() != "" {
		s, err := queue.FindSoftware(b.r, spec.GetSoftware())
		if err != nil {
			return all, err
		}
		all.software = &api.Shown{Path: s.GetInfo().GetPath(), Env: s.GetInfo().GetEnv(), PythonPath: s.GetInfo().GetPythonPath(), OtherPath: s.GetInfo().GetOtherPath()}
		if all.software.Tree, err = b.tree(s.GetIndex(), s.GetTree()); err != nil {
			return all, err
		}
	}
	b.brought[info] = all
	return all, nil
}

// tree is input for the one member of an upload, with the packs that the upload lists.
func (b *Builder) tree(id uint64, u *api.Upload) (*api.Input, error) {
	in, err := b.input(id)
	if in == nil {
		return nil, err
	}
	if in.GetCapability() == "" {
		b.batch.Flush()
	}
	tree := &api.Input{File: in.GetFile(), Capability: in.GetCapability()}
	for _, object := range u.GetPacks() {
		_, data, err := queue.ReadPack(b.r, object)
		if err != nil {
			return nil, err
		}
		pack, err := b.input(data)
		if err != nil {
			return nil, err
		}
		tree.Packs = append(tree.Packs, pack)
	}
	return tree, nil
}
