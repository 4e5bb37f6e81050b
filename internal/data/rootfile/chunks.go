package rootfile

import (
	"context"
	"io"

	"go-hep.org/x/hep/groot/riofs"
)

// mostChunks bounds the memory that Chunks takes from its caller.
const mostChunks = 1 << 19

// Chunks returns, for each column of the trees that a program has opened, its baskets or pages in the order of their entries.
// It goes by the bytes that the program has read, and reads no others. Its errors are those of Count.
func (rd *Reader) Chunks(ctx context.Context, f File, read Ranges) ([]Ranges, error) {
	r, err := rd.askBriefly(ctx, question{Size: f.Size, Chunks: true, Read: read}, f.Fetch)
	return r.Located, err
}

func chunks(r io.ReaderAt, size int64, read Ranges) (columns []Ranges, err error) {
	defer recoverAs(&err)
	l, err := openLayout(r, size)
	if err != nil {
		return nil, err
	}
	count := 0
	eachObject(l.file, "", read.Merge().opened, func(_ string, key *riofs.Key) {
		o, failure := l.object(key)
		if failure != nil {
			err = failure
			return
		}
		for _, c := range o.columns {
			columns, count = append(columns, c.chunks), count+len(c.chunks)
		}
	})
	if count > mostChunks {
		return nil, BadFileError("it has too many baskets")
	}
	return columns, err
}

// opened reports whether a program that has read the ranges has opened what a key holds.
func (rs Ranges) opened(key *riofs.Key) bool {
	const folderFields = 30 // a reader may leave the spare room after them
	data := recordOf(key)
	if data.Offset += int64(key.KeyLen()); key.ClassName() == folderClass {
		data.End = data.Offset + folderFields
	}
	return rs.Cover(data)
}
