package datasets

import (
	"context"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/data/content"
)

// An entry says where its file was when it was added, and operators copy archives behind tess's back. A drain is when tess finds that out, so:
//
//   - it asks each leaver what it has now, whatever the entry says;
//   - it passes only once the log names the origins on whose copies it relies. Each is then expected to have the file, as if it had always had it.
//
// orphans.go finds the takers where an origin has gone without a drain.

// isNewTaker reports whether the log has yet to say that an origin has the file at its own path.
func (f handover) isNewTaker(origin string) bool {
	known := slices.Contains(f.past.Compared, origin) || slices.Contains(f.past.Stamped, origin) && content.Holds(origin, f.entry)
	return f.logsTakers && !known && f.GetPathsAt()[origin] == ""
}

// logTakers takes files by origin.
func (svc *Service) logTakers(ctx context.Context, taken map[string][]uint64, onlyListed bool) error {
	for origin, all := range taken {
		for files := range slices.Chunk(all, catalog.PageSize) {
			shown := &catalog.Shown{Origin: origin, Files: files, OnlyListed: onlyListed}
			if _, err := svc.Front.ProposeCatalog(ctx, &catalog.Command{Kind: &catalog.Command_Shown{Shown: shown}}); err != nil {
				return err
			}
		}
	}
	return nil
}

// addLeaver adds a draining origin to those of the entries that do not name it, unless it shows that it has no copy.
func (svc *Service) addLeaver(ctx context.Context, leaver *api.Node, entries []*api.File) error {
	name := leaver.GetName()
	entries = slices.DeleteFunc(slices.Clone(entries), func(f *api.File) bool {
		return content.Holds(name, f) || f.GetPathsAt()[name] != ""
	})
	if len(entries) == 0 {
		return nil
	}
	listed, lacked := svc.glance(ctx, leaver, entries)
	suspects, err := frontend.Browse(ctx, svc.Front, func(r pebble.Reader) (suspects []*api.File, _ error) {
		for _, f := range entries {
			past, err := catalog.PastOf(r, f)
			mayHave := slices.Contains(past.Takers, name) || !lacked[f.GetPath()] && !past.IsGoneFrom(name)
			if its := listed[f.GetPath()]; its != nil && err == nil {
				mayHave, err = mayBeCopy(r, f, name, its)
			}
			if err != nil {
				return nil, err
			} else if mayHave {
				suspects = append(suspects, f)
			}
		}
		return suspects, nil
	})
	for _, f := range suspects {
		f.Origins = append(f.Origins, name)
	}
	return err
}

// mayBeCopy reports whether what an origin lists has an entry's size, and is no version that was replaced.
func mayBeCopy(r pebble.Reader, entry *api.File, origin string, listed *api.File) (bool, error) {
	lags, err := catalog.Lags(r, entry, origin, listed.GetStamps())
	return !lags && listed.GetSize() == entry.GetSize(), err
}

// glance returns, by path, what an origin lists of some entries and what it lacks. It cannot tell of the rest.
// A cluster takes seconds to miss a file, so it begins with one of each folder, and then asks for the folders that seem to be missing.
func (svc *Service) glance(ctx context.Context, origin *api.Node, entries []*api.File) (listed map[string]*api.File, lacked map[string]bool) {
	listed, lacked = map[string]*api.File{}, map[string]bool{}
	ask := func(paths []string) (noFolders []string) {
		svc.lookUp(ctx, []*api.Node{origin}, paths, func(_ string, l originListing) {
			for _, f := range l.files {
				listed[f.GetPath()] = f.File
			}
			for name := range l.missing {
				if lacked[name] = l.unproven[name] == ""; l.noFolder[name] != "" {
					noFolders = append(noFolders, path.Dir(name))
				}
			}
		})
		return noFolders
	}
	var first, rest []string
	folders := map[string]bool{}
	for _, f := range entries {
		if folder := path.Dir(f.GetPath()); folders[folder] {
			rest = append(rest, f.GetPath())
		} else {
			first, folders[folder] = append(first, f.GetPath()), true
		}
	}
	ask(ask(first))
	for _, name := range rest {
		lacked[name] = lacked[path.Dir(name)]
	}
	ask(slices.DeleteFunc(rest, func(name string) bool { return lacked[name] }))
	return listed, lacked
}
