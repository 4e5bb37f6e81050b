package rootfile

import (
	"context"
	"io"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"go-hep.org/x/hep/groot/riofs"

	"example.org/tess/api"
)

// Learn names what a program wanted of a file, from the bytes that it read. The selection has no columns if those do not tell,
// or not yet, unless the program has finished. Its errors are those of Count.
func (rd *Reader) Learn(ctx context.Context, f File, read Ranges, finished bool) (*api.Selection, error) {
	r, err := rd.askBriefly(ctx, question{Size: f.Size, Learn: true, Finished: finished, Read: read}, f.Fetch)
	if !utf8.ValidString(r.Learned.Tree) {
		r.Learned = selection{}
	}
	for i, name := range r.Learned.Columns { // a name that is not UTF-8 becomes a pattern that matches it
		r.Learned.Columns[i] = strings.ToValidUTF8(name, "*")
	}
	return api.NewSelection(r.Learned.Tree, r.Learned.Columns), err
}

// learn opens nothing that the program did not, so all that it reads has been fetched.
func learn(r io.ReaderAt, size int64, read Ranges, finished bool) (s selection, err error) {
	defer recoverAs(&err)
	if isParquet(r, size) {
		return learnParquet(r, size, read)
	}
	l, err := openLayout(r, size)
	if err != nil {
		return s, err
	}
	read = read.Merge()
	wasRead := func(chunk Range) bool { // uproot leaves a page's checksum
		return read.Cover(Range{chunk.Offset, max(chunk.End-pageChecksum, chunk.Offset+1)})
	}
	names, most, sure := map[string][]string{}, int64(0), false
	eachObject(l.file, "", read.opened, func(path string, key *riofs.Key) {
		o, failure := l.object(key)
		if failure != nil {
			err = failure
			return
		}
		wanted, bytes, onlyFirst := o.wanted(wasRead)
		if names[path] = o.names(o.top, wanted); mostly(wasRead, o.firstChunks(wanted)) {
			names[path] = append(names[path], firstChunks)
		}
		if bytes > most {
			s.Tree, most, sure = path, bytes, !onlyFirst || finished && !mostly(wasRead, o.firstChunks(nil))
		}
	})
	if !sure && (most > 0 || !finished) {
		return selection{}, err
	}
	for path, columns := range names {
		if path == s.Tree {
			s.Columns = append(s.Columns, columns...)
			continue
		} else if len(columns) == 0 {
			s.Columns = append(s.Columns, "/"+path)
		}
		for _, name := range columns {
			s.Columns = append(s.Columns, "/"+path+"/"+name)
		}
	}
	return s, err
}

// wanted returns the columns that a program asked for, and their size. Readers take more than that: the first chunks, and
// what lies between two chunks that are near each other. So a column counts if half was read of the later chunks that it has
// in the stretch of the file that was, and its first chunk speaks only for want of those. onlyFirst says that no later chunk was read, though there are some.
func (o *object) wanted(wasRead func(Range) bool) (wanted map[*column]bool, bytes int64, onlyFirst bool) {
	later := func(c *column) Ranges { // equal pages are stored once
		return slices.DeleteFunc(slices.Clone(c.chunks), func(chunk Range) bool { return chunk == c.chunks[0] })
	}
	stretch := Range{Offset: math.MaxInt64}
	for _, c := range o.columns {
		for _, chunk := range later(c) {
			if wasRead(chunk) {
				stretch = Range{min(stretch.Offset, chunk.Offset), max(stretch.End, chunk.End)}
			}
		}
	}
	wanted, allFirst := map[*column]bool{}, mostly(wasRead, o.firstChunks(nil))
	for _, c := range o.columns {
		judged := slices.DeleteFunc(later(c), func(chunk Range) bool { return !Ranges{stretch}.Cover(chunk) })
		onlyFirst = onlyFirst || stretch.End == 0 && len(later(c)) > 0
		if stretch.End == 0 || len(later(c)) == 0 || len(judged) == 0 && !allFirst {
			judged = c.chunks[:min(len(c.chunks), 1)]
		}
		if mostly(wasRead, judged) {
			wanted[c], bytes = true, bytes+c.chunks.Bytes()
		}
	}
	return wanted, bytes, onlyFirst
}

// mostly reports whether there are chunks, and at least half of their bytes were read.
func mostly(wasRead func(Range) bool, chunks Ranges) bool {
	return len(chunks) > 0 && 2*slices.DeleteFunc(slices.Clone(chunks), wasRead).Bytes() <= chunks.Bytes()
}

// names returns names that select the wanted columns below one. A name stands for all below it, and brings its ancestors' own chunks.
func (o *object) names(parent *column, wanted map[*column]bool) (names []string) {
	for _, c := range parent.children {
		all := c.below([]*column{c})
		if !slices.ContainsFunc(all, func(d *column) bool { return wanted[d] }) {
			continue
		}
		name := c.path("/")
		if len(o.named[c.name]) == 1 && !strings.HasPrefix(c.name, "_") { // a collection with no name has another number in each file
			name = c.name
		}
		if !slices.ContainsFunc(all, func(d *column) bool { return !wanted[d] && len(d.chunks) > 0 }) {
			names = append(names, name)
		} else if below := o.names(c, wanted); len(below) > 0 {
			names = append(names, below...)
		} else {
			names = append(names, name+alone)
		}
	}
	return names
}
