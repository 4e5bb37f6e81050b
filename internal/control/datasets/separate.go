package datasets

import (
	"context"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
)

// JudgeEqual asks the origins whether some equal inputs are copies, or may be one file under several names.
// It sets Copies, or else names two that it could not tell apart.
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
	copies := map[string][]listedFile{}
	svc.lookUp(ctx, svc.Front.Directory().Servers(api.Role_ROLE_ORIGIN, ""), slices.Sorted(maps.Keys(paths)), func(_ string, l originListing) {
		for _, f := range l.files {
			copies[f.GetPath()] = append(copies[f.GetPath()], f)
		}
	})
	_, err = frontend.Browse(ctx, svc.Front, func(r pebble.Reader) (none struct{}, _ error) {
		for _, hash := range slices.Sorted(maps.Keys(byHash)) {
			if a, b, err := notApart(r, byHash[hash], copies); a != "" || err != nil {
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
// There each must be as it was when it was listed or read, since a link may have been made to lead elsewhere.
func notApart(r pebble.Reader, files []*api.File, copies map[string][]listedFile) (a, b string, _ error) {
	owner, told := map[inode]string{}, map[string]int{}
	for _, f := range files {
		for _, c := range copies[f.GetPath()] {
			origin := c.GetOrigins()[0]
			for _, number := range c.inodes {
				if other := owner[inode{origin, number}]; number != 0 && other != "" && other != f.GetPath() {
					return other, f.GetPath(), nil
				}
				owner[inode{origin, number}] = f.GetPath()
			}
			unchanged, err := catalog.Unchanged(r, f, origin, c.GetStamps())
			if err != nil {
				return "", "", err
			} else if unchanged && !slices.Contains(c.inodes, 0) {
				told[origin]++
			}
		}
	}
	if slices.Contains(slices.Collect(maps.Values(told)), len(files)) {
		return "", "", nil
	}
	return files[0].GetPath(), files[1].GetPath(), nil
}
