package userapi

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/split"
	"example.org/tess/internal/syntax/glob"
)

// maxListed bounds the memory of one listing. A longer list comes from the user in parts.
const maxListed = 2_000_000

// originListing is what one origin has of the paths asked for.
type originListing struct {
	files   []*api.File
	missing map[string]bool
	keep    func(path string) bool // nil keeps every file
}

// ListArchive implements api.DatasetsHandler.
func (svc *Service) ListArchive(ctx context.Context, req *api.ListArchiveRequest) (*api.ListArchiveResponse, error) {
	leave, err := svc.admission.enterLarge(ctx)
	if err != nil {
		return nil, err
	}
	defer leave()
	files, err := svc.listArchive(ctx, req.GetPaths())
	return &api.ListArchiveResponse{Files: files}, err
}

// listArchive asks every origin, and fails if one does not answer: a dataset must not silently lack its files.
func (svc *Service) listArchive(ctx context.Context, paths []string) (files []*api.File, err error) {
	for i, path := range paths {
		if paths[i], err = split.CleanPath(path); err != nil {
			return nil, err
		}
	}
	origins := svc.Directory().Servers(api.Role_ROLE_ORIGIN, "")
	if len(origins) == 0 {
		return nil, record.Refuse(record.ErrTooEarly, "the grid has no origin, and so no archive")
	}
	files, missing, err := svc.askOrigins(ctx, origins, paths, nil)
	if err != nil {
		return nil, err
	}
	// A name is a pattern only if no file has it, since files may have such characters too.
	byBase := map[string][]string{}
	for _, path := range missing {
		if !glob.IsPattern(path) {
			return nil, record.Refuse(record.ErrNotFound, "the archive has no %q; paths are relative to its root", path)
		}
		if err := glob.Check(path); err != nil {
			return nil, invalid("the archive has no %q, and as a pattern %v", path, err)
		}
		byBase[glob.Base(path)] = append(byBase[glob.Base(path)], path)
	}
	for _, base := range slices.Sorted(maps.Keys(byBase)) {
		matches, err := svc.matchArchive(ctx, origins, base, byBase[base])
		if err != nil {
			return nil, err
		}
		files = append(files, matches...)
		if len(files) > maxListed*len(origins) {
			return nil, tooManyListed()
		}
	}
	files, err = distinct(files)
	for _, f := range files {
		// What every origin has, one that joins later is presumed to have too.
		if len(f.GetOrigins()) == len(origins) {
			f.Origins = nil
		}
	}
	return files, err
}

// matchArchive lists the files under base that fit some patterns, or lie in a folder that does. Each must find one.
func (svc *Service) matchArchive(ctx context.Context, origins []*api.Node, base string, patterns []string) ([]*api.File, error) {
	files, _, err := svc.askOrigins(ctx, origins, []string{base}, func(path string) bool {
		return slices.ContainsFunc(patterns, func(pattern string) bool { return glob.Covers(pattern, path) })
	})
	for _, pattern := range patterns {
		if err == nil && !slices.ContainsFunc(files, func(f *api.File) bool { return glob.Covers(pattern, f.GetPath()) }) {
			return nil, record.Refuse(record.ErrNotFound, "nothing in the archive matches %q; paths are relative to its root", pattern)
		}
	}
	return files, err
}

// askOrigins returns each origin's files at or under some paths, and the paths that none has.
func (svc *Service) askOrigins(ctx context.Context, origins []*api.Node, paths []string, keep func(string) bool) (files []*api.File, missing []string, _ error) {
	listings := make([]originListing, len(origins))
	group, ctx := errgroup.WithContext(ctx)
	for i, origin := range origins {
		listings[i].keep = keep
		group.Go(func() error { return originError(origin, svc.listOrigin(ctx, origin, paths, &listings[i])) })
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	for _, path := range paths {
		if !slices.ContainsFunc(listings, func(l originListing) bool { return !l.missing[path] }) {
			missing = append(missing, path)
		}
	}
	for _, l := range listings {
		files = append(files, l.files...)
	}
	return files, missing, nil
}

func tooManyListed() error {
	return invalid("those paths hold more than %d files: add them from a list, with --from", maxListed)
}

func originError(origin *api.Node, err error) error {
	refusal, fromOrigin := errors.AsType[*connect.Error](err)
	if !fromOrigin {
		return err
	}
	switch refusal.Code() {
	case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeFailedPrecondition, connect.CodeUnimplemented:
		return invalid("%s", refusal.Message())
	default:
		return fmt.Errorf("the origin %s cannot list the archive: %s", origin.GetName(), refusal.Message())
	}
}

func (svc *Service) listOrigin(ctx context.Context, origin *api.Node, paths []string, l *originListing) error {
	stream, err := api.NewArchiveClient(svc.origins, "https://"+origin.GetAddress()).List(ctx, &api.ListRequest{Paths: paths, AllowMissing: true})
	if err != nil {
		return err
	}
	defer stream.Close()
	l.missing = map[string]bool{}
	for stream.Receive() {
		for _, path := range stream.Msg().GetMissing() {
			l.missing[path] = true
		}
		for _, f := range stream.Msg().GetFiles() {
			if l.keep != nil && !l.keep(f.GetPath()) {
				continue
			}
			l.files = append(l.files, &api.File{Path: f.GetPath(), Size: f.GetSize(), Adler32: f.Adler32, Origins: []string{origin.GetName()}, Stamps: f.GetStamps()})
		}
		if len(l.files) > maxListed {
			return tooManyListed()
		}
	}
	return stream.Err()
}
