package inputs

import (
	"context"
	"os"
	"path/filepath"

	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
)

// mounted shows inputs as files, and fetches only what is read. Each one's folder is a link into the sandbox's FUSE mount.
type mounted struct {
	*streamed
	paths

	from, to int // the inputs that have links
	hide     []func()
}

func (in *mounted) Disk() int64       { return in.bytes() }
func (in *mounted) Name(i int) string { return in.name(i) }

func (in *mounted) Await(_ context.Context, box *sandbox.Sandbox, step int) error {
	in.box = box
	mount, err := sandbox.ServeFuse(box, func(device *os.File) (*stream.Mount, error) { return stream.NewMount(device, box.Pending) })
	if err != nil {
		return err
	}
	from, to := in.Plan.Inputs(step)
	for ; in.from < min(from, in.to); in.from++ {
		if err := os.Remove(filepath.Dir(in.path(in.from))); err != nil {
			return err
		}
	}
	for in.from, in.to = from, max(in.to, from); in.to < to; in.to++ {
		folder, hide := mount.Show(in.session, in.to)
		in.hide = append(in.hide, hide)
		if err := os.Symlink(filepath.Join(sandbox.FuseFromInputs, folder), filepath.Dir(in.path(in.to))); err != nil {
			return err
		}
	}
	in.session.Expect(from, to)
	return nil
}

func (in *mounted) Close(linger func(end func())) {
	in.close(linger, func() {
		for _, hide := range in.hide {
			hide()
		}
	})
}
