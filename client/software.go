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
	"example.org/tess/internal/data/mention"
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
	if err := t.findOtherPath(ctx, dir, info, o.At != ""); err != nil {
		return nil, err
	}
	info.Name, info.Private = name, o.Private
	added := &AddedSoftware{}
	s := &sending{Client: c, private: o.Private, progress: o.Progress}
	err = s.untilFound(ctx, func() error {
		upload, err := s.sendTree(ctx, "software"+filetree.Suffix, t, nil)
		if err != nil {
			return err
		}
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
	if err := t.checkSystem(dir); err != nil {
		return nil, nil, invalid(err)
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

// findOtherPath has jobs see the software at another path too, if a link gives its folder one that its files name.
// placed says that its user has chosen the first.
func (t *tree) findOtherPath(ctx context.Context, dir string, info *api.SoftwareInfo, placed bool) error {
	typed, err := localpath.Abs(dir)
	if err != nil {
		return err
	}
	other, err := filepath.EvalSymlinks(typed)
	if err != nil {
		return err
	}
	if shown, _ := filepath.EvalSymlinks(info.GetPath()); shown != other { // it was built for somewhere else
		return nil
	}
	others, err := t.otherPaths(ctx, other, info, placed)
	if err != nil {
		return err
	}
	if other == info.GetPath() {
		other = typed
	}
	if api.CheckOtherPath(info, other) == nil {
		if named, err := t.holds(ctx, other); err != nil {
			return err
		} else if named {
			others = append([]string{other}, slices.DeleteFunc(others, func(path string) bool { return path == other })...)
		}
	}
	if len(others) > 1 && !placed {
		return invalid(fmt.Errorf("the software's files name its folder as %s, and jobs can see it at only one of those beside %s: give the one that matters most as --at",
			strings.Join(others, " and "), info.GetPath()))
	} else if len(others) > 0 {
		info.OtherPath = others[0]
	}
	return nil
}

// holds reports whether any of a tree's files has a text, inside archives too.
func (t *tree) holds(ctx context.Context, text string) (held bool, err error) {
	for _, e := range t.entries {
		if e.IsFile() && !held && err == nil {
			err = e.Read(func(r filetree.Contents) error {
				found, err := mention.Find(ctx, r, text)
				held = found[text]
				return err
			})
		}
	}
	return held, err
}

func softwareLimits() filetree.Limits {
	return filetree.Limits{Bytes: api.MaxSoftwareBytes, Files: api.MaxSoftwareFiles}
}

func invalid(err error) error { return connect.NewError(connect.CodeInvalidArgument, err) }
