package userapi

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"unicode"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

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
	seen := pathsOf(listed)
	for path, typed := range spellings {
		if len(resp.GetSilent()) > 0 && !seen[path] {
			resp.Unseen = append(resp.Unseen, typed...)
		}
	}
	files, aliases, err := svc.splitAliases(ctx, listed)
	asTyped := func(copies []*api.File) (typed []string) {
		for _, f := range copies {
			typed = append(typed, spellings[f.GetPath()]...)
		}
		slices.Sort(typed)
		return slices.Compact(typed)
	}
	resp.Aliases, resp.Pinned = asTyped(aliases), asTyped(slices.DeleteFunc(files, func(f *api.File) bool { return !f.GetPinned() }))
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

// splitAliases returns one path of each file, and the others. A path that is an alias at one origin is one at all
// that have the same bytes there, since a mirror may have copied what a link leads to.
//
// It keeps a path that passes no symlink. If that does not settle it, as on XRootD, which does not tell, the path is pinned:
// should it be a link that moves, its jobs fail. To make that rare it takes the one with most digits, as `run2` has more than `latest`.
func (svc *Service) splitAliases(ctx context.Context, listed []listedFile) (files, others []*api.File, _ error) {
	linked := map[string]int{}
	for i, f := range listed {
		if f.linked {
			linked[f.GetPath()] = 1
		}
		for _, c := range f.GetPath() {
			if unicode.IsDigit(c) {
				listed[i].digits++
			}
		}
	}
	slices.SortStableFunc(listed, func(a, b listedFile) int {
		return cmp.Or(cmp.Compare(linked[a.GetPath()], linked[b.GetPath()]), cmp.Compare(b.digits, a.digits), cmp.Compare(a.GetPath(), b.GetPath()))
	})
	type inode struct {
		origin string
		number uint64
	}
	kept, aliases, separate, pinned := map[inode]string{}, map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, f := range listed {
		key := inode{f.GetOrigins()[0], f.inode}
		if first, ok := kept[key]; ok && first != f.GetPath() {
			aliases[f.GetPath()] = true
			if linked[first] == linked[f.GetPath()] {
				pinned[first] = true
			}
			continue
		}
		separate[f.GetPath()] = true
		if f.inode != 0 {
			kept[key] = f.GetPath()
		}
	}
	var disputed []*api.File
	for _, f := range listed {
		if !aliases[f.GetPath()] {
			f.Pinned = pinned[f.GetPath()]
			files = append(files, f.File)
			continue
		}
		others = append(others, f.File)
		if separate[f.GetPath()] {
			disputed = append(disputed, proto.CloneOf(f.File))
		}
	}
	return files, others, svc.checkAliases(ctx, disputed)
}

// checkAliases refuses to leave out paths that are links at only some origins, unless all their copies are seen to be equal.
func (svc *Service) checkAliases(ctx context.Context, copies []*api.File) error {
	files, err := distinct(copies)
	if err != nil {
		return err
	}
	svc.fetchHashes(ctx, files)
	for _, f := range files {
		const disputed = "%q is a link to another of these files at only some of %v, and its copies %s"
		if string(f.GetHash()) == api.CopiesDiffer {
			return invalid(disputed, f.GetPath(), f.GetOrigins(), "differ: wait for the mirror to catch up")
		} else if len(f.GetHash()) == 0 || slices.ContainsFunc(f.GetOrigins(), func(o string) bool { return f.GetStamps()[o] == 0 }) {
			return invalid(disputed, f.GetPath(), f.GetOrigins(), "could not be compared in time: name only one path to each file")
		}
	}
	return nil
}
