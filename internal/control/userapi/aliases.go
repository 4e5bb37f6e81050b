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
	told := map[string]int{} // of how many paths, by origin
	svc.lookUp(ctx, slices.Sorted(maps.Keys(spellings)), func(origin string, l originListing) {
		listed, resp.Unanswered = append(listed, l.files...), resp.GetUnanswered() && len(l.files)+len(l.missing) == 0
		told[origin] += len(l.files) + len(l.missing)
	})
	for _, origin := range svc.Directory().Servers(api.Role_ROLE_ORIGIN, "") {
		if told[origin.GetName()] < len(spellings) && !origin.GetDraining() {
			resp.Silent = append(resp.Silent, origin.GetName())
		}
	}
	aliases := pathsOf(listed)
	for path, typed := range spellings {
		if len(resp.GetSilent()) > 0 && !aliases[path] {
			resp.Unseen = append(resp.Unseen, typed...)
		}
	}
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
// It does without an origin that fails, or that makes no progress for proofPatience. It holds no more than the names do, so it needs no turn.
func (svc *Service) lookUp(ctx context.Context, paths []string, told func(origin string, l originListing)) {
	const partsAtOnce = 4 // an origin looks for several names of each at a time
	ls := &lister{Service: svc, silence: proofPatience}
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, origin := range svc.Directory().Servers(api.Role_ROLE_ORIGIN, "") {
		all.Go(func() {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			var turns errgroup.Group
			turns.SetLimit(partsAtOnce)
			for run := range slices.Chunk(paths, proofRun) {
				turns.Go(func() error {
					asked := func(path string) bool { return slices.Contains(run, path) }
					l, err := ls.listOrigin(ctx, origin, run, asked, func(context.Context, int) error { return nil })
					if errors.Is(err, liveness.ErrSilent) {
						cancel()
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
