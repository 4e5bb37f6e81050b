package client

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// splitAliases returns one path of each file, and the others, as far as the origins can tell now. [Client.Get] finds those that they could not.
func (c *Client) splitAliases(ctx context.Context, files []*api.File) (kept, others []*api.File, _ error) {
	aliases, pinned := map[string]bool{}, map[string][]string{}
	for _, paths := range suspects(files, filesPerRequest) {
		resp, err := c.Datasets.FindAliases(ctx, &api.FindAliasesRequest{Paths: paths})
		if err != nil {
			return nil, nil, err
		} else if resp.GetUnanswered() { // asking again would only wait again
			break
		}
		for _, alias := range resp.GetAliases() {
			aliases[alias] = true
		}
		for _, f := range resp.GetPinned() {
			pinned[f.GetPath()] = f.GetOtherNames()
		}
	}
	for _, f := range files {
		if aliases[f.GetPath()] {
			others = append(others, f)
			continue
		}
		if names, ok := pinned[f.GetPath()]; ok {
			f = proto.CloneOf(f)
			f.Pinned, f.OtherNames = true, names
		}
		kept = append(kept, f)
	}
	return kept, others, nil
}

// distinctFiles returns one entry for each local file: of its names, the first that passes the fewest symlinks.
// It has a sentence for each other name.
func distinctFiles(entries []entry) (kept []entry, notes []string, _ error) {
	files := slices.DeleteFunc(slices.Clone(entries), func(e entry) bool { return !e.IsFile() })
	passed := map[string]int{}
	slices.SortStableFunc(files, func(a, b entry) int {
		return cmp.Compare(symlinksIn(a.Local, passed), symlinksIn(b.Local, passed))
	})
	names := map[[2]any]string{} // by device and inode
	for _, e := range files {
		if e.Local != "" {
			var stat syscall.Stat_t
			if err := syscall.Stat(e.Local, &stat); err != nil {
				return nil, nil, fmt.Errorf("cannot send %s: %w", e.Local, err)
			}
			id := [2]any{stat.Dev, stat.Ino}
			if name, seen := names[id]; seen {
				notes = append(notes, fmt.Sprintf("Left out %s, which is the same file as %s.", e.Path(), name))
				continue
			}
			names[id] = e.Path()
		}
		kept = append(kept, e)
	}
	return kept, notes, nil
}

// symlinksIn counts the parts of a path that are symlinks. known has the counts so far.
func symlinksIn(local string, known map[string]int) int {
	count, ok := known[local]
	if parent := filepath.Dir(local); !ok && parent != local {
		count = symlinksIn(parent, known)
		if _, err := os.Readlink(local); err == nil {
			count++
		}
		known[local] = count
	}
	return count
}

// suspects returns the paths of the files that share their size with another, in parts that keep each size together.
// If a size has more files than a part may, those of one name stay together, as links to folders leave them.
func suspects(files []*api.File, most int) (parts [][]string) {
	files = slices.Clone(files)
	slices.SortStableFunc(files, func(a, b *api.File) int {
		if a.GetSize() != b.GetSize() {
			return cmp.Compare(a.GetSize(), b.GetSize())
		}
		return cmp.Compare(path.Base(a.GetPath()), path.Base(b.GetPath()))
	})
	add := func(group []*api.File) {
		for group := range slices.Chunk(group, most) {
			if len(parts) == 0 || len(parts[len(parts)-1])+len(group) > most {
				parts = append(parts, nil)
			}
			for _, f := range group {
				parts[len(parts)-1] = append(parts[len(parts)-1], f.GetPath())
			}
		}
	}
	for _, sized := range runsOf(files, (*api.File).GetSize) {
		if len(sized) > most {
			for _, named := range runsOf(sized, func(f *api.File) string { return path.Base(f.GetPath()) }) {
				add(named)
			}
		} else if len(sized) > 1 {
			add(sized)
		}
	}
	return parts
}

// runsOf cuts files wherever their key changes.
func runsOf[K comparable](files []*api.File, key func(*api.File) K) (runs [][]*api.File) {
	for start, i := 0, 1; i <= len(files); i++ {
		if i == len(files) || key(files[i]) != key(files[start]) {
			runs, start = append(runs, files[start:i]), i
		}
	}
	return runs
}
