package inputs

import (
	"context"
	"os"
	"path/filepath"

	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/stream"
)

// mounted shows inputs as files in the sandbox's FUSE mount, and fetches only what is read.
type mounted struct {
	*streamed
	paths

	mount    *stream.Mount // nil until a step is awaited
	from, to int           // the inputs that it shows
}

func (in *mounted) Disk() int64       { return in.bytes() }
func (in *mounted) Name(i int) string { return in.name(i) }

func (in *mounted) folder(i int) string { return filepath.Base(filepath.Dir(in.path(i))) }

func (in *mounted) Await(ctx context.Context, box *sandbox.Sandbox, step int) (err error) {
	in.box = box
	in.mount, err = sandbox.ServeFuse(box, func(device *os.File) (*stream.Mount, error) { return stream.NewMount(device, box.Pending) })
	if err != nil {
		return err
	}
	from, to := in.readBy(step)
	in.hideUpTo(from)
	for in.from, in.to = from, max(in.to, from); in.to < to; in.to++ {
		in.mount.Show(in.folder(in.to), in.session, in.to)
	}
	in.session.Expect(from, to)
	return in.streamed.Await(ctx, box, step)
}

func (in *mounted) Show(ctx context.Context, i int, v *rootfile.View) error {
	if in.viewed[i] == (v != nil) {
		return nil
	}
	in.mount.Hide(in.folder(i))
	in.showView(i, v != nil)
	err := in.streamed.Show(ctx, i, v)
	in.mount.Show(in.folder(i), in.session, i)
	in.session.Expect(in.from, in.to)
	return err
}

func (in *mounted) hideUpTo(end int) {
	for ; in.from < min(end, in.to); in.from++ {
		in.mount.Hide(in.folder(in.from))
	}
}

func (in *mounted) Close(linger func(end func())) {
	in.hideUpTo(in.to)
	in.streamed.Close(linger)
}
