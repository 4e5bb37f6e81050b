package rootfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// form returns the type of a Parquet column's numbers, which is zero if they are not whole or floating-point ones.
func (e schemaElement) form() form {
	signed := !slices.Contains([]deprecated.ConvertedType{deprecated.Uint8, deprecated.Uint16, deprecated.Uint32, deprecated.Uint64}, e.ConvertedType)
	return map[format.Type]form{
		format.Int32: {Bytes: 4, Signed: signed}, format.Int64: {Bytes: 8, Signed: signed}, format.Float: {Bytes: 4, Float: true}, format.Double: {Bytes: 8, Float: true},
	}[*e.Type]
}

// numberedRows lists the columns of a Parquet file that hold one number for each row.
func numberedRows(r io.ReaderAt, f *footer) (all []numbered) {
	rest, leaves := f.Schema, 0
	// The schema has each group before its children.
	var walk func(above []schemaElement)
	walk = func(above []schemaElement) {
		e := rest[0]
		rest = rest[1:]
		line := append(slices.Clip(above), e)
		for range e.NumChildren {
			walk(line)
		}
		if e.NumChildren > 0 || e.Type == nil {
			return
		}
		leaf, line := leaves, line[1:]
		leaves++
		if repeats := slices.ContainsFunc(line, func(e schemaElement) bool { return e.Repetition == format.Repeated }); repeats || e.form().Bytes == 0 {
			return
		}
		all = append(all, numbered{strings.Join(namesOf(line), "."), e.form(), func(add func([]uint64)) error {
			for _, group := range f.RowGroups {
				if err := readChunk(r, line, group.Columns[leaf], group.NumRows, add); err != nil {
					return err
				}
			}
			return nil
		}})
	}
	walk(nil)
	return all
}

func namesOf(line []schemaElement) (names []string) {
	for _, e := range line {
		names = append(names, e.Name)
	}
	return names
}

// fileOfChunk returns a Parquet file of just one chunk, whose footer parquet-go can read whoever wrote the chunk's own. line leads to its column.
func fileOfChunk(r io.ReaderAt, line []schemaElement, chunk columnChunk, rows int64) ([]byte, error) {
	at := chunk.pages()
	pages := make([]byte, min(at.End-at.Offset, maxRead+1))
	if _, err := r.ReadAt(pages, at.Offset); err != nil {
		return nil, err
	}
	schema := []format.SchemaElement{{Name: "schema"}}
	for _, e := range line {
		schema[len(schema)-1].NumChildren = thrift.New[int32](1)
		schema = append(schema, format.SchemaElement{Name: e.Name, RepetitionType: thrift.New(e.Repetition)})
	}
	kind := *line[len(line)-1].Type
	schema[len(schema)-1].Type = thrift.New(kind)
	column := format.ColumnMetaData{
		Type: kind, PathInSchema: namesOf(line), Codec: chunk.MetaData.Codec, NumValues: rows,
		DataPageOffset: int64(len(parquetMagic)), TotalCompressedSize: int64(len(pages)),
	}
	described, err := thrift.Marshal(new(thrift.CompactProtocol), &format.FileMetaData{
		Version: 1, Schema: schema, NumRows: rows, RowGroups: []format.RowGroup{{NumRows: rows, Columns: []format.ColumnChunk{{MetaData: column}}}},
	})
	return slices.Concat([]byte(parquetMagic), pages, binary.LittleEndian.AppendUint32(described, uint32(len(described))), []byte(parquetMagic)), err
}

// readChunk gives the bits of each number. One that is missing has them all set.
func readChunk(r io.ReaderAt, line []schemaElement, chunk columnChunk, rows int64, add func([]uint64)) error {
	if rows == 0 {
		return nil
	}
	data, err := fileOfChunk(r, line, chunk, rows)
	if err != nil {
		return err
	}
	file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return err
	}
	reader := parquet.NewColumnChunkValueReader(file.RowGroups()[0].ColumnChunks()[0])
	defer reader.Close()
	mask := uint64(math.MaxUint64) >> (64 - 8*line[len(line)-1].form().Bytes)
	for values, bits := make([]parquet.Value, 4096), make([]uint64, 4096); ; {
		n, err := reader.ReadValues(values)
		for i, v := range values[:n] {
			if bits[i] = v.Uint64() & mask; v.IsNull() {
				bits[i] = mask
			}
		}
		if add(bits[:n]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
