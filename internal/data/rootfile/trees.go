package rootfile

import (
	"io"
	"maps"
	"slices"
	"strings"

	"go-hep.org/x/hep/groot/riofs"
)

// A tree is a TTree or an RNTuple.
type tree struct {
	Path    string
	Entries int64 // or uncounted
}

// uncounted marks a tree that cannot be read. It may yet be the one that is meant, and then Count says what is wrong.
const uncounted = MaxEntries + 1

type trees []tree

// listTrees gives the name to a Parquet file's only one.
func listTrees(r io.ReaderAt, size int64, name string) (list trees, err error) {
	defer recoverAs(&err)
	if isParquet(r, size) {
		_, rows, err := openParquet(r, size)
		return trees{{name, rows}}, err
	}
	file, err := open(r, size)
	if err != nil {
		return nil, err
	}
	entries := func(path string, key *riofs.Key) (n int64, err error) {
		defer recoverAs(&err)
		return countKey(file, key, path)
	}
	eachObject(file, "", func(key *riofs.Key) bool { return isTree(*key) || key.ClassName() == folderClass }, func(path string, key *riofs.Key) {
		n, err := entries(path, key)
		if err != nil {
			n = uncounted
		}
		list = append(list, tree{path, n})
	})
	return list, nil
}

// eachObject visits the newest cycle of every object in a folder and below it, among the objects and folders that count.
// It panics at a folder that cannot be read.
func eachObject(dir riofs.Directory, prefix string, counts func(*riofs.Key) bool, visit func(path string, key *riofs.Key)) {
	const deepest = 16
	newest := map[string]*riofs.Key{}
	for _, key := range dir.Keys() {
		if found := newest[key.Name()]; counts(&key) && (found == nil || cycle(key) > cycle(*found)) {
			newest[key.Name()] = &key
		}
	}
	for _, name := range slices.Sorted(maps.Keys(newest)) {
		if key := newest[name]; key.ClassName() != folderClass {
			visit(prefix+name, key)
		} else if strings.Count(prefix, "/") < deepest {
			inner, err := key.Object()
			if err != nil {
				panic(err)
			}
			eachObject(inner.(riofs.Directory), prefix+name+"/", counts, visit)
		}
	}
}
