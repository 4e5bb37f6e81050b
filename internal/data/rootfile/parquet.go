package rootfile

import (
	"errors"
	"io"
	"slices"
)

// parquetMagic starts and ends every Parquet file. Such a file is like a ROOT file with one tree, which answers to every name.
const parquetMagic = "PAR1"

// parquetTail is how much pyarrow reads of a file's end, in the hope of getting the whole footer.
const parquetTail = 64 << 10

func isParquet(r io.ReaderAt, size int64) bool {
	return size >= int64(len(parquetMagic)) && string(section(r, size)(0, int64(len(parquetMagic)))) == parquetMagic
}

// openParquet reads a file's footer.
func openParquet(r io.ReaderAt, size int64) (o *object, rows int64, err error) {
	f, err := readFooter(r, size)
	if err != nil {
		return nil, 0, err
	}
	o = &object{top: &column{}, named: map[string][]*column{}}
	o.record = Ranges{{End: int64(len(parquetMagic))}, {max(min(f.start, size-parquetTail), 0), size}}
	for _, group := range f.RowGroups {
		for _, chunk := range group.Columns {
			c := o.parquetColumn(chunk.MetaData.PathInSchema)
			c.chunks = append(c.chunks, chunk.pages())
		}
	}
	o.columns = o.top.below(nil)
	return o, f.NumRows, nil
}

// parquetColumn finds or adds a column. As in the Python package, Jet.list.element.pt is named Jet.pt.
func (o *object) parquetColumn(path []string) *column {
	c := o.top
	for i := 0; i < len(path); i++ {
		if path[i] == "list" && i > 0 && i+1 < len(path) {
			i++
			continue
		}
		child := &column{name: path[i], parent: c}
		name := child.path(".")
		if o.named[name] == nil {
			c.adopt(child)
			o.named[name] = []*column{child}
		}
		c = o.named[name][0]
	}
	return c
}

func locateParquet(r io.ReaderAt, size int64, selections []selection) (located []Ranges, _ error) {
	o, _, err := openParquet(r, size)
	if err != nil {
		return nil, err
	}
	for _, s := range selections {
		var ranges Ranges
		for _, name := range s.Columns {
			for _, c := range o.matching(name) {
				for _, inner := range c.below([]*column{c}) {
					ranges = append(ranges, inner.chunks...)
				}
			}
		}
		if len(ranges) == 0 {
			return nil, errors.New("it has no such columns")
		}
		if ranges = slices.Concat(ranges, o.record).Merge(); ranges[0].Offset < 0 || ranges[len(ranges)-1].End > size {
			return nil, errors.New("it has columns outside the file")
		}
		located = append(located, ranges)
	}
	return located, nil
}

// learnParquet names the columns of which a whole chunk was read, other than by chance with the footer.
func learnParquet(r io.ReaderAt, size int64, read Ranges) (s selection, _ error) {
	o, _, err := openParquet(r, size)
	if err != nil {
		return s, err
	}
	read = read.Merge()
	for _, c := range o.columns {
		if slices.ContainsFunc(c.chunks, func(chunk Range) bool { return chunk.Offset < o.record[1].Offset && read.Cover(chunk) }) {
			s.Columns = append(s.Columns, c.path("."))
		}
	}
	return s, nil
}
