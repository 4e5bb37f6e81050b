package datasets

import (
	"context"
	"maps"
	"path"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/split"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/auth"
)

// A disk that is away lists as an empty folder, or as no folder at all. So a file that an origin has been seen with is there
// until its own folder shows other entries and not it, or an admin says that it is gone.

// A scope is the part of the archive that a listing is of.
type scope struct {
	tops    []string
	wanted  func(path string) bool   // it would have been listed
	mayHold func(folder string) bool // a wanted file could be in it
}

// A lead is a file that the catalogue has at an origin, and a listing has not. It stands for its folder.
type lead struct {
	path   string
	wanted bool
	seen   bool // at this origin, and not merely somewhere
}

// checkKnownFolders refuses a listing that lacks a folder in which the catalogue has files.
func (ls *lister) checkKnownFolders(ctx context.Context, origins []*api.Node, l originListing, in scope) error {
	leads, err := ls.findLeads(ctx, origins, l, in)
	if len(leads) == 0 || err != nil {
		return err
	}
	asked := map[string]bool{}
	for _, f := range leads {
		asked[f.path] = true
	}
	defer func(lenient bool) { ls.lenient = lenient }(ls.lenient)
	ls.lenient = true
	answers, err := ls.askEach(ctx, origins, slices.Sorted(maps.Keys(asked)), func(path string) bool { return asked[path] })
	if err != nil {
		return err
	}
	somewhere := map[string]bool{}
	for _, answer := range answers {
		maps.Copy(somewhere, pathsOf(answer.files))
	}
	for i, answer := range answers {
		origin := origins[i].GetName()
		for _, name := range slices.Sorted(maps.Keys(answer.missing)) {
			f := leads[copyAt{origin, path.Dir(name)}]
			if f.path != name || (!f.seen || origins[i].GetDraining() && anyStays(origins)) && somewhere[name] {
				continue
			}
			if folder := answer.noFolder[name]; folder != "" {
				return invalid("the folder %q has had %q, and is not at the origin %s. %s", folder, name, origin, content.ForgetAdvice(origin, folder))
			} else if cause := answer.unproven[name]; cause != "" {
				return invalid("the folder %q has had %q, and at the origin %s, %s %s", path.Dir(name), name, origin, cause, content.ForgetAdvice(origin, path.Dir(name)))
			}
		}
	}
	return nil
}

func anyStays(origins []*api.Node) bool {
	return slices.ContainsFunc(origins, func(n *api.Node) bool { return !n.GetDraining() })
}

// findLeads returns one for each origin and folder, a wanted one if there is any. A file that none of these origins has been seen with may be at any.
// While some origin stays, one that drains is missed only for what it has had and no other lists.
func (ls *lister) findLeads(ctx context.Context, origins []*api.Node, l originListing, in scope) (map[copyAt]lead, error) {
	listed := sync.OnceValue(func() map[string][]string { // most folders are new to the catalogue
		at := make(map[string][]string, len(l.files))
		for _, f := range l.files {
			at[f.GetPath()] = append(at[f.GetPath()], f.GetOrigins()...)
		}
		return at
	})
	leads := map[copyAt]lead{}
	leaves := func(n *api.Node) bool { return n.GetDraining() && anyStays(origins) }
	consider := func(name string, known catalog.Copies) error {
		listedAt := listed()
		placed := slices.ContainsFunc(origins, func(n *api.Node) bool { return !leaves(n) && slices.Contains(known.Seen, n.GetName()) })
		for _, n := range origins {
			origin, folder := n.GetName(), path.Dir(name)
			seen := slices.Contains(known.Seen, origin)
			givenUp := known.Lost || known.IsGoneFrom(origin) // that a stranger lacks it says nothing of the others
			anywhere := !placed && !givenUp && len(listedAt[name]) == 0
			earlier, led := leads[copyAt{origin, folder}]
			if !seen && !anywhere || slices.Contains(listedAt[name], origin) || earlier.wanted && earlier.seen || leaves(n) && (!seen || len(listedAt[name]) > 0) {
				continue
			}
			if wanted := in.wanted(name); wanted || !led && !ls.skipEmpty && in.mayHold(folder) {
				leads[copyAt{origin, folder}] = lead{name, wanted, seen}
			}
		}
		return ctx.Err()
	}
	return frontend.Browse(ctx, ls.Front, func(r pebble.Reader) (map[copyAt]lead, error) {
		for _, top := range in.tops {
			if err := catalog.EachUnder(r, top, consider); err != nil {
				return nil, err
			}
		}
		return leads, nil
	})
}

// ForgetFiles implements api.DatasetsHandler.
func (svc *Service) ForgetFiles(ctx context.Context, req *api.ForgetFilesRequest) (*api.ForgetFilesResponse, error) {
	origin := svc.Front.Directory().Node(req.GetOrigin())
	top, err := split.CleanPath(req.GetPath())
	switch {
	case !frontend.IsAdmin(auth.Caller(ctx)):
		return nil, record.Refuse(record.ErrDenied, "only an admin may say that files of the archive are gone")
	case err != nil:
		return nil, err
	case origin.GetRole() != api.Role_ROLE_ORIGIN:
		return nil, record.Refuse(record.ErrNotFound, "there is no origin %q: see `tess grid`", req.GetOrigin())
	}
	gone, err := svc.unlisted(ctx, origin, top)
	if err != nil {
		return nil, err
	}
	for paths := range slices.Chunk(gone, catalog.PageSize) {
		if _, err := svc.Front.ProposeCatalog(ctx, &catalog.Command{Kind: &catalog.Command_Gone{Gone: &catalog.Gone{Origin: origin.GetName(), Paths: paths}}}); err != nil {
			return nil, err
		}
	}
	return &api.ForgetFilesResponse{Files: uint64(len(gone))}, nil
}

// unlisted returns the catalogue's paths at or under top that an origin does not show now. So naming too high a folder forgets nothing that is there.
func (svc *Service) unlisted(ctx context.Context, origin *api.Node, top string) ([]string, error) {
	ls := svc.newLister(false)
	ls.lenient = true // a server without listings refuses a folder
	defer ls.close()
	l, err := ls.listOrigin(ctx, origin, []string{top}, nil, ls.grow)
	if err != nil {
		return nil, originError(origin, err)
	}
	listed := pathsOf(l.files)
	gone, err := frontend.Browse(ctx, svc.Front, func(r pebble.Reader) (gone []string, _ error) {
		known := false
		err := catalog.EachNamedUnder(r, top, func(name string, _ catalog.Copies) error {
			if known = true; !listed[name] {
				gone = append(gone, name)
			}
			if len(gone) > MaxListed {
				return invalid("over %d files under %q are gone: name its folders one at a time", MaxListed, top)
			}
			return nil
		})
		if err == nil && !known {
			err = record.Refuse(record.ErrNotFound, "no dataset has had a file under %q; paths are relative to the archive's root", top)
		}
		return gone, err
	})
	// A server without listings may pass a folder's index page off as a file.
	sawAll := l.refused[top] == "" && l.unproven[top] == "" && !listed[top]
	if err != nil || sawAll {
		return gone, err
	}
	return ls.notFound(ctx, origin, gone)
}

// notFound asks an origin for each of some files by name, and returns those that it does not find. It fails if the origin cannot look for one.
func (ls *lister) notFound(ctx context.Context, origin *api.Node, names []string) (gone []string, _ error) {
	for page := range slices.Chunk(names, catalog.PageSize) {
		l, err := ls.listOrigin(ctx, origin, page, nil, ls.grow)
		if err != nil {
			return nil, originError(origin, err)
		}
		found := pathsOf(l.files)
		for _, name := range page {
			if cause := l.refused[name]; cause != "" {
				return nil, invalid("nothing is forgotten, since the origin %s cannot tell whether it has %q: %s. Mend that, or name another folder", origin.GetName(), name, cause)
			} else if !found[name] {
				gone = append(gone, name)
			}
		}
	}
	return gone, nil
}
