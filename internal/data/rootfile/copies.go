package rootfile

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"reflect"
	"slices"
	"strings"

	"go-hep.org/x/hep/groot/riofs"
	"go-hep.org/x/hep/groot/rtree"
)

// A program that copies another tree of its file, such as the one with the sum of weights, does so for each range.
// A name and a count do not show that: a range's own sums make a tree just like it. So the first numbers are compared too.

// sampled is how many numbers of each column are.
const sampled = 64

// A sample has the first numbers in each column of a tree, as far as those can be read. They are rounded, since a copy may be.
type sample map[string][]float32

// isCopyOf reports whether a tree that has the name and the count of another is taken for a copy of it.
func (s sample) isCopyOf(original sample) bool {
	same := func(a, b float32) bool { return cmp.Compare(a, b) == 0 } // NaN stands for NaN
	for name, values := range s {
		if both := min(len(values), len(original[name])); !slices.EqualFunc(values[:both], original[name][:both], same) {
			return false
		}
	}
	// One that has columns of its own, and lacks some of the other's, may share no more than a run's number.
	return s.within(original) || original.within(s)
}

// within reports whether another has each column in which s has numbers.
func (s sample) within(other sample) bool {
	for name, values := range s {
		if _, ok := other[name]; !ok && len(values) > 0 {
			return false
		}
	}
	return true
}

// eachObject visits the newest cycle of every object in a folder and below it, among the objects and folders that count.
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
			if inner, err := key.Object(); err == nil {
				eachObject(inner.(riofs.Directory), prefix+name+"/", counts, visit)
			}
		}
	}
}

// A File is one that a Reader's helper is to read.
type File struct {
	Size  int64
	Fetch Fetch
}

// Copies returns the paths of the trees of original of which output holds a whole copy. A file that is not ROOT's holds none.
func (rd *Reader) Copies(ctx context.Context, original, output File) (paths []string, err error) {
	list := func(f File, wanted []tree) []tree {
		var r reply
		if err == nil {
			r, err = rd.ask(ctx, question{Size: f.Size, List: true, Like: wanted}, f.Fetch)
		}
		if _, bad := errors.AsType[BadFileError](err); bad {
			err = nil
		}
		return r.Trees
	}
	if isROOT, err := output.isROOT(); !isROOT {
		return nil, err
	}
	made := list(output, nil)
	if len(made) == 0 {
		return nil, err
	}
	suspects := slices.DeleteFunc(list(original, nil), func(t tree) bool { return !slices.ContainsFunc(made, t.like) })
	if len(suspects) == 0 {
		return nil, err
	}
	// Where no numbers can be read, nothing speaks against a copy.
	if withSamples := list(output, suspects); withSamples != nil {
		made = withSamples
	}
	if withSamples := list(original, suspects); withSamples != nil {
		suspects = withSamples
	}
	for _, t := range suspects {
		if slices.ContainsFunc(made, func(m tree) bool { return m.like(t) && m.Sample.isCopyOf(t.Sample) }) {
			paths = append(paths, t.Path)
		}
	}
	return paths, err
}

// A tree is one that has entries.
type tree struct {
	Path    string
	Entries int64
	Sample  sample
}

// like reports whether two trees have one name, in whatever folders, and one count.
func (t tree) like(other tree) bool {
	name := func(path string) string { return path[strings.LastIndex(path, "/")+1:] }
	return t.Entries == other.Entries && name(t.Path) == name(other.Path)
}

// trees lists those of a file. If any are given, it lists only those that are like one of them, and with samples.
func trees(r io.ReaderAt, size int64, wanted []tree) (list []tree, err error) {
	defer recoverAs(&err)
	file, err := open(r, size)
	if err != nil {
		return nil, err
	}
	counts := func(key *riofs.Key) bool { return isTree(*key) || key.ClassName() == folderClass }
	eachObject(file, "", counts, func(path string, key *riofs.Key) {
		t := tree{Path: path}
		func() {
			defer func() { _ = recover() }() // one that cannot be counted is passed over
			t.Entries, _ = countKey(file, key, path)
		}()
		if t.Entries == 0 || wanted != nil && !slices.ContainsFunc(wanted, t.like) {
			return
		}
		if wanted != nil {
			t.Sample = sampleOf(file, key)
		}
		list = append(list, t)
	})
	return list, nil
}

func sampleOf(file *riofs.File, key *riofs.Key) (s sample) {
	s = sample{}
	defer func() { _ = recover() }() // it has what could be read
	if key.ClassName() == rntupleClass {
		_ = s.addRNTuple(file, key) // likewise
		return s
	}
	object, _ := key.Object() // likewise
	t := object.(rtree.Tree)
	for _, branch := range t.Branches() {
		s.addBranch(t, branch)
	}
	for _, leaf := range t.Leaves() {
		if count := leaf.LeafCount(); count != nil {
			s[count.Name()] = nil // an RNTuple need have no such column
		}
	}
	return s
}

// addBranch adds a branch that holds a number or an array of them.
func (s sample) addBranch(t rtree.Tree, branch rtree.Branch) {
	defer func() { _ = recover() }() // groot does not know its class
	if len(branch.Leaves()) != 1 {
		return
	}
	leaf := branch.Leaves()[0]
	kind := leaf.Type()
	if leaf.LeafCount() != nil {
		kind = reflect.SliceOf(kind)
	} else if leaf.Len() > 1 {
		kind = reflect.ArrayOf(leaf.Len(), kind)
	}
	value := reflect.New(kind)
	reader, err := rtree.NewReader(t, []rtree.ReadVar{{Name: branch.Name(), Leaf: leaf.Name(), Value: value.Interface()}}, rtree.WithRange(0, min(t.Entries(), sampled)))
	if err != nil {
		return
	}
	defer reader.Close()
	var values []float32
	if reader.Read(func(rtree.RCtx) error { values = appendNumbers(values, value.Elem()); return nil }) == nil {
		s[branch.Name()] = values[:min(len(values), sampled)]
	}
}

// appendNumbers panics on anything but numbers.
func appendNumbers(values []float32, v reflect.Value) []float32 {
	if v.Kind() != reflect.Slice && v.Kind() != reflect.Array {
		return append(values, float32(v.Convert(reflect.TypeFor[float64]()).Float()))
	}
	for i := range min(v.Len(), sampled) {
		values = appendNumbers(values, v.Index(i))
	}
	return values
}
