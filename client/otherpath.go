package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
)

// A build records its folder by whichever link it went through. Nothing lists the links to a folder, so they are found from those records.

// otherPaths returns the paths in the software's files that lead to its folder, and at which jobs could see it too.
// It tries those that end in the folder's name, or go on with a name at its top.
func (t *tree) otherPaths(ctx context.Context, folder string, info *api.SoftwareInfo, placed bool) ([]string, error) {
	own, tops, tried := filepath.Base(folder), map[string]bool{}, map[string]bool{}
	for name := range t.entries {
		top, _, _ := strings.Cut(name, "/")
		tops[top] = true
	}
	try := func(path []byte) {
		start := 0
		for name := range bytes.SplitSeq(path, []byte("/")) {
			if start > 1 && tops[string(name)] {
				tried[filepath.Clean(string(path[:start]))] = true
			}
			if start += len(name) + 1; string(name) == own {
				tried[filepath.Clean(string(path[:start-1]))] = true
			}
		}
	}
	for _, e := range t.entries {
		if e.IsFile() {
			if err := cmp.Or(ctx.Err(), e.Read(func(r filetree.Contents) error { return eachPath(bufio.NewScanner(r), try) })); err != nil {
				return nil, err
			}
		}
	}
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(tried)), func(path string) bool { return api.CheckOtherPath(info, path) != nil })
	itself, err := os.Stat(folder)
	if err != nil {
		return nil, err
	}
	return keepAnswering(ctx, paths, placed, func(path string) bool {
		there, missing := os.Stat(path)
		return missing == nil && os.SameFile(there, itself)
	})
}

// keepAnswering returns the paths that pass a test, which may hang, since a file can name any disk. That is
// refused, unless goOn is set. The paths beside one that hangs are then passed over too.
func keepAnswering(ctx context.Context, paths []string, goOn bool, test func(string) bool) (kept []string, _ error) {
	const patience = 30 * time.Second
	disk := func(path string) string { // such as /afs/cern.ch
		names := strings.Split(path, "/")
		return strings.Join(names[:min(len(names), 3)], "/")
	}
	silent := map[string]bool{}
	for _, path := range paths {
		if silent[disk(path)] {
			continue
		}
		passed := make(chan bool, 1)
		go func() { passed <- test(path) }()
		select {
		case ok := <-passed:
			if ok {
				kept = append(kept, path)
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(patience):
			if silent[disk(path)] = true; !goOn {
				return nil, invalid(fmt.Errorf("the software's files name %s, which does not answer and may be another path to its folder: "+
					"try again later, or give its own path as --at to go on without that one", path))
			}
		}
	}
	return kept, nil
}

// eachPath finds what looks like an absolute path.
func eachPath(file *bufio.Scanner, found func([]byte)) error {
	const longest = 2048
	file.Split(func(data []byte, atEnd bool) (int, []byte, error) {
		start := bytes.IndexByte(data, '/')
		if start < 0 {
			return len(data), nil, nil
		}
		end := start
		for end < len(data) && end-start < longest && data[end] > ' ' && strings.IndexByte("\"'`:;,=<>()", data[end]) < 0 {
			end++
		}
		if end == len(data) && !atEnd {
			return start, nil, nil
		}
		return end, data[start:end], nil
	})
	for file.Scan() {
		found(file.Bytes())
	}
	return file.Err()
}
