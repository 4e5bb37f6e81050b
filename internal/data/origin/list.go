package origin

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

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
	for server, number := range e.Numbers {
		if number != 0 {
			stamps[strings.TrimSuffix(origin+api.InodeSuffix+"/"+server, "/")] = number
		}
	}
	if e.Weak {
		stamps[origin+api.WeakSuffix] = 1
	}
	return stamps
}

const (
	listPage = 4096
	// listedAtOnce is how many of a request's paths are looked for together: a cluster takes seconds to say that it lacks one.
	listedAtOnce = 16
	// progressEvery is how often a listing that gets on sends a page, however short, so that the leader keeps waiting.
	progressEvery = time.Second
)

// pager gathers the answers to one ListRequest.
type pager struct {
	mu   sync.Mutex
	page api.ListResponse
	send func(*api.ListResponse) error
	sent time.Time
}

func (p *pager) add(fill func(*api.ListResponse)) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	fill(&p.page)
	if len(p.page.GetFiles())+len(p.page.GetEmptyFolders())+len(p.page.GetEmptyParts()) < listPage && time.Since(p.sent) < progressEvery {
		return nil
	}
	defer p.page.Reset()
	p.sent = time.Now()
	return p.send(&p.page)
}

// List implements api.ArchiveHandler.
func (s *server) List(ctx context.Context, req *api.ListRequest, stream *connect.ServerStream[api.ListResponse]) error {
	p := &pager{send: stream.Send, sent: time.Now()}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listedAtOnce)
	for _, typed := range req.GetPaths() {
		group.Go(func() error { return s.listPath(ctx, typed, req, p) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return stream.Send(&p.page)
}

func (s *server) listPath(ctx context.Context, typed string, req *api.ListRequest, p *pager) error {
	path, err := archive.Clean(typed)
	if err = cmp.Or(err, ctx.Err()); err == nil {
		err = s.archive.List(ctx, path, func(e archive.Entry) error {
			return p.add(func(page *api.ListResponse) { addEntry(page, s.Name, e) })
		})
	}
	refused := errors.Is(err, archive.ErrInvalid) || errors.Is(err, archive.Closed{Path: path}) // a closed folder below it would leave the listing short
	switch unproven := errors.Is(err, archive.ErrUnproven); {
	case req.GetAllowMissing() && (unproven || errors.Is(err, archive.ErrMissing)):
		return p.add(func(page *api.ListResponse) {
			page.Missing = append(page.Missing, typed)
			if unproven {
				page.Unproven = append(page.Unproven, &api.Unproven{Path: typed, Cause: err.Error()})
			} else if lacks, ok := errors.AsType[archive.NoFolder](err); ok {
				proto.Merge(page, &api.ListResponse{NoFolder: map[string]string{typed: lacks.Folder}})
			}
		})
	case errors.Is(err, archive.ErrMissing):
		return connect.NewError(connect.CodeNotFound, err)
	case refused && req.GetAllowRefused():
		return p.add(func(page *api.ListResponse) {
			proto.Merge(page, &api.ListResponse{Refused: map[string]string{typed: err.Error()}})
		})
	case errors.Is(err, archive.ErrInvalid):
		return connect.NewError(connect.CodeInvalidArgument, err)
	case err != nil:
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return nil
}

func addEntry(page *api.ListResponse, origin string, e archive.Entry) {
	switch {
	case e.EmptyOn != "":
		page.EmptyParts = append(page.EmptyParts, &api.EmptyPart{Path: e.Path, Server: e.EmptyOn, Ordinary: e.Ordinary})
	case e.EmptyFolder:
		page.EmptyFolders = append(page.EmptyFolders, e.Path)
	default:
		for _, inode := range e.OtherInodes {
			page.OtherCopies = append(page.OtherCopies, &api.OtherCopy{File: uint32(len(page.GetFiles())), Inode: inode})
		}
		page.Files = append(page.Files, &api.File{Path: e.Path, Size: e.Size, Stamps: stamps(origin, e)})
		page.Inodes, page.Linked = append(page.Inodes, e.Inode), append(page.Linked, e.Linked)
	}
}
