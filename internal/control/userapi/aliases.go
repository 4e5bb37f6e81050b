package userapi

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.org/tess/api"
	"example.org/tess/internal/control/split"
	"example.org/tess/internal/platform/liveness"
)

// mostAliasPaths bounds the memory of one request.
const mostAliasPaths = 100_000

// FindAliases implements api.DatasetsHandler.
func (svc *Service) FindAliases(ctx context.Context, req *api.FindAliasesRequest) (*api.FindAliasesResponse, error) {
	if len(req.GetPaths()) > mostAliasPaths {
		return nil, invalid("at most %d paths can be compared at once", mostAliasPaths)
	}
	spellings := map[string][]string{}
	for _, typed := range req.GetPaths() {
		path, err := split.CleanPath(typed)
		if err != nil {
			return nil, err
		}
		spellings[path] = append(spellings[path], typed)
	}
	resp := &api.FindAliasesResponse{Unanswered: true}
	var listed []listedFile
	svc.lookUp(ctx, slices.Sorted(maps.Keys(spellings)), func(_ string, l originListing) {
		listed, resp.Unanswered = append(listed, l.files...), resp.GetUnanswered() && len(l.files)+len(l.missing) == 0
	})
	aliases := pathsOf(listed)
	kept, err := svc.withoutAliases(ctx, listed)
	for _, f := range kept {
		delete(aliases, f.GetPath())
	}
	for _, path := range slices.Sorted(maps.Keys(aliases)) {
		resp.Aliases = append(resp.Aliases, spellings[path]...)
	}
	return resp, errors.Join(err, ctx.Err())
}

// lookUp asks every origin for the files of some names, and calls told with each part of an answer, one at a time.
// It does without an origin that fails, or that finishes no part for proofPatience.
func (svc *Service) lookUp(ctx context.Context, paths []string, told func(origin string, l originListing)) {
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, origin := range svc.Directory().Servers(api.Role_ROLE_ORIGIN, "") {
		all.Go(func() {
			ctx, cancel := context.WithCancelCause(ctx)
			defer cancel(nil)
			watchdog := liveness.Watch(cancel, liveness.Limit{After: proofPatience, Err: liveness.ErrSilent})
			defer watchdog.Stop()
			var turns errgroup.Group
			turns.SetLimit(proofTurns)
			for run := range slices.Chunk(paths, proofRun) {
				turns.Go(func() error {
					l, err := svc.listOrigin(ctx, origin, run, func(path string) bool { return slices.Contains(run, path) })
					if err == nil {
						watchdog.Heard()
					}
					mu.Lock()
					defer mu.Unlock()
					told(origin.GetName(), l)
					return err
				})
			}
			if err := turns.Wait(); err != nil {
				svc.Node.Log.Warn("an origin did not say what it has of a list's files", "origin", origin.GetName(), "error", err)
			}
		})
	}
	all.Wait()
}
