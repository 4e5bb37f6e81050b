package rootfile

import (
	"context"
	"io"
	"math"
	"slices"
	"strings"

	"go-hep.org/x/hep/groot/riofs"

	"example.org/tess/api"
)

// Learn names what a program wanted of a file, from the bytes that it read. The selection has no columns if it read no object.
// Its errors are those of Count.
func (rd *Reader) Learn(ctx context.Context, f File, read Ranges) (*api.Selection, error) {
	r, err := rd.askBriefly(ctx, question{Size: f.Size, Learn: true, Read: read}, f.Fetch)
	return api.NewSelection(r.Learned.Tree, r.Learned.Columns), err
}

// learn opens nothing that the program did not, so all that it reads has been fetched.
func learn(r io.ReaderAt, size int64, read Ranges) (s selection, err error) {
	defer recoverAs(&err)
	l, err := openLayout(r, size)
	if err != nil {
		return s, err
	}
	read = read.Merge()
	opened := func(key *riofs.Key) bool {
		return read.Cover(Range{key.SeekKey() + int64(key.KeyLen()), key.SeekKey() + int64(key.KeyLen()) + min(int64(key.Nbytes()-key.KeyLen()), wholeOr(key))})
	}
	names, most := map[string][]string{}, int64(0)
	eachObject(l.file, "", opened, func(path string, key *riofs.Key) {
		o, failure := l.object(key)
		if failure != nil {
			err = failure
			return
		}
		wanted, bytes := o.wanted(read)
		if names[path] = o.names(o.top, wanted); bytes > most {
			s.Tree, most = path, bytes
		}
	})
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

// wholeOr is how much of a key's data a reader must take to open it. A folder's ends in room that it may leave.
func wholeOr(key *riofs.Key) int64 {
	const folderFields = 30
	if key.ClassName() == folderClass {
		return folderFields
	}
	return math.MaxInt64
}

// wanted returns the columns that a program asked for, and their size. Readers take more than that. ROOT takes the first
// basket of every branch until it has learnt which are used, and all readers take what lies between two near baskets.
// So first chunks count only if no other was read, and a column counts if half was read of what it has in the stretch of the file that was.
func (o *object) wanted(read Ranges) (wanted map[*column]bool, bytes int64) {
	stretch := Range{Offset: math.MaxInt64}
	for _, c := range o.columns {
		for i, chunk := range c.chunks {
			if i > 0 && chunk != c.chunks[0] && read.Cover(chunk) {
				stretch = Range{min(stretch.Offset, chunk.Offset), max(stretch.End, chunk.End)}
			}
		}
	}
	wanted = map[*column]bool{}
	for _, c := range o.columns {
		judged := slices.DeleteFunc(slices.Clone(c.chunks), func(chunk Range) bool { return chunk == c.chunks[0] || !Ranges{stretch}.Cover(chunk) })
		if stretch.End == 0 || len(slices.Compact(slices.Clone(c.chunks))) == 1 {
			judged = c.chunks[:min(len(c.chunks), 1)]
		}
		if unread := slices.DeleteFunc(slices.Clone(judged), read.Cover); len(judged) > 0 && 2*len(unread) <= len(judged) {
			wanted[c], bytes = true, bytes+c.chunks.Bytes()
		}
	}
	return wanted, bytes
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
