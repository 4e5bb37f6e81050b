package origin

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/data/origin/archive"
)

func stamps(origin string, e archive.Entry) map[string]uint64 {
	if e.Stamp == 0 {
		return nil
	}
	stamps := map[string]uint64{origin: e.Stamp}
	if e.Mark != 0 {
		stamps[origin+api.MarkSuffix] = e.Mark
	}
	if e.Weak {
		stamps[origin+api.WeakSuffix] = 1
	}
	return stamps
}

// List implements api.ArchiveHandler.
func (s *server) List(ctx context.Context, req *api.ListRequest, stream *connect.ServerStream[api.ListResponse]) error {
	const pageSize = 4096
	page := &api.ListResponse{}
	found := func(e archive.Entry) error {
		if e.EmptyOn != "" {
			page.EmptyParts = append(page.EmptyParts, &api.EmptyPart{Path: e.Path, Server: e.EmptyOn, Ordinary: e.Ordinary})
		} else if e.EmptyFolder {
			page.EmptyFolders = append(page.EmptyFolders, e.Path)
		} else {
			page.Files = append(page.Files, &api.File{Path: e.Path, Size: e.Size, Stamps: stamps(s.Name, e)})
			page.Inodes, page.Linked = append(page.Inodes, e.Inode), append(page.Linked, e.Linked)
		}
		if len(page.Files)+len(page.EmptyFolders)+len(page.EmptyParts) < pageSize {
			return nil
		}
		defer page.Reset()
		return stream.Send(page)
	}
	for _, typed := range req.GetPaths() {
		path, err := archive.Clean(typed)
		if err == nil {
			err = s.archive.List(ctx, path, found)
		}
		switch {
		case errors.Is(err, archive.ErrUnproven) && req.GetAllowMissing():
			page.Missing = append(page.Missing, typed)
			page.Unproven = append(page.Unproven, &api.Unproven{Path: typed, Cause: err.Error()})
		case errors.Is(err, archive.ErrMissing) && req.GetAllowMissing():
			page.Missing = append(page.Missing, typed)
		case errors.Is(err, archive.ErrMissing):
			return connect.NewError(connect.CodeNotFound, err)
		case errors.Is(err, archive.ErrInvalid):
			return connect.NewError(connect.CodeInvalidArgument, err)
		case err != nil:
			return connect.NewError(connect.CodeUnavailable, err)
		}
	}
	return stream.Send(page)
}
