package inputs

import (
	"context"
	"io"
	"os"

	"example.org/tess/api"
	"example.org/tess/internal/data/rootfile"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/sandbox"
)

// mountedViews is the inputs of an untraced program. They are copies, and only their views lie in the FUSE mount, where the pilot sees each read.
// It answers those from the copies, so a view is checked with its copy, and costs neither room nor a fetch.
type mountedViews struct {
	*mounted
	copies *staged
}

func withCopies(ctx context.Context, m *mounted, cfg Config) mountedViews {
	cfg.Mounted = false
	return mountedViews{m, openStaged(ctx, cfg)}
}

func (in mountedViews) Check() error        { return in.copies.Check() }
func (in mountedViews) Unread() local.Items { return in.copies.Unread() }

func (in mountedViews) Await(ctx context.Context, box *sandbox.Sandbox, step int) error {
	if err := in.copies.Await(ctx, box, step); err != nil {
		return err
	}
	return in.mounted.Await(ctx, box, step)
}

func (in mountedViews) Show(ctx context.Context, i int, v *rootfile.View) error {
	in.source.copies.Store(in.files[i], in.copies.path(i))
	return in.mounted.Show(ctx, i, v)
}

func (in mountedViews) Name(i int) string {
	if in.viewed[i] {
		return in.mounted.Name(i)
	}
	return in.copies.Name(i)
}

func (in mountedViews) Close(linger func(end func())) {
	in.copies.Close(nil)
	in.mounted.Close(linger)
}

// fromCopies is fetch, but reads an input's copy for as long as the sandbox has that. A program that stays up may read on after its last step.
func (s *viewing) fromCopies(fetch local.Fetch) local.Fetch {
	return func(ctx context.Context, w io.Writer, in *api.Input, offset, length int64) error {
		found, _ := s.copies.Load(in)
		path, copied := found.(string)
		if !copied {
			return fetch(ctx, w, in, offset, length)
		}
		f, err := os.Open(path)
		if err != nil {
			return fetch(ctx, w, in, offset, length)
		}
		defer f.Close()
		_, err = io.CopyN(w, io.NewSectionReader(f, offset, length), length)
		return err
	}
}
