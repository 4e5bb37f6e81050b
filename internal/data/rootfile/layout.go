package rootfile

import (
	"context"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"

	"go-hep.org/x/hep/groot/riofs"

	"example.org/tess/api"
)

// Locate returns, for each selection, the bytes that a program reads to get its columns: their baskets or pages, those
// of the columns that count their items, and the descriptions of the file and the tree. It reads only the descriptions.
// Its errors are those of Count. It is a BadFileError too if a selection matches nothing.
func (rd *Reader) Locate(ctx context.Context, f File, selections []*api.Selection) ([]Ranges, error) {
	q := question{Size: f.Size}
	for _, s := range selections {
		q.Locate = append(q.Locate, selection{s.GetTree(), s.GetColumns()})
	}
	r, err := rd.askBriefly(ctx, q, f.Fetch)
	return r.Located, err
}

// A selection is an api.Selection on its way to or from a helper.
type selection struct {
	Tree    string
	Columns []string
}

const (
	// alone ends a name that stands for a collection's sizes, without its members.
	alone = "/."
	// firstChunks is the name for the first chunk of every column. Unless told which branches to expect, ROOT reads them all.
	firstChunks = "(first baskets)"
	// rntupleBuffer is how much ROOT reads at a time while it looks for an RNTuple.
	rntupleBuffer = 128 << 10
)

// A column is a branch of a TTree or a field of an RNTuple.
type column struct {
	name     string
	parent   *column
	children []*column
	needs    []*column // those without which it cannot be read, beside its parent
	chunks   Ranges    // its own baskets or pages, in the order of their entries

	// The rest is for reading event numbers.
	leaf    *leaf    // if it is a TLeaf
	leaves  []*leaf  // of a branch
	kept    [][]byte // its baskets that are in the tree's record
	forms   []stored // of a field
	pages   []page   // of a field whose name has a role
	repeats bool     // it is a collection, or in one
}

func (c *column) adopt(child *column) {
	child.parent, c.children = c, append(c.children, child)
}

// path joins its ancestors' names and its own. The top of a tree has none.
func (c *column) path(separator string) string {
	if c.parent.parent == nil {
		return c.name
	}
	return c.parent.path(separator) + separator + c.name
}

// below lists its descendants, each before its own.
func (c *column) below(list []*column) []*column {
	for _, child := range c.children {
		list = child.below(append(list, child))
	}
	return list
}

// unnamed matches the fields of an RNTuple that stand for a collection's items, or for a base class.
var unnamed = regexp.MustCompile(`(\.:?_\d+)+\.`)

// An object is what a key holds. Only a tree has columns.
type object struct {
	record  Ranges // all that is read to open it
	top     *column
	columns []*column
	named   map[string][]*column // by its own name, and by its path as ROOT and as uproot write it
}

// matching returns the columns that have a name, or else those that match it as a pattern.
func (o *object) matching(name string) (found []*column) {
	if found = o.named[name]; found != nil || !strings.ContainsAny(name, "*?[") {
		return found
	}
	pattern := strings.NewReplacer("[!", "[^", "/", "\x00").Replace(name) // a star passes slashes
	for other, columns := range o.named {
		if ok, _ := path.Match(pattern, strings.ReplaceAll(other, "/", "\x00")); ok { // a bad pattern matches nothing
			found = append(found, columns...)
		}
	}
	return found
}

// firstChunks returns that of each column, except for some.
func (o *object) firstChunks(except map[*column]bool) (chunks Ranges) {
	for _, c := range o.columns {
		if len(c.chunks) > 0 && !except[c] {
			chunks = append(chunks, c.chunks[0])
		}
	}
	return chunks
}

// A layout is an open file, and the objects of it that have been read.
type layout struct {
	io.ReaderAt
	size    int64
	file    *riofs.File
	reads   Ranges // since takeReads
	head    Ranges // what is read to open the file
	objects map[int64]*object
}

func (l *layout) ReadAt(p []byte, offset int64) (int, error) {
	const margin = 64 // readers take a few bytes beside a description
	l.reads = append(l.reads, Range{max(offset-margin, 0), min(offset+int64(len(p))+margin, l.size)})
	return l.ReaderAt.ReadAt(p, offset)
}

func (l *layout) takeReads() (reads Ranges) {
	reads, l.reads = l.reads.Merge(), nil
	return reads
}

func openLayout(r io.ReaderAt, size int64) (_ *layout, err error) {
	l := &layout{ReaderAt: r, size: size, objects: map[int64]*object{}}
	header := make([]byte, min(size, 512)) // readers take a few hundred bytes before they know how many they need
	if _, err := l.ReadAt(header, 0); err != nil {
		return nil, err
	}
	if l.file, err = open(l, size); err != nil {
		return nil, err
	}
	_, place := headerFields(header)
	classes := bigEndian(header[place.Offset:place.End])
	l.head = append(l.takeReads(), Range{classes, classes + bigEndian(header[place.End:][:4])})
	return l, nil
}

func recordOf(key *riofs.Key) Range { return Range{key.SeekKey(), key.SeekKey() + int64(key.Nbytes())} }

func (l *layout) object(key *riofs.Key) (*object, error) {
	if o := l.objects[key.SeekKey()]; o != nil {
		return o, nil
	}
	o := &object{top: &column{}, named: map[string][]*column{}}
	if isTree(*key) {
		data, err := dataOf(l.file, key)
		if err == nil && key.ClassName() == rntupleClass {
			err = readRNTuple(o.top, l.file, data)
			l.reads = append(l.reads, Range{0, min(rntupleBuffer, l.size)}, Range{key.SeekKey(), min(key.SeekKey()+rntupleBuffer, l.size)})
		} else if err == nil {
			err = readTTree(o.top, key, data)
		}
		if err != nil {
			return nil, fmt.Errorf("cannot read %s: %w", key.Name(), err)
		}
	}
	o.record, o.columns = append(l.takeReads(), recordOf(key)), o.top.below(nil)
	for _, c := range o.columns {
		for _, name := range slices.Compact([]string{c.name, c.path("/"), c.path("."), unnamed.ReplaceAllString(c.path("."), ".")}) {
			o.named[name] = append(o.named[name], c)
		}
	}
	l.objects[key.SeekKey()] = o
	return o, nil
}

// resolve follows a name from the top of the file to an object, and returns the rest of the name too.
func (l *layout) resolve(name string) (key *riofs.Key, rest string) {
	for dir := riofs.Directory(l.file); ; name = rest {
		name, rest, _ = strings.Cut(strings.TrimLeft(name, "/"), "/")
		key, err := find(dir, name, newest)
		if err != nil || key.ClassName() != folderClass {
			return key, rest
		}
		l.reads = append(l.reads, recordOf(key))
		folder, err := key.Object()
		if err != nil {
			return nil, ""
		}
		dir = folder.(riofs.Directory)
	}
}

func locate(r io.ReaderAt, size int64, selections []selection) (located []Ranges, err error) {
	defer recoverAs(&err)
	if isParquet(r, size) {
		return locateParquet(r, size, selections)
	}
	l, err := openLayout(r, size)
	if err != nil {
		return nil, err
	}
	for _, s := range selections {
		ranges, err := l.locate(s)
		if err != nil {
			return nil, err
		}
		located = append(located, ranges)
	}
	return located, nil
}

// locate passes over names that match nothing, since the files of a dataset differ in a few, such as their triggers.
func (l *layout) locate(s selection) (ranges Ranges, _ error) {
	taken := map[*column]bool{nil: true}
	var take func(...*column)
	take = func(columns ...*column) {
		for _, c := range columns {
			if !taken[c] {
				taken[c], ranges = true, append(ranges, c.chunks...)
				take(c.parent)
				take(c.needs...)
			}
		}
	}
	tree, _ := l.resolve(s.Tree)
	way := l.takeReads()
	var asked, matched bool // for columns of the tree; any column
	for _, name := range s.Columns {
		key, own := tree, !strings.HasPrefix(name, "/")
		if asked = asked || own; !own {
			key, name = l.resolve(name)
			way = append(way, l.takeReads()...)
		}
		if key == nil {
			continue
		}
		o, err := l.object(key)
		if err != nil {
			return nil, err
		}
		if !taken[o.top] {
			taken[o.top], ranges = true, append(ranges, o.record...)
		}
		if name == firstChunks {
			ranges = append(ranges, o.firstChunks(nil)...)
		}
		name, only := strings.CutSuffix(name, alone)
		for _, c := range o.matching(name) {
			matched = true
			if take(c); !only {
				take(c.below(nil)...)
			}
		}
	}
	if len(ranges) == 0 || asked && !matched {
		return nil, fmt.Errorf("it has no such columns of %s", s.Tree)
	}
	if ranges = slices.Concat(ranges, way, l.head).Merge(); ranges[0].Offset < 0 || ranges[len(ranges)-1].End > l.size {
		return nil, fmt.Errorf("%s has columns outside the file", s.Tree)
	}
	return ranges, nil
}
