package client

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/platform/localpath"
)

// SoftwareOptions are the choices of AddSoftware.
type SoftwareOptions struct {
	At      string // where jobs see it; the default is the path that it was built for
	Private bool   // hidden from the user's groups
	Links   string // what to do with links that lead out of it: CopyLinks or KeepLinks; by default they are refused
	// Progress, if set, is told how many bytes are stored, of those that the grid lacks. Calls do not overlap.
	Progress func(stored, of int64)
}

// AddedSoftware is the answer of AddSoftware.
type AddedSoftware struct {
	*api.SoftwareInfo
	Sent int64 // bytes that crossed the network
}

// AddSoftware stores a conda environment, a virtual environment or any folder under a name that tasks can ask for.
// It sends only what the user has not stored before, which includes what an interrupted call stored.
func (c *Client) AddSoftware(ctx context.Context, name, dir string, o SoftwareOptions) (*AddedSoftware, error) {
	t, info, err := readSoftware(ctx, dir, o)
	if err != nil {
		return nil, err
	}
	mentions, err := t.searchSoftware(ctx, dir, info, o.At != "")
	if err != nil {
		return nil, err
	}
	if t.linksToSite(info) {
		delete(mentions, api.Searched)
	}
	info.Name, info.Private = name, o.Private
	added := &AddedSoftware{}
	s := &sending{Client: c, private: o.Private, progress: o.Progress}
	err = s.untilFound(ctx, func() error {
		upload, err := s.sendTree(ctx, "software"+filetree.Suffix, t, nil)
		if err != nil {
			return err
		}
		upload.Mentions = mentions
		added.SoftwareInfo, err = c.Software.AddSoftware(ctx, &api.AddSoftwareRequest{Key: NewKey(), Software: info, Tree: upload})
		return err
	})
	added.Sent = s.sent
	return added, err
}

// readSoftware lists what a folder brings, and says how jobs are to see it.
func readSoftware(ctx context.Context, dir string, o SoftwareOptions) (*tree, *api.SoftwareInfo, error) {
	dir, err := localpath.Abs(dir)
	if err != nil {
		return nil, nil, invalid(err)
	}
	if info, err := os.Stat(dir); err == nil && !info.IsDir() {
		return nil, nil, invalid(fmt.Errorf("%s is not a folder: unpack it first, or use --image for an image", dir))
	}
	t := &tree{limits: softwareLimits(), links: keepAllLinks}
	if err := t.addAll([]File{{Path: dir, Name: "."}}); err != nil {
		return nil, nil, invalid(err)
	}
	if len(t.entries) == 0 {
		return nil, nil, invalid(fmt.Errorf("%s is empty", dir))
	}
	prefix := filepath.Clean(cmp.Or(o.At, t.prefix(dir)))
	info := &api.SoftwareInfo{Path: prefix}
	if info.Env, err = t.activate(ctx, dir, prefix); err != nil {
		return nil, nil, err
	}
	if err := t.addPython(dir, info); err != nil {
		return nil, nil, invalid(err)
	}
	if err := api.CheckSoftwarePaths(info.GetPath(), info.GetPythonPath()); err != nil {
		return nil, nil, invalid(err)
	}
	if err := t.mendLinks(dir, prefix, info, o); err != nil {
		return nil, nil, invalid(err)
	}
	info.Files, info.Bytes = uint64(len(t.entries)), t.bytes
	info.Arch, _ = t.arch()
	return t, info, nil
}

// searchSoftware is search. If a link gives the software's folder another path, which its files name, it has jobs see it there too.
// placed says that its user has chosen the first.
func (t *tree) searchSoftware(ctx context.Context, dir string, info *api.SoftwareInfo, placed bool) (map[string]string, error) {
	typed, err := localpath.Abs(dir)
	if err != nil {
		return nil, err
	}
	other, err := filepath.EvalSymlinks(typed)
	if err != nil {
		return nil, err
	}
	if shown, _ := filepath.EvalSymlinks(info.GetPath()); shown != other { // it was built for somewhere else
		return t.search(ctx)
	}
	others, err := t.otherPaths(ctx, other, info, placed)
	if err != nil {
		return nil, err
	}
	if other == info.GetPath() {
		other = typed
	}
	found, err := t.search(ctx, other) // which looks in archives too
	if found[other] != "" && api.CheckOtherPath(info, other) == nil {
		others = append([]string{other}, slices.DeleteFunc(others, func(path string) bool { return path == other })...)
	}
	if delete(found, other); len(others) > 1 && !placed {
		return nil, invalid(fmt.Errorf("the software's files name its folder as %s, and jobs can see it at only one of those beside %s: give the one that matters most as --at",
			strings.Join(others, " and "), info.GetPath()))
	} else if len(others) > 0 {
		info.OtherPath = others[0]
	}
	return found, err
}

// linksToSite reports whether software has a link to a site's own folders, whose programs nobody can search.
func (t *tree) linksToSite(info *api.SoftwareInfo) bool {
	l := linker{tree: t, info: info}
	for _, e := range t.sorted() {
		if e.GetKind() != filetree.Entry_KIND_LINK {
			continue
		}
		to := string(e.GetTarget())
		if !filepath.IsAbs(to) {
			to = filepath.Join(l.shownAt(e.Path()), "..", to)
		}
		if _, inside := l.nameAt(to); !inside && !machinesOwn(to) {
			return true
		}
	}
	return false
}

func softwareLimits() filetree.Limits {
	return filetree.Limits{Bytes: api.MaxSoftwareBytes, Files: api.MaxSoftwareFiles}
}

func invalid(err error) error { return connect.NewError(connect.CodeInvalidArgument, err) }
