package datasets

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
)

// JudgeEqual asks the origins whether some equal inputs are copies, or may be one file under several names.
// It sets Copies, or else names two that it could not tell apart. While an origin that might has not said what it has, the call is unavailable.
func (svc *Service) JudgeEqual(ctx context.Context, equal *api.EqualInputs) error {
	byHash, paths := map[string][]*api.File{}, map[string]bool{}
	_, err := frontend.Browse(ctx, svc.Front, func(r pebble.Reader) (none struct{}, _ error) {
		for _, id := range equal.GetFiles() {
			f, err := catalog.File(r, id)
			if err != nil {
				return none, err
			}
			byHash[string(f.GetHash())], paths[f.GetPath()] = append(byHash[string(f.GetHash())], f), true
		}
		return none, nil
	})
	if len(paths) == 0 || err != nil {
		return err
	}
	origins := svc.Front.Directory().Servers(api.Role_ROLE_ORIGIN, "")
	copies, answered := map[string][]listedFile{}, map[[2]string]bool{} // the second by origin and path
	svc.lookUp(ctx, origins, slices.Sorted(maps.Keys(paths)), func(origin string, l originListing) {
		for _, f := range l.files {
			copies[f.GetPath()], answered[[2]string{origin, f.GetPath()}] = append(copies[f.GetPath()], f), true
		}
		for path, missing := range l.missing {
			answered[[2]string{origin, path}] = missing && l.noFolder[path] == "" && l.unproven[path] == "" // its disk may be away
		}
	})
	silent := func(f *api.File) error {
		for _, o := range holders(origins, f) {
			if !o.GetDraining() && !answered[[2]string{o.GetName(), f.GetPath()}] {
				return connect.NewError(connect.CodeUnavailable, fmt.Errorf(
					"two inputs have the same bytes, and the origin %s has not said whether they are one file; --allow-equal-inputs does without it", o.GetName()))
			}
		}
		return nil
	}
	_, err = frontend.Browse(ctx, svc.Front, func(r pebble.Reader) (none struct{}, _ error) {
		for _, hash := range slices.Sorted(maps.Keys(byHash)) {
			a, b, linked, err := notApart(r, byHash[hash], copies)
			for i := 0; a != "" && !linked && err == nil && i < len(byHash[hash]); i++ {
				err = silent(byHash[hash][i])
			}
			if a != "" || err != nil {
				equal.SameAs, equal.Path = a, b
				return none, err
			}
		}
		equal.Copies = true
		return none, nil
	})
	return err
}

// notApart returns two paths of some equal files, unless no two share an inode anywhere, and one origin tells the inodes of them all.
// There each must be as it was when it was listed or read, since a link may have been made to lead elsewhere. linked says that the two do share an inode.
func notApart(r pebble.Reader, files []*api.File, copies map[string][]listedFile) (a, b string, linked bool, _ error) {
	owner, told := map[inode]string{}, map[string]int{}
	for _, f := range files {
		for _, c := range copies[f.GetPath()] {
			origin := c.GetOrigins()[0]
			for _, number := range c.inodes {
				if other := owner[inode{origin, number}]; number != 0 && other != "" && other != f.GetPath() {
					return other, f.GetPath(), true, nil
				}
				owner[inode{origin, number}] = f.GetPath()
			}
			unchanged, err := catalog.Unchanged(r, f, origin, c.GetStamps())
			if err != nil {
				return "", "", false, err
			} else if unchanged && !slices.Contains(c.inodes, 0) {
				told[origin]++
			}
		}
	}
	if slices.Contains(slices.Collect(maps.Values(told)), len(files)) {
		return "", "", false, nil
	}
	return files[0].GetPath(), files[1].GetPath(), false, nil
}
