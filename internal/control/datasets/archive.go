package datasets

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/split"
	"example.org/tess/internal/syntax/glob"
)

// ListArchive implements api.DatasetsHandler.
func (svc *Service) ListArchive(ctx context.Context, req *api.ListArchiveRequest) (*api.ListArchiveResponse, error) {
	ls := svc.newLister(req.GetSkipEmptyFolders())
	defer ls.close()
	files, aliases, err := ls.listArchive(ctx, req.GetPaths())
	return &api.ListArchiveResponse{Files: files, Aliases: aliases}, err
}

// listArchive asks every origin, and fails if one does not answer: a dataset must not silently lack its files.
func (ls *lister) listArchive(ctx context.Context, paths []string) (files, aliases []*api.File, err error) {
	for i, path := range paths {
		if paths[i], err = split.CleanPath(path); err != nil {
			return nil, nil, err
		}
	}
	origins := ls.Front.Directory().Servers(api.Role_ROLE_ORIGIN, "")
	if len(origins) == 0 {
		return nil, nil, record.Refuse(record.ErrTooEarly, "the grid has no origin, and so no archive")
	}
	listed, patterns, err := ls.listNamed(ctx, origins, paths)
	if err != nil {
		return nil, nil, err
	}
	byBase, err := groupByBase(patterns)
	if err != nil {
		return nil, nil, err
	}
	for _, base := range slices.Sorted(maps.Keys(byBase)) {
		matches, err := ls.matchArchive(ctx, origins, base, byBase[base])
		if err != nil {
			return nil, nil, err
		}
		listed = append(listed, matches...)
		if len(listed) > MaxListed*len(origins) {
			return nil, nil, tooManyListed()
		}
	}
	if files, aliases, err = splitAliases(ctx, listed, ls.fetchHashes); err != nil {
		return nil, nil, err
	}
	if files, err = distinct(files); err == nil {
		aliases, err = distinct(aliases)
	}
	for _, f := range slices.Concat(files, aliases) {
		// What every origin has, one that joins later is presumed to have too.
		if len(f.GetOrigins()) == len(origins) {
			f.Origins = nil
		}
	}
	return files, aliases, err
}

// listNamed lists files and folders by name. A name is a pattern only if no file has it, since files may have such characters too.
func (ls *lister) listNamed(ctx context.Context, origins []*api.Node, paths []string) (_ []listedFile, patterns []string, _ error) {
	l, err := ls.askOrigins(ctx, origins, paths, nil)
	if err != nil {
		return nil, nil, err
	}
	isFile := make(map[string]bool, len(paths))
	for _, path := range paths {
		isFile[path] = false
	}
	for _, f := range l.files {
		if _, named := isFile[f.GetPath()]; named {
			isFile[f.GetPath()] = true
		}
	}
	for _, path := range paths {
		switch cause := l.unproven[path]; {
		case isFile[path]: // one copy is all of it
		case l.missing[path] && glob.IsPattern(path):
			patterns = append(patterns, path)
		case l.missing[path] && cause != "":
			return nil, nil, record.Refuse(record.ErrNotFound, "the archive has no %q to be seen; paths are relative to its root, and %s", path, cause)
		case l.missing[path]:
			return nil, nil, record.Refuse(record.ErrNotFound, "the archive has no %q; paths are relative to its root", path)
		case cause != "":
			return nil, nil, invalid("%s", cause)
		}
	}
	all := func(string) bool { return true }
	if err := checkNamedFolders(l.empty, paths); err != nil {
		return nil, nil, err
	}
	folders := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return isFile[path] || l.missing[path] })
	if err := ls.checkKnownFolders(ctx, origins, l, scope{folders, all, all}); err != nil {
		return nil, nil, err
	}
	filled := foldersOf(l.files)
	for _, path := range paths {
		if !l.missing[path] && !isFile[path] && !filled[path] {
			return nil, nil, invalid("the folder %q has no file in it; is it mounted?", path)
		}
	}
	return l.files, patterns, ls.checkUnused(l.empty, all)
}

func pathsOf(files []listedFile) map[string]bool {
	paths := make(map[string]bool, len(files))
	for _, f := range files {
		paths[f.GetPath()] = true
	}
	return paths
}

func foldersOf(files []listedFile) map[string]bool {
	folders := map[string]bool{}
	for _, f := range files {
		for folder := path.Dir(f.GetPath()); !folders[folder]; folder = path.Dir(folder) {
			folders[folder] = true
		}
	}
	return folders
}

// checkNamedFolders refuses a listing in which a folder that was named is empty, since it may stand for a disk that is not mounted.
func checkNamedFolders(empty []emptyFolder, named []string) error {
	sorted := slices.Sorted(slices.Values(named))
	for _, folder := range empty {
		if _, isNamed := slices.BinarySearch(sorted, folder.path); isNamed && !folder.ordinary {
			return invalid("the folder %q is empty at %s; is it mounted? If it is meant to be empty, remove it or put a file in it", folder.path, folder.where)
		}
	}
	return nil
}

// checkUnused leaves it to the user to tell an unused folder from the mount point of a disk that is away, since no listing can.
func (ls *lister) checkUnused(empty []emptyFolder, mayHold func(path string) bool) error {
	const mostNamed = 10
	var named []string
	count := 0
	for _, folder := range empty {
		if ls.skipEmpty || path.Base(folder.path) == "lost+found" || !mayHold(folder.path) { // lost+found is made on a disk, never under one
			continue
		}
		if count++; count <= mostNamed {
			named = append(named, fmt.Sprintf("%q is empty at %s", folder.path, folder.where))
		}
	}
	if count > mostNamed {
		named = append(named, fmt.Sprintf("and so are %d more", count-mostNamed))
	} else if count == 0 {
		return nil
	}
	return invalid("an empty folder may be a disk that is not mounted, and %s. If no files belong there, add --skip-empty-folders", strings.Join(named, ", "))
}

// groupByBase expands the braces of some patterns, as a shell would, and sorts what they stand for by the file or folder to list.
func groupByBase(patterns []string) (map[string][]string, error) {
	byBase := map[string][]string{}
	for _, typed := range patterns {
		var alternatives []string
		err := glob.Check(typed)
		if err == nil {
			alternatives, err = glob.Expand(typed)
		}
		if err != nil {
			return nil, invalid("the archive has no %q, and as a pattern %v", typed, err)
		}
		for _, pattern := range alternatives {
			base := glob.Base(pattern + "/*") // all of one that has no wildcard left
			byBase[base] = append(byBase[base], pattern)
		}
	}
	return byBase, nil
}

// matchArchive lists the files under base that fit some patterns, or lie in a folder that does. Each must find one.
func (ls *lister) matchArchive(ctx context.Context, origins []*api.Node, base string, patterns []string) (_ []listedFile, err error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	defer func() { err = cmp.Or(context.Cause(ctx), err) }() // once stopped, no name has fitted
	budgeted := func(match func() bool) bool {
		ok, err := ls.matching.Match(ctx, match)
		if err != nil {
			stop(err)
		}
		return ok
	}
	anyPattern := func(fits func(pattern, path string) bool) func(path string) bool {
		return func(path string) bool {
			return budgeted(func() bool {
				return slices.ContainsFunc(patterns, func(pattern string) bool { return fits(pattern, path) })
			})
		}
	}
	wanted := anyPattern(glob.CoversVisible)
	l, err := ls.askOrigins(ctx, origins, []string{base}, wanted)
	if err != nil {
		return nil, err
	}
	if cause := l.unproven[base]; cause != "" && !pathsOf(l.files)[base] {
		return nil, invalid("%q cannot be matched: %s", patterns[0], cause)
	}
	named := []string{base}
	shellNames := anyPattern(func(p, folder string) bool {
		return !strings.Contains(p, "**") && glob.Match(p, folder) && glob.CoversVisible(p, folder)
	})
	for _, folder := range l.empty {
		if shellNames(folder.path) {
			named = append(named, folder.path)
		}
	}
	if err := checkNamedFolders(l.empty, named); err != nil {
		return nil, err
	}
	reached := anyPattern(glob.ReachesInto)
	if !pathsOf(l.files)[base] {
		if err := ls.checkKnownFolders(ctx, origins, l, scope{[]string{base}, wanted, reached}); err != nil {
			return nil, err
		}
	}
	unmatched := slices.Clone(patterns)
	if !slices.ContainsFunc(l.files, func(f listedFile) bool {
		return budgeted(func() bool {
			unmatched = slices.DeleteFunc(unmatched, func(pattern string) bool { return glob.CoversVisible(pattern, f.GetPath()) })
			return len(unmatched) == 0
		})
	}) {
		return nil, record.Refuse(record.ErrNotFound, "nothing in the archive matches %q; paths are relative to its root", unmatched[0])
	}
	return l.files, ls.checkUnused(l.empty, reached)
}
