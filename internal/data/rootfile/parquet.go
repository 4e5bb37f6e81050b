package rootfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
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
	const trailer = 8
	read := section(r, size)
	end := read(max(size-trailer, 0), trailer)
	if len(end) < trailer || string(end[4:]) != parquetMagic {
		return nil, 0, errors.New("it is a Parquet file that is cut short, or was never closed")
	}
	length := int64(binary.LittleEndian.Uint32(end))
	var footer format.FileMetaData
	if err := thrift.Unmarshal(new(thrift.CompactProtocol), read(size-trailer-length, length), &footer); err != nil {
		return nil, 0, fmt.Errorf("it is damaged: its Parquet footer: %w", err)
	}
	o = &object{top: &column{}, named: map[string][]*column{}}
	o.record = Ranges{{End: int64(len(parquetMagic))}, {max(size-max(trailer+length, parquetTail), 0), size}}
	for _, group := range footer.RowGroups {
		if rows += group.NumRows; group.NumRows < 0 || group.NumRows > MaxEntries || rows > MaxEntries {
			return nil, 0, fmt.Errorf("it claims %d entries", group.NumRows)
		}
		for _, chunk := range group.Columns {
			if chunk.FilePath != "" {
				return nil, 0, errors.New("it only describes other Parquet files, whose events would count twice: leave it out")
			}
			start, m := chunk.MetaData.DataPageOffset, chunk.MetaData
			if m.DictionaryPageOffset > 0 && (start == 0 || m.DictionaryPageOffset < start) {
				start = m.DictionaryPageOffset
			}
			c := o.parquetColumn(m.PathInSchema)
			c.chunks = append(c.chunks, Range{start, start + m.TotalCompressedSize})
		}
	}
	if rows != footer.NumRows {
		return nil, 0, fmt.Errorf("it is damaged: it claims %d entries, and its row groups have %d", footer.NumRows, rows)
	}
	o.columns = o.top.below(nil)
	return o, rows, nil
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
