package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
)

// A build records its folder by whichever link it went through. Nothing lists the links to a folder, so they are found from those records.

// otherPaths returns the paths in the software's files that lead to its folder, and at which jobs could see it too.
// It tries those that end in the folder's name, or go on with a name at its top.
func (t *tree) otherPaths(ctx context.Context, folder string, info *api.SoftwareInfo) ([]string, error) {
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
	itself, err := os.Stat(folder)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(tried)), func(path string) bool {
		if err != nil || api.CheckOtherPath(info, path) != nil {
			return true
		}
		there, missing := os.Stat(path)
		return missing != nil || !os.SameFile(there, itself)
	}), err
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
